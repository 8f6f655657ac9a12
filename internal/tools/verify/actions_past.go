package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/service/client"
)

// The actions in this file accept a refusal of their instant. The checker decides whether it was justified.

const maxSnapshotCount = 3

// selectInstant favors the most recent writes, which are only in the log, and the edges of the retention and of an expired range.
func (d *volumeDriver) selectInstant() Time {
	if len(d.boundaryInstants) > 0 && d.random.IntN(2) == 0 {
		instant := selectElement(d.random, d.boundaryInstants)
		d.boundaryInstants = slices.DeleteFunc(d.boundaryInstants, func(other Time) bool { return other == instant })
		return instant
	}
	now := d.recorder.readClock()
	maxAge := min(time.Duration(now-d.knownSince), d.config.Retention)
	shortAge := time.Duration(d.random.Float64() * float64(min(maxAge, 200*time.Millisecond)))
	uniformAge := time.Duration(d.random.Float64() * float64(maxAge))
	return now.add(-selectElement(d.random, []time.Duration{shortAge, maxAge - shortAge, uniformAge, uniformAge}))
}

// newPastRequest returns a request for a random instant or snapshot.
func (d *volumeDriver) newPastRequest(kind Kind) Request {
	if len(d.snapshots) > 0 && d.random.IntN(4) == 0 {
		return Request{Kind: kind, Snapshot: selectElement(d.random, d.snapshots)}
	}
	return Request{Kind: kind, Instant: d.selectInstant()}
}

func convertInstant(request Request) *varvev1.Instant {
	switch {
	case request.Instant != 0:
		return &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: convertTime(request.Instant)}}
	case request.Snapshot != "" && request.Kind != KindSnapshot:
		return &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: request.Snapshot}}
	default:
		return nil
	}
}

func (d *volumeDriver) restoreAndUndo(ctx context.Context) error {
	undoTime, err := d.restoreVolume(ctx, d.newPastRequest(KindRestore))
	if err == nil && undoTime != 0 && d.random.IntN(2) == 0 {
		_, err = d.restoreVolume(ctx, Request{Kind: KindRestore, Instant: undoTime, Undo: true})
	}
	return err
}

// restoreVolume restores and starts a session. undoTime is zero unless the restore ran exactly once:
// the undo time of a repeated restore leads to the result of the first.
func (d *volumeDriver) restoreVolume(ctx context.Context, request Request) (undoTime Time, err error) {
	request.Force = true
	attemptCount := 0
	err = d.repeatStep(ctx, KindRestore, func(ctx context.Context) error {
		volume, err := d.cluster.Client.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: d.name})
		if err != nil {
			return err
		}
		response, err := callOnce(ctx, d, request, d.cluster.Client.RestoreVolume, &varvev1.RestoreVolumeRequest{
			Name: d.name, To: convertInstant(request), Force: true, Precondition: &varvev1.Precondition{VolumeId: volume.Id, Epoch: volume.Epoch},
		})
		if attemptCount++; err == nil && attemptCount == 1 {
			undoTime = Time(response.UndoTime.AsTime().UnixNano())
		}
		return err
	})
	if ignoreCode(err, codes.OutOfRange) != nil {
		return 0, err
	}
	return undoTime, d.startSession(ctx, d.selectLocalNode(), err != nil)
}

// cloneVolume makes and scans a clone. It then deletes the clone or, sometimes, continues on it and deletes the source.
func (d *volumeDriver) cloneVolume(ctx context.Context) error {
	request := selectElement(d.random, []Request{{Kind: KindClone}, d.newPastRequest(KindClone), d.newPastRequest(KindClone)})
	request.Source = d.getRecordedName()
	other := d.newDriver(d.newVolumeName(), d.cluster)
	_, err := callUntilSuccess(client.WithRequestID(ctx), other, request, d.cluster.Client.CloneVolume, &varvev1.CloneVolumeRequest{
		Source: d.name, Name: other.name, At: convertInstant(request), Retention: durationpb.New(d.config.Retention), Labels: map[string]string{runLabel: d.id},
	})
	if err != nil {
		if err := ignoreCode(err, codes.OutOfRange); err != nil {
			return err
		}
		return other.deleteVolume(ctx) // An attempt may have succeeded before the instant expired.
	}
	other.knownSince = d.recorder.readClock()
	if err := other.startSession(ctx, other.selectLocalNode(), false); err != nil {
		return err
	}
	if d.random.IntN(8) == 0 {
		d.volumeState, other.volumeState = other.volumeState, d.volumeState
	}
	return other.finishVolume(ctx, false)
}

func (d *volumeDriver) createSnapshot(ctx context.Context) error {
	d.snapshotCount++
	request := Request{
		Kind: KindSnapshot, Snapshot: fmt.Sprintf("run-%s-%d", d.id, d.snapshotCount), Instant: selectElement(d.random, []Time{0, d.selectInstant()}),
	}
	_, err := callUntilSuccess(client.WithRequestID(ctx), d, request, d.cluster.Client.CreateSnapshot,
		&varvev1.CreateSnapshotRequest{Volume: d.name, Name: request.Snapshot, At: convertInstant(request)})
	if err != nil {
		if err := ignoreCode(err, codes.OutOfRange); err != nil {
			return err
		}
		return d.deleteSnapshot(ctx, request.Snapshot) // An attempt may have succeeded before the instant expired.
	}
	if d.snapshots = append(d.snapshots, request.Snapshot); len(d.snapshots) > maxSnapshotCount {
		return d.deleteOldestSnapshot(ctx)
	}
	return nil
}

func (d *volumeDriver) deleteOldestSnapshot(ctx context.Context) error {
	name := d.snapshots[0]
	d.snapshots = d.snapshots[1:]
	return d.deleteSnapshot(ctx, name)
}

func (d *volumeDriver) deleteSnapshot(ctx context.Context, name string) error {
	return d.repeatStep(ctx, KindDeleteSnapshot, func(ctx context.Context) error {
		_, err := callOnce(ctx, d, Request{Kind: KindDeleteSnapshot, Snapshot: name}, d.cluster.Client.DeleteSnapshot,
			&varvev1.DeleteSnapshotRequest{Volume: d.name, Name: name})
		return ignoreCode(err, codes.NotFound)
	})
}

// recordPastRead makes one attempt to read a past state. The checker judges a failure.
func (d *volumeDriver) recordPastRead(ctx context.Context, request Request, read func(context.Context) ([]Run, error)) {
	ctx, cancel := context.WithTimeout(ctx, d.config.AttemptTimeout)
	defer cancel()
	recordResponse := d.recordCall(request)
	recordResponse(newResponse(read(ctx)))
}

func (d *volumeDriver) readView(ctx context.Context) error {
	request := d.newPastRequest(KindView)
	request.Node = d.selectLocalNode()
	d.recordPastRead(ctx, request, func(ctx context.Context) ([]Run, error) {
		view, err := d.cluster.Client.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: d.name, Node: request.Node, At: convertInstant(request)})
		if err != nil {
			return nil, err
		}
		connection, err := d.config.DialExport(ctx, view.NbdUri)
		if err != nil {
			return nil, err
		}
		content, err := readExport(ctx, connection)
		return content, errors.Join(err, connection.Close())
	})
	_, err := callUntilSuccess(ctx, d, Request{Kind: KindDetachView}, d.cluster.Client.DetachVolume, &varvev1.DetachVolumeRequest{Name: d.name, Views: true})
	return err
}

func (d *volumeDriver) lookUpBlock(ctx context.Context) error {
	request := d.newPastRequest(KindLookup)
	request.Node = d.selectLocalNode()
	request.Sector, request.SectorCount = sectorsPerBlock*d.random.IntN(growthSectorCount/sectorsPerBlock), sectorsPerBlock
	d.recordPastRead(ctx, request, func(ctx context.Context) ([]Run, error) {
		mapping, err := d.cluster.Client.MapOffset(ctx,
			&varvev1.MapOffsetRequest{Name: d.name, Offset: uint64(request.Sector) * sectorSize, At: convertInstant(request)})
		if err != nil {
			return nil, err
		}
		if strings.Trim(mapping.Hash, "0") == "" {
			return []Run{{zeroToken, sectorsPerBlock}}, nil
		}
		found, err := d.cluster.Client.GetBlock(ctx, &varvev1.GetBlockRequest{Hash: mapping.Hash, Node: request.Node})
		if err == nil && len(found.Content) != block.Size {
			return []Run{{corruptToken, sectorsPerBlock}}, nil
		}
		return decodeContent(found.GetContent(), request.Sector), err
	})
	return nil
}
