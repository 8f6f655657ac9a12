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
	// IsDamaged is true from the discard of a corrupt batch until a trim covers it.
	IsDamaged bool
}

// OpenSegment makes a new segment writable. It syncs an empty entry, so that a
// store with a failing or stalled disk does not become a member.
func (s *Store) OpenSegment(ctx context.Context, volume id.Volume, segmentID id.Segment) error {
	if err := s.table.recordBoot(ctx); err != nil {
		return err
	}
	result, small := make(chan error, 1), s.committer.small
	s.mutex.Lock()
	err := s.committer.checkAdmissionLocked(small, s.config.MaxLiveBytes)
	if err == nil && s.index.segments[segmentID] != nil {
		err = ErrSealed
	}
	if err == nil {
		target := s.index.ensureSegmentLocked(volume, segmentID)
		target.isWritable = true
		small.enqueueBatchLocked(target, Batch{}, func(err error) { result <- err })
		small.wakeLocked()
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
// If mustStartCommit is true, a call of StartCommit or StartBulkCommit must follow.
func (s *Store) Append(segmentID id.Segment, batch Batch, acknowledged id.Sequence, done func(error)) (mustStartCommit bool, err error) {
	if err := batch.validateSize(); err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.index.segments[segmentID]
	if target == nil || !target.isWritable {
		return false, ErrSealed
	}
	if mustStartCommit, err = s.committer.appendLocked(target, batch, done); err == nil {
		target.isUsed, target.acknowledged = true, max(target.acknowledged, acknowledged)
	}
	return mustStartCommit, err
}

// StartCommit submits the queued appends. It blocks as fileio.StartSyncedWrite does.
func (s *Store) StartCommit() { s.committer.small.startCommit() }

// StartBulkCommit is StartCommit for a goroutine on which no commit waits, and which may therefore compute the checksums of bulk records.
func (s *Store) StartBulkCommit() { s.committer.bulk.startCommit() }

// IsWritable reports whether a segment is open and not sealed.
func (s *Store) IsWritable(segmentID id.Segment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.index.segments[segmentID]
	return target != nil && target.isWritable && !s.isClosed
}

// Seal refuses further appends to a segment and returns what the store holds of
// it. memberBoot is this node's boot ID in the segment's member list.
func (s *Store) Seal(ctx context.Context, segmentID id.Segment, memberBoot id.Boot) (SealState, error) {
	result := make(chan error, 1)
	s.mutex.Lock()
	if err := s.checkUsableLocked(); err != nil {
		s.mutex.Unlock()
		return SealState{}, err
	}
	target := s.index.segments[segmentID]
	if target != nil && !defect.IsEnabled(defect.SkipSeal) {
		target.isWritable = false
	}
	if target == nil || target.pendingCount == 0 {
		result <- nil
	} else { // An append that failed was not acknowledged, so its error does not affect the seal.
		target.idleWaiters = append(target.idleWaiters, func(error) { result <- nil })
		s.committer.wakeLanesLocked()
	}
	s.mutex.Unlock()
	if err := waitForResults(ctx, result, 1); err != nil {
		return SealState{}, err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := SealState{Integrity: s.table.getIntegrityLocked(memberBoot)}
	if target := s.index.segments[segmentID]; target != nil {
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
	if err := s.table.recordBoot(ctx); err != nil {
		return err
	}
	s.mutex.Lock()
	target := s.index.ensureSegmentLocked(volume, segmentID)
	target.isUsed = true
	s.mutex.Unlock()
	return s.committer.commitBatches(ctx, target, batches, s.config.MaxLiveBytes+s.config.MaxLiveBytes/4)
}

// Trim discards the batches of a segment that have no record after through.
func (s *Store) Trim(segmentID id.Segment, through id.Sequence) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target := s.index.segments[segmentID]; target != nil {
		s.index.trimSegmentLocked(target, through)
	}
}

// DropSegment discards a segment, unless it has become used since info was taken.
func (s *Store) DropSegment(info SegmentInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target := s.index.segments[info.ID]; target != nil && (info.IsUsed || !target.isUsed) {
		s.index.trimSegmentLocked(target, math.MaxUint64)
		delete(s.index.segments, info.ID)
		if target.isDamaged {
			notify.Send(s.wakeAllocator)
		}
	}
}

// ListSegments returns all stored segments, in no particular order.
func (s *Store) ListSegments() []SegmentInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	infos := make([]SegmentInfo, 0, len(s.index.segments))
	for _, stored := range s.index.segments {
		info := SegmentInfo{ID: stored.id, Volume: stored.volume, IsUsed: stored.isUsed, IsDamaged: stored.isDamaged}
		if len(stored.locations) > 0 {
			info.Oldest = stored.locations[0].first
		}
		infos = append(infos, info)
	}
	return infos
}
