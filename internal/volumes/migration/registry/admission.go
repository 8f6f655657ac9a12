package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// startMarkerCount divides the marker by move ID, so that concurrent starts rarely conflict.
	startMarkerCount = 32
	// reservationTimeout ends a reservation whose command has failed before it started its moves.
	reservationTimeout = time.Minute
	reservationsKey    = "all"
	// Each of abortBucketCount records keeps the maxAbortsPerBucket names that were aborted last.
	abortBucketCount   = 1024
	maxAbortsPerBucket = 32
)

// spaceReservation holds space from the check of a command until its moves exist. Field names are part of the stored format.
type spaceReservation struct {
	Peer string
	// LastName is the volume whose move the command starts last.
	LastName    string
	StoredBytes uint64
	CreatedAt   clock.Timestamp
}

func (r *Registry) openStartMarkers() *catalog.Collection[id.Move] {
	return catalog.NewCollection[id.Move](r.catalog, "move-start")
}

func (r *Registry) openReservations() *catalog.Collection[[]spaceReservation] {
	return catalog.NewCollection[[]spaceReservation](r.catalog, "move-reservation")
}

// AdmitMove is a step of the transaction that creates a move. It fails with ErrNotPaired unless peer is paired, and conflicts with RequireNoMoveStart.
func (r *Registry) AdmitMove(moveID id.Move, peer string) catalog.Option {
	return func(tx *catalog.Transaction) error {
		_, isPaired, err := r.peers.Read(tx, peer)
		if err == nil && !isPaired {
			return newNotPairedError(peer)
		}
		return errors.Join(err, r.openStartMarkers().Write(tx, fmt.Sprint(uint64(moveID)%startMarkerCount), moveID))
	}
}

// RequireNoMoveStart fails a transaction unless check passes, and repeats it if a move starts between check and the commit.
func (r *Registry) RequireNoMoveStart(check func() error) catalog.Option {
	return func(tx *catalog.Transaction) error {
		for index := range startMarkerCount {
			if _, _, err := r.openStartMarkers().Read(tx, fmt.Sprint(index)); err != nil {
				return err
			}
		}
		return check()
	}
}

// ReserveSpace reserves storedBytes for the moves from peer that end with the volume lastName, if check
// accepts the sum of the other reservations. It replaces the reservation of an earlier attempt.
func (r *Registry) ReserveSpace(ctx context.Context, peer, lastName string, storedBytes uint64, now clock.Timestamp, check func(reservedBytes uint64) error) error {
	_, err := r.openReservations().Update(ctx, reservationsKey, func(reservations *[]spaceReservation, _ bool) error {
		*reservations = slices.DeleteFunc(*reservations, func(other spaceReservation) bool {
			return other.Peer == peer && other.LastName == lastName || now.Sub(other.CreatedAt).Abs() > reservationTimeout
		})
		var reservedBytes uint64
		for _, other := range *reservations {
			reservedBytes += other.StoredBytes
		}
		*reservations = append(*reservations, spaceReservation{Peer: peer, LastName: lastName, StoredBytes: storedBytes, CreatedAt: now})
		return check(reservedBytes)
	})
	return err
}

// ReleaseSpace ends the reservation that ends with the volume name, if there is one.
func (r *Registry) ReleaseSpace(ctx context.Context, peer, name string) error {
	_, err := r.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		record, _, err := r.openReservations().Read(tx, reservationsKey)
		index := slices.IndexFunc(record.Value, func(other spaceReservation) bool { return other.Peer == peer && other.LastName == name })
		if err != nil || index < 0 {
			return err
		}
		return r.openReservations().Write(tx, reservationsKey, slices.Delete(record.Value, index, index+1))
	})
	return err
}

// abortRecord is the last abort command of a volume name. Field names are part of the stored format.
type abortRecord struct {
	NameHash uint64
	Time     clock.Timestamp
}

func (r *Registry) openAborts() *catalog.Collection[[]abortRecord] {
	return catalog.NewCollection[[]abortRecord](r.catalog, "move-abort")
}

func getAbortKey(name string) string { return fmt.Sprint(xxhash.Sum64String(name) % abortBucketCount) }

// RecordAbort changes the result of ReadAbortTime for the volume called name.
func (r *Registry) RecordAbort(ctx context.Context, name string, now clock.Timestamp) error {
	_, err := r.openAborts().Update(ctx, getAbortKey(name), func(records *[]abortRecord, _ bool) error {
		latest := abortRecord{NameHash: xxhash.Sum64String(name), Time: now}
		if index := slices.IndexFunc(*records, func(record abortRecord) bool { return record.NameHash == latest.NameHash }); index >= 0 {
			latest.Time = max(now, (*records)[index].Time+1)
			*records = slices.Delete(*records, index, index+1)
		}
		*records = append((*records)[max(0, len(*records)+1-maxAbortsPerBucket):], latest)
		return nil
	})
	return err
}

// ReadAbortTime is a transaction step that sets abortTime to the time of the last RecordAbort of name, or to zero.
func (r *Registry) ReadAbortTime(name string, abortTime *clock.Timestamp) catalog.Option {
	return func(tx *catalog.Transaction) error {
		bucket, _, err := r.openAborts().Read(tx, getAbortKey(name))
		*abortTime = 0
		for _, record := range bucket.Value {
			if record.NameHash == xxhash.Sum64String(name) {
				*abortTime = record.Time
			}
		}
		return err
	}
}
