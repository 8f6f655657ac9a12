package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

const (
	moveProgressInterval = 2 * time.Second
	// abortConcurrency exceeds the 32 volumes that one command has in state leaving, whose aborts wait for the destination.
	abortConcurrency = 128
)

func newVolumeMoveCommand(app *application) *cobra.Command {
	var (
		request     varvev1.PrepareMoveRequest
		warmTime    time.Duration
		selector    string
		abort, wait bool
	)
	command := &cobra.Command{
		Use:   "move NAME... --to CLUSTER",
		Short: "Move volumes with their history to a paired cluster",
		Long: `Copy the hot blocks for at most --warm while the source still serves, then fence the
writers and hand the volumes over with their history and snapshots. The command returns once
the destination can attach them; the other blocks follow by hash. After an interruption, run
it again or use --abort. With several volumes or --selector, the JSON output is an array.`,
		Example: `  varve volume move orders --to west
  varve volume move orders orders-wal --to west --warm 1m --wait
  varve volume move --selector namespace=shop --to west --to-namespace shop
  varve volume move orders --abort`,
		Args: acceptNamesOrSelector(&selector),
	}
	command.Flags().StringVar(&request.Peer, "to", "", "destination `CLUSTER`")
	command.Flags().StringVar(&request.DestinationNamespace, "to-namespace", "", "Kubernetes `NAMESPACE` whose claims adopt the volumes in the destination")
	addDurationFlag(command, &warmTime, "warm", "20s", "longest time to copy hot blocks before the cut-over")
	command.Flags().StringVarP(&selector, "selector", "l", "", selectorUsage)
	command.Flags().BoolVar(&wait, "wait", false, "also wait until the source is no longer needed")
	command.Flags().BoolVar(&abort, "abort", false, "end an interrupted move and keep the volumes here")
	command.Flags().BoolVar(&request.SkipSpaceCheck, "skip-space-check", false, "move even if the estimated size exceeds the destination's free space")
	command.MarkFlagsOneRequired("to", "abort")
	command.MarkFlagsMutuallyExclusive("abort", "wait")
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, names []string) (err error) {
		start, isSingle := time.Now(), len(names) == 1
		if selector != "" {
			if names, err = selectVolumesToMove(ctx, cluster, selector, request.Peer); err != nil {
				return err
			}
		}
		var volumes []*varvev1.Volume
		if request.Names, request.WarmTime = names, durationpb.New(warmTime); abort {
			if volumes, err = abortMoves(ctx, cluster, names); selector != "" && ctx.Err() == nil {
				err = errors.Join(err, checkGroupHasStayed(ctx, cluster, selector, names))
			}
		} else {
			request.CommandAge = durationpb.New(time.Since(start))
			volumes, err = app.moveVolumes(ctx, cluster, &request, wait)
		}
		if err != nil {
			return err
		}
		if isSingle {
			return app.printVolume(volumes[0])
		}
		return app.printResult(convertMessages(volumes), func(w io.Writer) {
			for _, volume := range volumes {
				fmt.Fprintf(w, "%s\t%s\n", volume.Name, describeVolumeState(volume))
			}
		})
	})
	return command
}

// selectVolumesToMove includes the volumes that an interrupted command has already handed to peer.
// It lists the closed moves, which asks the peer about each, only if selector matches nothing else.
func selectVolumesToMove(ctx context.Context, cluster *client.Client, selector, peer string) (names []string, err error) {
	parsed, err := labels.ParseSelector(selector)
	if err != nil {
		return nil, err
	}
	for _, includeClosed := range []bool{false, true} {
		moved, listErr := listMovedVolumes(ctx, cluster, parsed, peer, includeClosed)
		if listErr != nil {
			return nil, listErr
		}
		if names, err = selectVolumeNames(ctx, cluster, selector, moved...); err == nil {
			break
		}
	}
	return names, err
}

// listMovedVolumes returns the volumes that have moved to peer and match selector there, unless their name is in use here again.
func listMovedVolumes(ctx context.Context, cluster *client.Client, selector labels.Selector, peer string, includeClosed bool) (names []string, err error) {
	moves, err := cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{IncludeClosed: includeClosed})
	for _, move := range moves {
		moved := move.DestinationVolume
		if move.Direction != "outgoing" || move.Peer != peer || moved == nil || moved.DeletedTime != nil || !selector.Matches(moved.Labels) {
			continue
		}
		names = append(names, move.Volume)
	}
	if err != nil {
		return nil, err
	}
	return listUnusedNames(ctx, cluster, names)
}

func listUnusedNames(ctx context.Context, cluster *client.Client, names []string) (unusedNames []string, _ error) {
	for _, name := range names {
		_, err := cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: name})
		if status.Code(err) == codes.NotFound {
			unusedNames = append(unusedNames, name)
		} else if err != nil {
			return nil, err
		}
	}
	return unusedNames, nil
}

// checkGroupHasStayed fails for each other volume that may match selector, and has left since the start of the last move of one of abortedNames.
func checkGroupHasStayed(ctx context.Context, cluster *client.Client, selector string, abortedNames []string) error {
	parsed, parseErr := labels.ParseSelector(selector)
	moves, listErr := cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{IncludeClosed: true})
	if err := cmp.Or(parseErr, listErr); err != nil {
		return err
	}
	slices.SortFunc(moves, func(a, b *varvev1.Move) int { return a.StartedTime.AsTime().Compare(b.StartedTime.AsTime()) })
	lastMoves := map[string]*varvev1.Move{}
	for _, move := range moves {
		lastMoves[move.Volume] = move
	}
	moves = slices.DeleteFunc(moves, func(move *varvev1.Move) bool { return move != lastMoves[move.Volume] || move.Direction != "outgoing" })
	firstIndex := slices.IndexFunc(moves, func(move *varvev1.Move) bool {
		return move.State == "aborted" && slices.Contains(abortedNames, move.Volume)
	})
	if firstIndex < 0 {
		return nil
	}
	var names []string
	for _, move := range moves {
		mayMatch := move.DestinationVolume == nil || parsed.Matches(move.DestinationVolume.Labels) // Only the destination has the labels.
		if mayMatch && move.ImportedTime.AsTime().After(moves[firstIndex].StartedTime.AsTime()) && !slices.Contains(abortedNames, move.Volume) {
			names = append(names, move.Volume)
		}
	}
	names, err := listUnusedNames(ctx, cluster, names)
	if err == nil {
		_, err = abortMoves(ctx, cluster, names) // Each refusal names the owner and the command that moves the volume back.
	}
	return err
}

// abortMoves starts with the last name, because a cut-over starts with the first, and aborts that follow it stop nothing.
func abortMoves(ctx context.Context, cluster *client.Client, names []string) ([]*varvev1.Volume, error) {
	volumes, errs, indexes := make([]*varvev1.Volume, len(names)), make([]error, len(names)), make([]int, len(names))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(names[b], names[a]) })
	var group errgroup.Group
	group.SetLimit(abortConcurrency)
	for _, index := range indexes {
		group.Go(func() (err error) {
			if volumes[index], err = cluster.AbortMove(ctx, &varvev1.AbortMoveRequest{Name: names[index]}); err != nil {
				errs[index] = errors.New(describeError(err))
			}
			return nil
		})
	}
	_ = group.Wait() // errs has the errors.
	return volumes, errors.Join(errs...)
}

// moveVolumes returns the volumes as the destination has them.
func (app *application) moveVolumes(ctx context.Context, cluster *client.Client, request *varvev1.PrepareMoveRequest, wait bool) ([]*varvev1.Volume, error) {
	reportedAt := time.Now()
	reportProgress := func(moves []*varvev1.Move) {
		if time.Since(reportedAt) >= moveProgressInterval {
			reportedAt = time.Now()
			slowest := slices.MinFunc(moves, func(a, b *varvev1.Move) int { return cmp.Compare(a.CompletedFraction, b.CompletedFraction) })
			fmt.Fprintf(app.stderr, "Volume %s is %s: %s\n", slowest.Volume, slowest.State, describeMoveProgress(slowest))
		}
	}
	moves, err := cluster.MoveVolumes(ctx, request, reportProgress)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(app.stderr, "Cluster %s can attach now. `varve volume moves` shows the hydration.\n", request.Peer)
	condition := func(move *varvev1.Move) bool { return move.DestinationVolume != nil || move.Problem == "" }
	if wait {
		condition = client.IsHydrated
	}
	if moves, err = cluster.WaitForMoves(ctx, moves, condition, reportProgress); err != nil {
		return nil, err
	}
	var volumes []*varvev1.Volume
	for _, move := range moves {
		if move.DestinationVolume == nil {
			return nil, fmt.Errorf("volume %q moved to cluster %q, which does not report it now; see `varve --cluster %s volume moves --all`", move.Volume, move.Peer, move.Peer)
		}
		if claimlabels.NeedsGrant(move.DestinationVolume.Labels, move.Peer) {
			fmt.Fprintf(app.stderr, "No claim can adopt volume %s, because the move had no --to-namespace. To allow it: %s\n",
				move.Volume, claimlabels.FormatGrantCommand(move.Volume, move.Peer, "NAMESPACE"))
		}
		volumes = append(volumes, move.DestinationVolume)
	}
	slices.SortFunc(volumes, func(a, b *varvev1.Volume) int { return cmp.Compare(a.Name, b.Name) })
	return volumes, nil
}

func describeMoveProgress(move *varvev1.Move) string {
	if move.Problem != "" {
		return move.Problem
	}
	text := fmt.Sprintf("%.0f%%", 100*move.CompletedFraction)
	if move.CompletedFraction < 1 && move.Phase != "" {
		text += fmt.Sprintf(", %s blocks, %s pulled, %s/s", move.Phase, units.FormatBytes(move.PulledBytes), units.FormatBytes(move.BytesPerSecond))
	}
	if move.RemainingTime != nil {
		text += fmt.Sprintf(", about %s left", move.RemainingTime.AsDuration())
	}
	return text
}

func newVolumeMovesCommand(app *application) *cobra.Command {
	var request varvev1.ListMovesRequest
	command := &cobra.Command{
		Use:     "moves",
		Short:   "List the incoming and outgoing moves with their progress",
		Example: "  varve volume moves\n  varve volume moves --all --json",
		Args:    cobra.NoArgs,
	}
	command.Flags().BoolVar(&request.IncludeClosed, "all", false, "include completed and aborted moves")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		moves, err := cluster.ListAllMoves(ctx, &request)
		if err != nil {
			return err
		}
		return app.printResult(convertMessages(moves), func(w io.Writer) {
			fmt.Fprintln(w, "VOLUME\tDIRECTION\tPEER\tSTATE\tSTARTED\tPROGRESS")
			for _, move := range moves {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n",
					move.Volume, move.Direction, move.Peer, move.State, move.StartedTime.AsTime().Format(time.RFC3339), describeMoveProgress(move))
			}
		})
	})
	return command
}
