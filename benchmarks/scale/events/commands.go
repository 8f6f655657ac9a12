package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

// commandTimeout is the default of the command line.
const commandTimeout = time.Minute

// runSimultaneousCommands runs the clients in another process, so that the probes do not wait behind their goroutines.
func (a *agedCluster) runSimultaneousCommands(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, "attach", "--config", a.environment.GetConfigPath(),
		"--nodes", fmt.Sprint(a.nodeCount), "--volumes", fmt.Sprint(a.cloneCount), "--commands", fmt.Sprint(a.commandCount),
		"--commands-per-client", fmt.Sprint(a.commandsPerClient))
	command.Stderr = os.Stderr
	return command.Run()
}

func newAttachCommand(o *options) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use: "attach", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if o.cloneCount <= 0 || o.commandsPerClient <= 0 {
				return fmt.Errorf("--volumes %d and --commands-per-client %d must be positive for the event commands", o.cloneCount, o.commandsPerClient)
			}
			configuration, err := config.LoadClient(configPath)
			if err != nil {
				return err
			}
			return attachClones(command.Context(), o, configuration.Clusters[0], command.ErrOrStderr())
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "client configuration")
	return command
}

// attachClones sends the requests of all `volume attach` commands at once. A client has its own connections and pings, as a process would.
func attachClones(ctx context.Context, o *options, cluster config.Cluster, errorOutput io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var failureCount, connectionCount atomic.Int64
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connectionCount.Add(1)
		return transport.DialTCP(ctx, address)
	}
	runCommand := func(api *client.Client, index int) {
		_, err := api.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: getCloneName(index), Node: string(getNodeName(index % o.nodeCount))})
		if err != nil && failureCount.Add(1) == 1 {
			fmt.Fprintln(errorOutput, "the first failed command:", err)
		}
	}
	var clients errgroup.Group
	for first := 0; first < o.commandCount; first += o.commandsPerClient {
		clients.Go(func() error {
			api, err := client.NewWithDialer(cluster, dial)
			if err != nil {
				return err
			}
			var commands sync.WaitGroup
			for index := first; index < min(first+o.commandsPerClient, o.commandCount); index++ {
				commands.Go(func() { runCommand(api, index%o.cloneCount) })
			}
			commands.Wait()
			return api.Close()
		})
	}
	err := clients.Wait()
	fmt.Fprintf(errorOutput, "%d commands opened %d connections, and %d failed\n", o.commandCount, connectionCount.Load(), failureCount.Load())
	return err
}
