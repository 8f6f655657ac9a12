package verify

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
)

// volumeState is what the workload knows about one volume.
type volumeState struct {
	name    string
	cluster Cluster
	// recordedName is empty unless a promotion has made it differ from name.
	recordedName string
	// standby is nil if the volume has none.
	standby *standbyState
	// resumed is nil for a volume that this run creates.
	resumed *remainingVolume
	// knownSince is the oldest instant that the driver selects.
	knownSince    Time
	session       *session
	snapshots     []string
	snapshotCount int
	// boundaryInstants are those at and beside the bounds of the last expired range that no action has selected yet.
	boundaryInstants []Time
}

// volumeDriver is the only operator of one volume.
type volumeDriver struct {
	*run
	volumeState
	random *rand.Rand
}

func (s *volumeState) getRecordedName() string { return cmp.Or(s.recordedName, s.name) }

// newDriver returns the driver of a volume that an action of d creates.
func (d *volumeDriver) newDriver(name string, cluster Cluster) *volumeDriver {
	return &volumeDriver{run: d.run, random: d.random, volumeState: volumeState{name: name, cluster: cluster}}
}

func (d *volumeDriver) driveVolume(ctx context.Context, stop <-chan struct{}) error {
	err := d.prepareVolume(ctx)
	for err == nil && d.session != nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-stop:
			return d.finishVolume(ctx, d.config.KeepVolumes)
		case <-d.session.ended:
			err = d.replaceSession(ctx)
		case <-time.After(time.Duration(d.random.ExpFloat64() * float64(d.config.ActionInterval))):
			if err = d.recorder.getError(); err == nil {
				err = d.runRandomAction(ctx)
			}
		}
	}
	return err
}

func (d *volumeDriver) prepareVolume(ctx context.Context) error {
	if d.resumed != nil {
		return d.resumeVolume(ctx)
	}
	_, err := callUntilSuccess(ctx, d, Request{Kind: KindCreate, SectorCount: growthSectorCount}, d.cluster.Client.CreateVolume,
		&varvev1.CreateVolumeRequest{
			Name: d.name, SizeBytes: growthSectorCount * sectorSize, Retention: durationpb.New(d.config.Retention), Labels: map[string]string{runLabel: d.id},
			SectorSize: uint32(block.SectorSize4096), // It does not affect the socket, and can move to a cluster of any version.
		})
	if err != nil {
		return err
	}
	d.knownSince = d.recorder.readClock()
	return d.startSession(ctx, d.selectLocalNode(), false)
}

// finishVolume reads the last writes through a new writer, and then detaches or deletes the volume.
func (d *volumeDriver) finishVolume(ctx context.Context, keepVolume bool) error {
	err := d.startSession(ctx, d.selectLocalNode(), true)
	for err == nil && len(d.snapshots) > 0 {
		err = d.deleteOldestSnapshot(ctx)
	}
	if err != nil {
		return err
	}
	if keepVolume {
		return d.detachVolume(ctx)
	}
	if err := d.dropStandby(ctx, d.name); err != nil {
		return err
	}
	return d.deleteVolume(ctx)
}

// replaceSession continues after the connections have failed: either on the same attachment,
// which survives a restart of its node, or after a failover.
func (d *volumeDriver) replaceSession(ctx context.Context) error {
	if !d.session.hasIOError.Load() && d.random.IntN(2) == 0 {
		return d.startSession(ctx, d.session.node, false)
	}
	return d.startSession(ctx, d.selectLocalNode(), true)
}

// startSession attaches the volume, scans it and starts the load. After a failure it forces an attach to any local node.
func (d *volumeDriver) startSession(ctx context.Context, node string, force bool) error {
	return d.repeatStep(ctx, KindAttach, func(attemptCtx context.Context) error {
		attachment, err := d.attachVolume(attemptCtx, node, force)
		if node, force = d.selectLocalNode(), true; err != nil {
			return err
		}
		opened, err := d.openSession(attemptCtx, d.getRecordedName(), attachment.Node, attachment.NbdUri)
		if err == nil {
			d.session = opened
			opened.startLoad(ctx, d.random.Uint64())
		}
		return err
	})
}

func (d *volumeDriver) selectLocalNode() string { return selectElement(d.random, d.cluster.LocalNodes) }

func selectElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (d *volumeDriver) attachVolume(ctx context.Context, node string, force bool) (*varvev1.Attachment, error) {
	return callOnce(ctx, d, Request{Kind: KindAttach, Node: node, Force: force}, d.cluster.Client.AttachVolume,
		&varvev1.AttachVolumeRequest{Name: d.name, Node: node, Force: force})
}

func (d *volumeDriver) detachVolume(ctx context.Context) error {
	_, err := callUntilSuccess(ctx, d, Request{Kind: KindDetach}, d.cluster.Client.DetachVolume, &varvev1.DetachVolumeRequest{Name: d.name})
	return err
}

func (d *volumeDriver) deleteVolume(ctx context.Context) error {
	return d.repeatStep(ctx, KindDelete, func(ctx context.Context) error {
		_, err := callOnce(ctx, d, Request{Kind: KindDelete, Force: true}, d.cluster.Client.DeleteVolume,
			&varvev1.DeleteVolumeRequest{Name: d.name, Force: true})
		return ignoreCode(err, codes.NotFound) // An earlier attempt has succeeded.
	})
}

// repeatStep repeats attempt until it succeeds, is refused for good, or has failed for the stall timeout.
func (d *volumeDriver) repeatStep(ctx context.Context, kind Kind, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, d.config.StallTimeout)
	defer cancel()
	var lastErr error
	attemptCount := 0
	err := retry.UntilSuccess(ctx, func() error {
		attemptCount++
		attemptCtx, cancel := context.WithTimeout(ctx, time.Duration(attemptCount)*d.config.AttemptTimeout)
		defer cancel()
		switch lastErr = attempt(attemptCtx); status.Code(lastErr) {
		case codes.OutOfRange, codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated:
			return retry.Permanent(lastErr)
		default:
			return lastErr
		}
	})
	if lastErr != nil {
		return fmt.Errorf("%s of volume %s failed after %d attempts: %w", kind, d.name, attemptCount, lastErr)
	}
	return err
}

// apiMethod is a method of client.Client.
type apiMethod[Input, Output any] = func(context.Context, Input, ...grpc.CallOption) (Output, error)

// callOnce calls method and records the call as request.
func callOnce[Input, Output any](ctx context.Context, d *volumeDriver, request Request, method apiMethod[Input, Output], input Input) (Output, error) {
	recordResponse := d.recordCall(request)
	output, err := method(ctx, input)
	recordResponse(newResponse(nil, err))
	if err == nil && request.Kind.isFencing() && d.session != nil {
		d.session.markFenced()
	}
	return output, err
}

func callUntilSuccess[Input, Output any](
	ctx context.Context, d *volumeDriver, request Request, method apiMethod[Input, Output], input Input,
) (output Output, err error) {
	err = d.repeatStep(ctx, request.Kind, func(ctx context.Context) (err error) {
		output, err = callOnce(ctx, d, request, method, input)
		return err
	})
	return output, err
}

func (d *volumeDriver) recordCall(request Request) func(Response) {
	request.Cluster, request.Volume = d.cluster.Name, d.getRecordedName()
	return d.recorder.recordRequest(request)
}

func ignoreCode(err error, code codes.Code) error {
	if status.Code(err) == code {
		return nil
	}
	return err
}
