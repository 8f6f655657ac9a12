package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// maxAbortDelay spans a whole move on a short link, so that an abort meets every step.
const maxAbortDelay = 400 * time.Millisecond

// moveVolume moves the volume to another cluster of the run.
func (d *volumeDriver) moveVolume(ctx context.Context, sendsAbort bool) error {
	if err := d.dropStandby(ctx, d.name); err != nil {
		return err
	}
	if err := d.completeMove(ctx, d.selectOtherCluster(), sendsAbort); err != nil {
		return err
	}
	return d.startSession(ctx, d.selectLocalNode(), false)
}

func (d *volumeDriver) selectOtherCluster() Cluster {
	return selectElement(d.random, slices.DeleteFunc(slices.Clone(d.config.Clusters), func(cluster Cluster) bool { return cluster.Name == d.cluster.Name }))
}

// completeMove starts or continues a move. If sendsAbort is set, an abort races with the first attempt.
func (d *volumeDriver) completeMove(ctx context.Context, destination Cluster, sendsAbort bool) error {
	source := d.cluster.Client
	request := &varvev1.PrepareMoveRequest{
		Names: []string{d.name}, Peer: destination.Name, WarmTime: durationpb.New(selectElement(d.random, []time.Duration{0, time.Second})),
	}
	abortDelay := time.Duration(d.random.Float64() * float64(maxAbortDelay))
	move := func(ctx context.Context, request *varvev1.PrepareMoveRequest, _ ...grpc.CallOption) ([]*varvev1.Move, error) {
		if sendsAbort {
			// Either outcome is valid. After a successful abort, the next attempt moves the volume.
			defer time.AfterFunc(abortDelay, func() { _, _ = source.AbortMove(ctx, &varvev1.AbortMoveRequest{Name: request.Names[0]}) }).Stop()
			sendsAbort = false
		}
		return source.MoveVolumes(ctx, request, nil)
	}
	if _, err := callUntilSuccess(ctx, d, Request{Kind: KindMove, Destination: destination.Name}, move, request); err != nil {
		return err
	}
	if err := d.requireDeparture(ctx); err != nil {
		return err
	}
	d.cluster = destination
	return nil
}

// requireDeparture fails the run if the source still attaches the volume.
func (d *volumeDriver) requireDeparture(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, d.config.AttemptTimeout)
	defer cancel()
	if _, err := d.cluster.Client.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: d.name, Force: true}); err == nil {
		return fmt.Errorf("cluster %s attached volume %s after it had moved away or was superseded", d.cluster.Name, d.name)
	}
	return nil
}
