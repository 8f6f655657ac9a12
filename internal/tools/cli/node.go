package cli

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/data/gc"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/service/node"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

func newNodeCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Run, maintain and remove nodes"}
	command.AddCommand(newNodeRunCommand(app), newNodeRemoveCommand(app), newNodeMaintenanceCommand(app), newNodeOKToStopCommand(app), newNodeSaveZoneCommand(app))
	command.AddCommand(newNodeAddDiskCommand(app), newNodeRemoveDiskCommand(app))
	return command
}

func newNodeRunCommand(app *application) *cobra.Command {
	var options node.Options
	var level slog.Level
	var busyPollDuration time.Duration
	command := &cobra.Command{
		Use:   "run --join FILE --data-dir DIR --advertise HOST:PORT",
		Short: "Run one node in the foreground",
		Long: `Run one node in the foreground. The command is the same on every machine. SIGTERM stops
the node, and SIGHUP reloads its credential. With --json, the log is JSON too.`,
		Example: `  varve node run --join join.yaml --data-dir /var/lib/varve --advertise n1:7400
  varve node run --join join.yaml --data-dir /nvme0/varve --extra-disk /nvme1/varve \
    --advertise n6:7400 --zone rack-2 --metrics-address 127.0.0.1:9740`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for name, variable := range map[string]string{
				"log-preallocation": "VARVE_LOG_PREALLOCATION", "busy-poll": "VARVE_BUSY_POLL", "memory-limit": "VARVE_MEMORY_LIMIT",
				"disk-cache-size": "VARVE_DISK_CACHE_SIZE",
			} {
				if text := os.Getenv(variable); text != "" && !command.Flags().Changed(name) {
					if err := command.Flags().Set(name, text); err != nil {
						return usageError{fmt.Errorf("%s: %w", variable, err)}
					}
				}
			}
			if err := options.Normalize(); err != nil {
				return usageError{err}
			}
			// etcd would otherwise send its peer traffic to the proxy in HTTPS_PROXY.
			if err := os.Setenv("NO_PROXY", "*"); err != nil {
				return err
			}
			join, _ := config.LoadJoin(options.JoinPath) // The node reports a file that is invalid.
			app.selectedName.Store(join.Cluster)
			scheduling.ConfigureProcess(busyPollDuration)
			reload := make(chan os.Signal, 1)
			signal.Notify(reload, syscall.SIGHUP)
			defer signal.Stop(reload)
			options.Reload, options.Logger = reload, app.newLogger(level)
			options.IsLogBlocked = app.logOutput.IsBlocked
			cgroupBytes, err := scheduling.ReadCgroupMemoryLimit()
			if err != nil {
				options.Logger.Warn("cannot read the memory limit of the cgroup", "error", err)
			}
			options.CgroupMemoryBytes, options.LimitRuntimeMemory = cgroupBytes, scheduling.LimitRuntimeMemory
			return node.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.MarkerDirectory, "marker-dir", "", "`DIR` outside the data disks that records that the cluster has started (default: that of the join file)")
	flags.StringVar(&options.JoinPath, "join", "", "join `FILE` from \"cluster init\"")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`DIR` for this node's data")
	flags.StringArrayVar(&options.ExtraDisks, "extra-disk", nil, "`DIR` on a further disk for the block pool; may be repeated")
	addRateFlag(command, &options.RepairBitsPerSecond, "repair-rate", "",
		"limit of repair and rebalancing into this node while it serves I/O; per source for a new node (default: 400Mbit)")
	addSizeFlag(command, &options.CapacityBytes, "capacity", "", "limit of the block pool on this node (default: the free space)")
	addSizeFlag(command, &options.MemoryLimitBytes, "memory-limit", "",
		"limit of buffers and caches together, without the hash index (default: 1GiB, or less in a cgroup; or VARVE_MEMORY_LIMIT)")
	flags.Func("disk-cache-size", "`SIZE` of the read cache in the data directory; 0 turns it off (default: 8 times the memory limit; or VARVE_DISK_CACHE_SIZE)",
		func(text string) error {
			sizeBytes, err := units.ParseBytes(text)
			options.DiskCacheBytes = &sizeBytes
			return err
		})
	flags.Uint64Var(&options.KeepFreePercent, "keep-free-percent", 0, "`PERCENT` of the data directory's file system that the block pool leaves free")
	flags.BoolVar(&options.IsClientOnly, "client-only", false, "attach volumes, but store no block, log or vote; such a node may come and go without \"node remove\"")
	flags.BoolVar(&options.StaysRemoved, "stay-removed", false, "after \"node remove\", idle at the next start instead of joining again")
	flags.StringVar(&options.AdvertiseAddress, "advertise", "", "`HOST:PORT` at which nodes and clients reach this node")
	flags.StringVar(&options.ListenAddress, "listen", "", "`HOST:PORT` to bind (default: the advertised port)")
	flags.StringVar((*string)(&options.Name), "name", "", "`NAME` of this node (default: from the advertised address)")
	flags.StringVar(&options.Zone, "zone", "", "`ZONE` of this machine; copies are spread over zones")
	addParsedFlag(command, parsedFlag[string]{target: &options.Zone, parse: readZoneFile, typeName: "FILE"}, "zone-file", "", "file that holds the zone")
	flags.StringVar(&options.MetricsAddress, "metrics-address", "", "`HOST:PORT` for /metrics, /healthz and /readyz over HTTP; on loopback also /debug/pprof/")
	flags.StringVar(&options.RuntimeDirectory, "runtime-dir", "", "`DIR` for the NBD sockets (default: /tmp/varve-UID)")
	flags.StringVar(&options.DeviceHolderSocket, "device-holder", "", "`SOCKET` of a separate \"varve device hold\" (default: the node starts one if it needs one)")
	options.DirectQueueBytes = new(uint64)
	addParsedFlag(command, parsedFlag[uint64]{target: options.DirectQueueBytes, parse: units.ParseBytes, typeName: "BYTES"},
		"direct-write-threshold", units.FormatBytes(uint64(datapath.DefaultLimits.DirectQueueBytes)),
		"unacknowledged bytes of a volume from which only hashes are logged; 0 logs all data")
	addDurationFlag(command, &options.GCInterval, "gc-interval", units.FormatDuration(gc.DefaultInterval), "least time between automatic garbage collections")
	addParsedFlag(command, parsedFlag[gateway.Optimizations]{target: &options.DisabledMoveOptimizations, parse: gateway.ParseOptimizations, typeName: "LIST"},
		"move-without", "", "for measurements only: disable hydration, merging, prefetch or priorities of incoming moves")
	flags.Lookup("move-without").Hidden = true
	addParsedFlag(command, parsedFlag[uint64]{target: &options.LogPreallocationBytes, parse: units.ParseBytes, typeName: "BYTES"},
		"log-preallocation", "256MiB",
		"write log files to create at the start, up to 1% of the free space (or VARVE_LOG_PREALLOCATION)")
	flags.IntVar(&options.LogSendPolicy.SmallSendCount, "log-send-count", 0,
		"`COUNT` of log members, 3 to 5, that first receive a small write; it is always acknowledged on three (default: 3, or 4 where that shortens commits)")
	flags.BoolVar(&options.LogSendPolicy.AvoidLocalCopy, "log-avoid-local-copy", false,
		"keep the logs of the volumes attached here on other nodes; for a machine with a slow disk")
	addDurationFlag(command, &busyPollDuration, "busy-poll", "500us",
		"longest time that one thread polls instead of sleeping, while cores are idle; 0s saves that CPU (or VARVE_BUSY_POLL)")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "`LEVEL` of the log: debug, info, warn or error")
	requireFlags(command, "join", "data-dir", "advertise")
	return command
}
