// Package paired moves volumes between paired clusters and checks the outcome, through the API alone.
// It works on real processes and in virtual time.
package paired

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
)

// Clusters is an operator of clusters that are all paired with each other.
type Clusters struct {
	Names   []string
	Clients []*client.Client
	// RetryUntilSuccess must fail the test after a timeout or a retry.Permanent error.
	RetryUntilSuccess func(operation string, attempt func(context.Context) error)
}

// Owners maps the name of each volume to the index of its cluster.
type Owners map[string]int

// FindOwners attaches each listed volume. It fails if two clusters attach one, or none has one of expected.
func (c Clusters) FindOwners(expected Owners) (owners Owners) {
	c.RetryUntilSuccess("attach all volumes", func(ctx context.Context) error {
		owners = Owners{}
		for index, cluster := range c.Clients {
			listed, err := cluster.ListVolumes(ctx, &varvev1.ListVolumesRequest{})
			if err != nil {
				return err
			}
			for _, volume := range listed.Volumes {
				if err := attachAndDetach(ctx, cluster, volume.Name); err != nil {
					return err
				}
				if _, hasOwner := owners[volume.Name]; hasOwner {
					return retry.Permanent(fmt.Errorf("two clusters attach volume %s", volume.Name))
				}
				owners[volume.Name] = index
			}
		}
		for name := range expected {
			if _, hasOwner := owners[name]; !hasOwner {
				return retry.Permanent(fmt.Errorf("volume %s is in no cluster; they have %v", name, owners))
			}
		}
		return nil
	})
	return owners
}

func attachAndDetach(ctx context.Context, cluster *client.Client, name string) error {
	_, err := cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: name, Force: true})
	if err == nil {
		_, err = cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: name})
	}
	return err
}

// MoveUntilCanceled does not know where the volume is, and interrupts or aborts some of its moves.
func (c Clusters) MoveUntilCanceled(ctx context.Context, name string, seed uint64, onMove func(source string)) {
	random := rand.New(rand.NewPCG(seed, 0))
	for retry.Sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))) == nil {
		source := random.IntN(len(c.Clients))
		destination := (source + 1 + random.IntN(len(c.Clients)-1)) % len(c.Clients)
		attemptContext, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(2*time.Second))))
		if random.IntN(4) == 0 {
			time.AfterFunc(time.Duration(random.Int64N(int64(time.Millisecond)<<random.IntN(10))), func() {
				_, _ = c.Clients[source].AbortMove(attemptContext, &varvev1.AbortMoveRequest{Name: name}) // It may be too early or too late.
			})
		}
		if c.moveVolume(attemptContext, name, source, destination) == nil {
			onMove(c.Names[source])
		}
		cancel()
	}
}

func (c Clusters) moveVolume(ctx context.Context, name string, source, destination int) error {
	request := &varvev1.PrepareMoveRequest{Names: []string{name}, Peer: c.Names[destination], WarmTime: durationpb.New(0)}
	_, err := c.Clients[source].MoveVolumes(ctx, request, nil)
	return err
}

// ReturnVolumes requires that all moves end and leave each volume one owner, and then moves each back to its cluster in initial.
func (c Clusters) ReturnVolumes(initial Owners) {
	c.waitUntilMovesEnd()
	owners := c.FindOwners(initial)
	for name, index := range initial {
		if owners[name] != index {
			c.RetryUntilSuccess("return volume "+name, func(ctx context.Context) error { return c.moveVolume(ctx, name, owners[name], index) })
		}
	}
}

// waitUntilMovesEnd aborts those that wait for their interrupted command. All others must end by themselves.
func (c Clusters) waitUntilMovesEnd() {
	c.RetryUntilSuccess("wait until all moves end", func(ctx context.Context) (result error) {
		for index, cluster := range c.Clients {
			listed, err := cluster.ListMoves(ctx, &varvev1.ListMovesRequest{})
			if err != nil {
				return err
			}
			for _, move := range listed.Moves {
				if move.State == "warming" && move.Direction == "outgoing" {
					_, _ = cluster.AbortMove(ctx, &varvev1.AbortMoveRequest{Name: move.Volume}) // The next attempt lists the result.
				}
				result = fmt.Errorf("open moves of cluster %s: %v", c.Names[index], listed.Moves)
			}
		}
		return result
	})
}
