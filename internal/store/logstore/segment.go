package logstore

import (
	"context"
	"math"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
)

// Run is a gap-free range of stored records.
type Run struct {
	First, End id.Sequence
	// RequestEnd follows the last record in the run that ends a request. It is zero if none does.
	RequestEnd id.Sequence
}

// Integrity says whether a store still has all that it acknowledged for a segment.
type Integrity uint8

const (
	// IntegrityLost means that the disk was replaced or has corrupt entries.
	IntegrityLost Integrity = iota
	// IntegrityUnknown means that the process restarted, possibly on an older copy of its disk.
	IntegrityUnknown
	// IntegrityComplete means that the store never acknowledged an unpublished record that it lacks.
	IntegrityComplete
)

// SealState is the content of a sealed segment.
type SealState struct {
	Runs      []Run
	Integrity Integrity
	// Acknowledged is a lower bound on the last sequence that reached a quorum.
	Acknowledged id.Sequence
}

// SegmentInfo summarizes a stored segment.
type SegmentInfo struct {
	ID     id.Segment
	Volume id.Volume
	// Oldest is the lowest stored sequence, or zero if there is none.
	Oldest id.Sequence
	// IsUsed is true once the segment has accepted a batch.
	IsUsed bool
}

// OpenSegment makes a new segment writable. It syncs an empty entry, so that a
// store with a failing or stalled disk does not become a member.
func (s *Store) OpenSegment(ctx context.Context, volume id.Volume, segmentID id.Segment) error {
	result := make(chan error, 1)
	s.mutex.Lock()
	err := s.checkAdmissionLocked(s.config.MaxLiveBytes)
	if err == nil && s.segments[segmentID] != nil {
		err = ErrSealed
	}
	if err == nil {
		target := s.ensureSegmentLocked(volume, segmentID)
		target.isWritable = true
		s.enqueueBatchLocked(s.reserveGroupLocked, target, Batch{}, func(err error) { result <- err })
		s.wakeCommitterLocked()
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if err = waitForResults(ctx, result, 1); err != nil {
		s.DropSegment(SegmentInfo{ID: segmentID})
	}
	return err
}

// Append queues a copy of batch and does not block. If err is nil, done runs once,
// after the sync, and must not block. acknowledged is the last sequence that the
// writer knows to be durable. Batches may arrive in any order, and again.
// If mustStartCommit is true, a call of StartCommit must follow.
func (s *Store) Append(segmentID id.Segment, batch Batch, acknowledged id.Sequence, done func(error)) (mustStartCommit bool, err error) {
	if err := batch.validateSize(); err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.segments[segmentID]
	if target == nil || !target.isWritable {
		return false, ErrSealed
	}
	if err := s.checkAdmissionLocked(s.config.MaxLiveBytes); err != nil {
		return false, err
	}
	if s.isOnLastFileLocked() {
		return false, ErrFull
	}
	target.isUsed = true
	target.acknowledged = max(target.acknowledged, acknowledged)
	isScheduled := len(s.queue) > 0
	reserveGroup := s.reserveGroupLocked
	if len(batch.Body) <= MaxSmallBodySize && !batch.IsBulk {
		reserveGroup = s.reserveSmallGroupLocked
	}
	s.enqueueBatchLocked(reserveGroup, target, batch, done)
	if s.canStartAsyncCommitLocked() {
		return !isScheduled, nil
	}
	s.wakeCommitterLocked()
	return false, nil
}

// IsWritable reports whether a segment is open and not sealed.
func (s *Store) IsWritable(segmentID id.Segment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.segments[segmentID]
	return target != nil && target.isWritable && !s.isClosed
}

// Seal refuses further appends to a segment and returns what the store holds of
// it. memberBoot is this node's boot ID in the segment's member list.
func (s *Store) Seal(ctx context.Context, segmentID id.Segment, memberBoot id.Boot) (SealState, error) {
	result := make(chan error, 1)
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return SealState{}, ErrClosed
	}
	if target := s.segments[segmentID]; target != nil && !defect.IsEnabled(defect.SkipSeal) {
		target.isWritable = false
	}
	// An append that failed was not acknowledged, so its error does not affect the seal.
	s.enqueueBarrierLocked(func(error) { result <- nil })
	s.mutex.Unlock()
	if err := waitForResults(ctx, result, 1); err != nil {
		return SealState{}, err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := SealState{Integrity: s.history.getIntegrity(memberBoot)}
	if target := s.segments[segmentID]; target != nil {
		state.Runs, state.Acknowledged = target.listRuns(), target.acknowledged
		if target.isDamaged {
			state.Integrity = IntegrityLost
		}
	}
	return state, nil
}

// CopyBatches durably stores batches for a recovery, also in a sealed or unknown
// segment. It may exceed MaxLiveBytes by a quarter, because a recovery is what
// allows a full log to be destaged.
func (s *Store) CopyBatches(ctx context.Context, volume id.Volume, segmentID id.Segment, batches []Batch) error {
	for _, batch := range batches {
		if err := batch.validateSize(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	target := s.ensureSegmentLocked(volume, segmentID)
	target.isUsed = true
	s.mutex.Unlock()
	return s.commitBatches(ctx, target, batches, s.config.MaxLiveBytes+s.config.MaxLiveBytes/4)
}

// Trim discards the batches of a segment that have no record after through.
func (s *Store) Trim(segmentID id.Segment, through id.Sequence) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target := s.segments[segmentID]; target != nil {
		s.trimSegmentLocked(target, through)
	}
}

// DropSegment discards a segment, unless it has become used since info was taken.
func (s *Store) DropSegment(info SegmentInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target := s.segments[info.ID]; target != nil && (info.IsUsed || !target.isUsed) {
		s.trimSegmentLocked(target, math.MaxUint64)
		delete(s.segments, info.ID)
		if target.isDamaged {
			notify.Send(s.wakeAllocator)
		}
	}
}

// ListSegments returns all stored segments, in no particular order.
func (s *Store) ListSegments() []SegmentInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	infos := make([]SegmentInfo, 0, len(s.segments))
	for _, stored := range s.segments {
		info := SegmentInfo{ID: stored.id, Volume: stored.volume, IsUsed: stored.isUsed}
		if len(stored.locations) > 0 {
			info.Oldest = stored.locations[0].first
		}
		infos = append(infos, info)
	}
	return infos
}
