package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/internal/tools/verify"
)

type verifyOptions struct {
	config      verify.Config
	duration    time.Duration
	nodes       []string
	peers       []string
	outputPath  string
	resumePaths []string
	// requiresLocalVoters refuses a workload whose record could not be checked afterwards.
	requiresLocalVoters bool
}

const clockUncertaintyFlag = "clock-uncertainty"

// errUnknownClockUncertainty prevents false violations of exact-restore.
var errUnknownClockUncertainty = newUsageError("a voter is not on the recording machine, so --%s is required: pass the greatest sum of "+
	"the absolute varve_clock_offset_seconds and varve_clock_error_bound_seconds of a recording machine", clockUncertaintyFlag)

func newVerifyCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the cluster's promises from outside",
		Long: `Creates test volumes, drives them with NBD clients and operator calls, records every request and
response, and checks the record against each promise. Inject faults while it runs. It touches no
other volume, and exits with status 1 and a counterexample if a promise is violated.`,
		Example: `  varve verify --duration 5m
  varve verify --retention 5s --contents 2000 --gc-interval 10ms
  varve verify --peers b,c`,
		Args: cobra.NoArgs,
	}
	options, clockUncertainty := addWorkloadFlags(command), addClockUncertaintyFlag(command)
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		hasUncertainty := command.Flags().Changed(clockUncertaintyFlag)
		options.requiresLocalVoters = !hasUncertainty
		path, err := app.recordWorkload(ctx, cluster, options)
		if path == "" {
			return err
		}
		err = errors.Join(app.checkRecords(append(options.resumePaths, path), *clockUncertainty, hasUncertainty), err)
		if err == nil && options.outputPath == "" {
			return os.Remove(path)
		}
		return err
	})
	command.AddCommand(newVerifyRecordCommand(app), newVerifyCheckCommand(app))
	return command
}

func newVerifyRecordCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "record --out FILE",
		Short: "Run the workload and record it without checking",
		Example: `  varve verify record --duration 10m --out $(hostname).jsonl
  varve verify record --resume failed-machine.jsonl --out resumed.jsonl`,
		Args: cobra.NoArgs,
	}
	options := addWorkloadFlags(command)
	requireFlags(command, "out")
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		path, err := app.recordWorkload(ctx, cluster, options)
		if err != nil {
			return err
		}
		return app.printResult(map[string]string{"record": path}, func(w io.Writer) { fmt.Fprintf(w, "Wrote %s; `varve verify check` checks it.\n", path) })
	})
	return command
}

func newVerifyCheckCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "check FILE...",
		Short:   "Merge records and check them against each promise",
		Example: "  varve verify check --clock-uncertainty 2ms records/*.jsonl",
		Args:    cobra.MinimumNArgs(1),
	}
	clockUncertainty := addClockUncertaintyFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		return app.checkRecords(paths, *clockUncertainty, command.Flags().Changed(clockUncertaintyFlag))
	}
	return command
}

func addClockUncertaintyFlag(command *cobra.Command) *time.Duration {
	var uncertainty time.Duration
	addDurationFlag(command, &uncertainty, clockUncertaintyFlag, "0",
		"greatest difference between a recording machine's clock and the voters' median; required unless all are on one machine")
	return &uncertainty
}

func addWorkloadFlags(command *cobra.Command) *verifyOptions {
	o, flags := &verifyOptions{}, command.Flags()
	addDurationFlag(command, &o.duration, "duration", "30s", "length of the workload")
	flags.IntVar(&o.config.VolumeCount, "volumes", 4, "`COUNT` of volumes")
	flags.Float64Var(&o.config.RequestRate, "rate", 200, "NBD `REQUESTS` per second and volume")
	flags.StringSliceVar(&o.config.Actions, "actions", verify.ListActions(), "operator `ACTIONS` to draw from; empty for none; with --peers, also drill and promote")
	addDurationFlag(command, &o.config.ActionInterval, "action-interval", "500ms", "mean time between operator actions on a volume")
	addDurationFlag(command, &o.config.Retention, "retention", "1h", "retention of the volumes")
	flags.IntVar(&o.config.SharedContentCount, "contents", 0, "write only this `COUNT` of distinct blocks, shared by all volumes (default: always new data)")
	addDurationFlag(command, &o.config.GCInterval, "gc-interval", "0", "collect garbage repeatedly with this pause; 0 requests no collection")
	addDurationFlag(command, &o.config.StallTimeout, "stall-timeout", "5m", "fail if an operator action does not succeed for this long")
	flags.StringSliceVar(&o.nodes, "node", nil, "`NODES` whose NBD sockets are on this machine (default: found by address)")
	flags.StringSliceVar(&o.peers, "peers", nil, "further `CLUSTERS` of the configuration, all paired with each other, between which volumes move")
	flags.Uint64Var(&o.config.Seed, "seed", 0, "`SEED` of the actions and offsets (default random)")
	flags.StringVar(&o.outputPath, "out", "", "new `FILE` for the record")
	flags.StringArrayVar(&o.resumePaths, "resume", nil, "continue on the volumes in the record `FILE` of a run that has ended (repeatable)")
	flags.BoolVar(&o.config.KeepVolumes, "keep", false, "keep the volumes for --resume")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !flags.Changed("seed") {
			o.config.Seed = rand.Uint64()
		}
		for index, name := range o.config.Actions {
			o.config.Actions[index] = strings.ToLower(strings.TrimSpace(name))
		}
		return o.config.Validate()
	}
	return o
}

// recordWorkload returns the path of the record, which is empty if the workload did not start.
func (app *application) recordWorkload(ctx context.Context, cluster *client.Client, options *verifyOptions) (path string, err error) {
	config := options.config
	if config.Resume, err = verify.LoadRecords(options.resumePaths...); err != nil {
		return "", err
	}
	discoveryCtx, cancel := context.WithTimeout(ctx, config.StallTimeout)
	defer cancel()
	target, hasRemoteVoters, err := discoverNodes(discoveryCtx, cluster, options.nodes)
	if err != nil {
		return "", err
	}
	config.Clusters, config.HasRemoteVoters = []verify.Cluster{target}, hasRemoteVoters
	for _, name := range slices.Compact(slices.Sorted(slices.Values(options.peers))) {
		if name == target.Name {
			continue
		}
		peer, err := app.connectToPeer(name)
		if err != nil {
			return "", err
		}
		defer func() { _ = peer.Close() }()
		discovered, hasRemoteVoters, err := discoverNodes(discoveryCtx, peer, options.nodes)
		if err != nil {
			return "", err
		}
		config.Clusters = append(config.Clusters, discovered)
		config.HasRemoteVoters = config.HasRemoteVoters || hasRemoteVoters
	}
	if config.HasRemoteVoters && options.requiresLocalVoters {
		return "", errUnknownClockUncertainty
	}
	output, err := createRecordFile(options.outputPath)
	if err != nil {
		return "", err
	}
	if options.outputPath != "" {
		config.SyncRecord = output.Sync
	}
	fmt.Fprintf(app.stderr, "Recording to %s for %s (seed %d)\n", output.Name(), options.duration, config.Seed)
	stop := make(chan struct{})
	defer time.AfterFunc(options.duration, func() { close(stop) }).Stop()
	return output.Name(), errors.Join(verify.RecordWorkload(ctx, config, output, stop), output.Close())
}

// createRecordFile creates a temporary file if path is empty. It never overwrites a record.
func createRecordFile(path string) (*os.File, error) {
	if path == "" {
		return os.CreateTemp("", "varve-verify-*.jsonl")
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// discoverNodes divides the nodes of cluster into localNodes, by default those on this machine, and the others.
func discoverNodes(ctx context.Context, cluster *client.Client, localNodes []string) (target verify.Cluster, hasRemoteVoters bool, err error) {
	status, err := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
	if err == nil && len(localNodes) == 0 {
		localNodes, err = bench.ListLocalNodes(ctx, cluster)
	}
	if err != nil {
		return verify.Cluster{}, false, err
	}
	target = verify.Cluster{Name: status.Cluster, Client: cluster}
	for _, node := range status.Nodes {
		hasRemoteVoters = hasRemoteVoters || node.Voter && !bench.IsLocalAddress(node.Address)
		if slices.Contains(localNodes, node.Name) {
			target.LocalNodes = append(target.LocalNodes, node.Name)
		} else {
			target.RemoteNodes = append(target.RemoteNodes, node.Name)
		}
	}
	if len(target.LocalNodes) == 0 {
		return target, false, fmt.Errorf("cluster %q has none of the nodes %q; `varve cluster status` lists the nodes", status.Cluster, localNodes)
	}
	return target, hasRemoteVoters, nil
}

func (app *application) checkRecords(paths []string, clockUncertainty time.Duration, hasUncertainty bool) error {
	records, err := verify.LoadRecords(paths...)
	if err != nil {
		return err
	}
	if !hasUncertainty && slices.ContainsFunc(records, func(record verify.Record) bool { return record.HasRemoteVoters }) {
		return errUnknownClockUncertainty
	}
	report, err := verify.CheckRecords(records, clockUncertainty)
	if err != nil {
		return err
	}
	return errors.Join(app.printResult(report, report.WriteText), report.Err())
}
