package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

func newClusterPairCommand(app *application) *cobra.Command {
	var (
		local, remote        client.PairSide
		peerConfig, peerName string
		bitsPerSecond        uint64
	)
	command := &cobra.Command{
		Use:   "pair --peer-config FILE",
		Short: "Pair two clusters, so that volumes can move between them",
		Long: `Pair two clusters in both directions. Both files must be an administrator's, with the
cluster's authority.yaml beside them. The client configuration gains the peer, with a credential
that works like an operator's but cannot destroy history there. Run it again to change the
budget or the gateways, or to renew the credentials.`,
		Example: "  varve cluster pair --peer-config west/config.yaml --wan-rate 8Gbit",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&peerConfig, "peer-config", "", "the administrator's configuration `FILE` of the other cluster")
	command.Flags().StringVar(&peerName, "peer", "", "`NAME` of the other cluster, if the file has several")
	addRateFlag(command, &bitsPerSecond, "wan-rate", "", "budget of all moves in each direction (default: unchanged, or 10Gbit)")
	command.Flags().StringSliceVar(&local.Gateways, "gateways", nil, "`ADDRESSES` at which the peer reaches this cluster (default: unchanged, or its endpoints)")
	command.Flags().StringSliceVar(&remote.Gateways, "peer-gateways", nil, "`ADDRESSES` at which this cluster reaches the peer (default: unchanged, or its endpoints)")
	requireFlags(command, "peer-config")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, _ *client.Client, _ []string) error {
		configuration, err := config.LoadClient(app.configPath)
		if err != nil {
			return err
		}
		if local.Cluster, err = configuration.SelectCluster(app.clusterName); err != nil {
			return err
		}
		if remote.Cluster, err = loadPeerCluster(peerConfig, peerName, local.Cluster.Name); err != nil {
			return err
		}
		if err := errors.Join(app.preparePairSide(ctx, app.configPath, &local.Cluster), app.preparePairSide(ctx, peerConfig, &remote.Cluster)); err != nil {
			return err
		}
		entry, err := remote.Cluster.IssuePairedEntry(local.Cluster)
		if err != nil {
			return err
		}
		change, err := configuration.AddPeerCluster(entry)
		if err != nil {
			return err
		}
		peer, err := client.PairClusters(ctx, local, remote, bitsPerSecond)
		if err == nil && change.IsChanged {
			err = configuration.Save(app.configPath)
		}
		if err != nil {
			return err
		}
		if change.AdministratorSerial != "" {
			fmt.Fprintf(app.stderr, "Warning: %s had the administrator's credential of cluster %s, and its copies remain valid. With %s as the configuration, "+
				"run `varve credential rotate --cluster %[2]s`, and then `varve credential revoke %[4]s --cluster %[2]s`\n",
				app.configPath, entry.Name, peerConfig, change.AdministratorSerial)
		}
		return app.printResult(peer, func(w io.Writer) { printPeers(w, peer) })
	})
	return command
}

// preparePairSide loads the authority of selected, and replaces its endpoints if they are outdated, because they are the default gateways.
func (app *application) preparePairSide(ctx context.Context, configPath string, selected *config.Cluster) error {
	if err := selected.LoadAuthority(configPath); err != nil {
		return err
	}
	cluster, err := app.connectToCluster(configPath, *selected)
	if err != nil {
		return err
	}
	addresses, isOutdated, err := cluster.ListEndpoints(ctx)
	if isOutdated {
		selected.Endpoints = addresses
	}
	return errors.Join(err, cluster.Close())
}

func loadPeerCluster(path, peerName, localName string) (config.Cluster, error) {
	configuration, err := config.LoadClient(path)
	if err != nil {
		return config.Cluster{}, err
	}
	configuration.Clusters = slices.DeleteFunc(configuration.Clusters, func(cluster config.Cluster) bool { return cluster.Name == localName })
	switch {
	case len(configuration.Clusters) == 0:
		return config.Cluster{}, fmt.Errorf("%s has no cluster besides %q; paired clusters need different names", path, localName)
	case len(configuration.Clusters) > 1 && peerName == "":
		return config.Cluster{}, newUsageError("%s has several other clusters; choose one with --peer", path)
	}
	return configuration.SelectCluster(peerName)
}

// connectToPeer returns a client of another cluster of the configuration. The caller must close it.
func (app *application) connectToPeer(name string) (*client.Client, error) {
	cluster, err := loadPeerCluster(app.configPath, name, "")
	if err != nil {
		return nil, err
	}
	return app.connectToCluster(app.configPath, cluster)
}

func printPeers(w io.Writer, peers ...*varvev1.Peer) {
	fmt.Fprintln(w, "PEER\tBUDGET\tCREDENTIAL EXPIRES\tGATEWAYS")
	for _, peer := range peers {
		fmt.Fprintf(w, "%s\t%.0fMbit\t%s\t%s\n",
			peer.Name, float64(peer.BitsPerSecond)/1e6, peer.CredentialExpiryTime.AsTime().Format(time.DateOnly), strings.Join(peer.Addresses, ","))
	}
}

func newClusterPeersCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "peers", Short: "List the paired clusters", Example: "  varve cluster peers", Args: cobra.NoArgs}
	app.setClientAction(command, defaultTimeout, app.listPeers)
	return command
}

func (app *application) listPeers(ctx context.Context, cluster *client.Client, _ []string) error {
	response, err := cluster.ListPeers(ctx, &varvev1.ListPeersRequest{})
	if err != nil {
		return err
	}
	return app.printResult(convertMessages(response.Peers), func(w io.Writer) { printPeers(w, response.Peers...) })
}

func newClusterUnpairCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "unpair PEER",
		Short:   "End this cluster's half of a pairing",
		Long:    "End all access by a peer and to it, and list the remaining peers. It fails while a move needs the link.",
		Example: "  varve cluster unpair west",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	destroyed := command.Flags().Bool("destroyed", false, "declare the peer gone for good, which ends the open moves with it")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		if _, err := cluster.RemovePeer(ctx, &varvev1.RemovePeerRequest{Name: arguments[0], Destroyed: *destroyed}); err != nil {
			return err
		}
		return app.listPeers(ctx, cluster, nil)
	})
	return command
}
