package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

const revocationQueryTimeout = 5 * time.Second

type credentialReport struct {
	Cluster        string   `json:"cluster"`
	Name           string   `json:"name"`
	Role           pki.Role `json:"role"`
	Serial         string   `json:"serial"`
	ExpiryTime     string   `json:"expiry_time"`
	PreviousSerial string   `json:"previous_serial,omitempty"`
}

func newCredentialCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "credential", Short: "Issue, rotate and revoke credentials"}
	command.AddCommand(
		newCredentialIssueCommand(app),
		newCredentialShowCommand(app),
		newCredentialRotateCommand(app),
		newCredentialRevokeCommand(app),
		newCredentialListRevokedCommand(app),
	)
	return command
}

// loadIssuer returns the selected cluster with its authority.
func (app *application) loadIssuer() (config.Cluster, error) {
	cluster, err := app.loadCluster()
	if err == nil {
		err = cluster.LoadAuthority(app.configPath)
	}
	return cluster, err
}

func (app *application) printCredential(credential pki.Credential, previousSerial string) error {
	identity, err := credential.GetIdentity()
	if err != nil {
		return err
	}
	report := credentialReport{
		Cluster: identity.Cluster, Name: identity.Name, Role: identity.Role, Serial: identity.Serial,
		ExpiryTime: clock.FromTime(identity.NotAfter).String(), PreviousSerial: previousSerial,
	}
	return app.printResult(report, func(w io.Writer) {
		fmt.Fprintf(w, "Cluster:\t%s\nName:\t%s\nRole:\t%s\nSerial:\t%s\nExpires:\t%s\n",
			report.Cluster, report.Name, report.Role, report.Serial, identity.NotAfter.Format(time.RFC3339))
		if previousSerial != "" {
			fmt.Fprintf(w, "\nOnce nothing uses the previous credential, run `varve credential revoke %s`.\n", previousSerial)
		}
	})
}

func newCredentialIssueCommand(app *application) *cobra.Command {
	var (
		role       pki.Role
		validity   time.Duration
		outputPath string
	)
	command := &cobra.Command{
		Use:     "issue NAME --role ROLE --out FILE",
		Short:   "Write a client configuration with a new credential, offline",
		Example: "  varve credential issue alice --role operator --out alice.yaml",
		Args:    acceptNames(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := app.loadIssuer()
			if err != nil {
				return err
			}
			previousFile, _ := config.LoadClient(outputPath) // IssueClientFile reports a file that is invalid.
			previous, _ := previousFile.SelectCluster(cluster.Name)
			credential, err := cluster.IssueClientFile(outputPath, role, arguments[0], validity)
			if err == nil && credential == previous.Credential && app.isRevoked(command.Context(), cluster, credential) {
				var rotation config.Rotation
				rotation, err = cluster.RotateClientFile(outputPath, validity)
				credential = rotation.Credential
			}
			if err != nil {
				return err
			}
			return app.printCredential(credential, "")
		},
	}
	addParsedFlag(command, parsedFlag[pki.Role]{target: &role, parse: pki.ParseClientRole, typeName: "ROLE"},
		"role", "", "administrator, operator, csi or read-only")
	addValidityFlag(command, &validity, "time until the credential expires")
	command.Flags().StringVar(&outputPath, "out", "", "`FILE` to create")
	requireFlags(command, "role", "out")
	return command
}

// isRevoked asks the cluster about credential. Issuing works offline, so without an answer it only warns.
func (app *application) isRevoked(ctx context.Context, selected config.Cluster, credential pki.Credential) bool {
	ctx, cancel := context.WithTimeout(ctx, revocationQueryTimeout)
	defer cancel()
	identity, identityErr := credential.GetIdentity()
	cluster, err := app.connectToCluster(app.configPath, selected)
	var response *varvev1.ListRevocationsResponse
	if err == nil {
		response, err = cluster.ListRevocations(ctx, &varvev1.ListRevocationsRequest{})
		_ = cluster.Close() // The answer is complete.
	}
	if err := cmp.Or(identityErr, err); err != nil {
		fmt.Fprintf(app.stderr, "Warning: the file keeps its credential, which may be revoked; `varve credential rotate` replaces it: %s\n", describeError(err))
	}
	return slices.ContainsFunc(response.GetRevocations(), func(revocation *varvev1.Revocation) bool { return revocation.Serial == identity.Serial })
}

func newCredentialShowCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "show",
		Short:   "Show the role, serial number and expiry of the configured credential",
		Example: "  varve credential show --config alice.yaml",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := app.loadCluster()
			if err != nil {
				return err
			}
			return app.printCredential(cluster.Credential, "")
		},
	}
}

func newCredentialRotateCommand(app *application) *cobra.Command {
	var validity time.Duration
	var joinPath, clientPath string
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Replace the key and certificate in a file, offline",
		Long: `Replace the key and certificate in a file, offline; by default, in the --config file.
The previous credential works until it expires or is revoked. A node reads its join
file again on SIGHUP, without interrupting I/O.`,
		Example: "  varve credential rotate\n  varve credential rotate --client alice.yaml\n  varve credential rotate --join join.yaml",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := app.loadIssuer()
			if err != nil {
				return err
			}
			rotateFile := cluster.RotateClientFile
			if joinPath != "" {
				rotateFile = cluster.RotateJoinFile
			}
			rotation, err := rotateFile(cmp.Or(joinPath, clientPath, app.configPath), validity)
			if err != nil {
				return err
			}
			return app.printCredential(rotation.Credential, rotation.PreviousSerial)
		},
	}
	command.Flags().StringVar(&joinPath, "join", "", "rotate the node credential in this join `FILE`")
	command.Flags().StringVar(&clientPath, "client", "", "rotate the credential in this client configuration `FILE`")
	command.MarkFlagsMutuallyExclusive("join", "client")
	addValidityFlag(command, &validity, "time until the new credential expires")
	return command
}

func newCredentialRevokeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke SERIAL",
		Short: "Make all nodes refuse a credential, permanently",
		Long: `Make all nodes refuse a credential, permanently. SERIAL is in the output of
"credential issue", "credential show" and "cluster audit --json".`,
		Example: "  varve credential revoke 5f0c1b7e9a2d4c6380e1f2a3b4c5d6e7f8091a2b",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
			_, err := pki.ParseSerial(arguments[0])
			return err
		}),
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		revocation, err := cluster.RevokeCredential(ctx, &varvev1.RevokeCredentialRequest{Serial: arguments[0]})
		if err != nil {
			return err
		}
		return app.printResult(revocation, func(w io.Writer) { printRevocations(w, revocation) })
	})
	return command
}

func newCredentialListRevokedCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "list-revoked",
		Short:   "List the revoked credentials",
		Example: "  varve credential list-revoked",
		Args:    cobra.NoArgs,
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		response, err := cluster.ListRevocations(ctx, &varvev1.ListRevocationsRequest{})
		if err != nil {
			return err
		}
		return app.printResult(convertMessages(response.Revocations), func(w io.Writer) { printRevocations(w, response.Revocations...) })
	})
	return command
}

func printRevocations(w io.Writer, revocations ...*varvev1.Revocation) {
	fmt.Fprintln(w, "SERIAL\tREVOKED AT\tREVOKED BY")
	for _, revocation := range revocations {
		fmt.Fprintf(w, "%s\t%s\t%s\n", revocation.Serial, formatTime(revocation.Time), revocation.RevokedBy)
	}
}
