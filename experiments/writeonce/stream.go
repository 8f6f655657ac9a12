package main

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	copyCount = 3
	// maxRoundCount limits the rounds in flight. More of them cost CPU and padding. See journal/write-once.md.
	maxRoundCount     = 1
	readySegmentCount = 2
	maxRoundBytes     = 248 << 10
	// avoidanceDuration is how long new segments avoid a member that has failed.
	avoidanceDuration = 30 * time.Second
)

// round is the chunks that share one message, one synced write and one reply on each member.
type round struct {
	chunks        []*chunk
	segment       segmentID
	offset        int
	startTime     time.Time
	syncedMembers atomic.Uint32 // a bit mask
}

// stream appends the chunks of all volumes of a node to segments. All three members must sync a round, because nothing
// else ever copies it. If one fails or is late, the round is repeated in a segment with other members.
type stream struct {
	node         *node
	method       transport.Method
	needsSegment chan struct{}

	mutex    sync.Mutex
	queue    []*chunk
	inFlight map[*round]struct{}
	// segments[0] has room from offset. The others are created in advance.
	segments []segmentID
	offset   int
}

func newStream(n *node, method transport.Method) *stream {
	return &stream{node: n, method: method, needsSegment: make(chan struct{}, 1), inFlight: map[*round]struct{}{}}
}

// enqueueChunks calls done once all chunks are durable. sendRounds must follow.
func (s *stream) enqueueChunks(chunks chunkList, done func()) {
	var durableCount atomic.Int32
	for _, next := range chunks {
		next.done = func() {
			count := durableCount.Add(1)
			if int(count) == len(chunks) {
				done()
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, chunks...)
}

func (s *stream) sendRounds() {
	for {
		next, message := s.formRound()
		if next == nil {
			return
		}
		members := next.segment.listMembers()
		// The local copy is last, because its submission delays the caller.
		first := slices.Index(members, s.node.self) + 1
		for position := range members {
			member := members[(first+position)%len(members)]
			done := func(_ []byte, err error) { s.handleReply(next, member, err) }
			if err := s.node.endpoint.Send(member.getName(), s.method, done, message.Bytes); err != nil {
				done(nil, err)
			}
		}
		message.Release()
	}
}

// formRound returns nil unless a round can start. The message is a copy, because a repeated round releases the chunks.
func (s *stream) formRound() (*round, *bufferpool.Buffer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 || len(s.segments) == 0 || len(s.inFlight) == maxRoundCount {
		return nil, nil
	}
	next := &round{segment: s.segments[0], offset: s.offset, startTime: time.Now()}
	parts, size := [][]byte{byteOrder.AppendUint32(byteOrder.AppendUint32(nil, uint32(next.segment)), uint32(next.offset))}, 0
	for _, queued := range s.queue {
		if size+len(queued.buffer.Bytes) > maxRoundBytes {
			break
		}
		next.chunks, parts, size = append(next.chunks, queued), append(parts, queued.buffer.Bytes), size+len(queued.buffer.Bytes)
	}
	s.queue, s.inFlight[next] = s.queue[len(next.chunks):], struct{}{}
	s.offset += roundUp(size, fileio.Alignment)
	isLast := s.offset+maxRoundBytes > s.node.segmentSize
	s.node.written.addRound(next, isLast)
	if isLast {
		s.segments, s.offset = s.segments[1:], 0
		notify.Send(s.needsSegment)
	}
	return next, bufferpool.Join(parts)
}

func (s *stream) handleReply(sent *round, member nodeIndex, err error) {
	if err != nil {
		s.node.avoidMember(member, err)
		s.repeatRound(sent)
		return
	}
	mask := sent.syncedMembers.Add(1 << member)
	if bits.OnesCount32(mask) < copyCount {
		return
	}
	s.mutex.Lock()
	_, isCurrent := s.inFlight[sent]
	delete(s.inFlight, sent)
	s.mutex.Unlock()
	if !isCurrent {
		return
	}
	offset := sent.offset
	for _, durable := range sent.chunks {
		for index := range durable.locations {
			durable.locations[index].Pack = uint32(sent.segment)
			durable.locations[index].Offset += uint32(offset)
		}
		offset += len(durable.buffer.Bytes)
		durable.buffer.Release()
		durable.done()
	}
	s.sendRounds()
}

// repeatRound queues the chunks of failed again, and abandons the present segments.
func (s *stream) repeatRound(failed *round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isCurrent := s.inFlight[failed]; isCurrent {
		delete(s.inFlight, failed)
		s.queue, s.segments, s.offset = slices.Concat(failed.chunks, s.queue), nil, 0
		notify.Send(s.needsSegment)
	}
}

func (s *stream) repeatLateRounds() {
	s.mutex.Lock()
	rounds := slices.Collect(maps.Keys(s.inFlight))
	s.mutex.Unlock()
	for _, sent := range rounds {
		for _, member := range sent.segment.listMembers() {
			if time.Since(sent.startTime) > s.node.memberTimeout && sent.syncedMembers.Load()&(1<<member) == 0 {
				s.handleReply(sent, member, context.DeadlineExceeded)
			}
		}
	}
}

// maintainSegments keeps segments ready until ctx ends.
func (s *stream) maintainSegments(ctx context.Context) {
	for ctx.Err() == nil {
		s.repeatLateRounds()
		s.mutex.Lock()
		readyCount := len(s.segments)
		s.mutex.Unlock()
		if readyCount < readySegmentCount {
			_ = retry.UntilSuccess(ctx, func() error { return s.addSegment(ctx) }) // It fails only when ctx ends.
			s.sendRounds()
			continue
		}
		waitCtx, cancel := context.WithTimeout(ctx, s.node.memberTimeout/2)
		_ = notify.Wait(waitCtx, s.needsSegment) // Either outcome starts another pass.
		cancel()
	}
}

func (s *stream) addSegment(ctx context.Context) error {
	members := s.node.selectMembers()
	segment := newSegmentID(members, s.node.self, s.node.lastSerial.Add(1))
	for _, member := range members {
		if _, err := s.node.callNode(ctx, member.getName(), createMethod, byteOrder.AppendUint32(nil, uint32(segment))); err != nil {
			s.node.avoidMember(member, err)
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, segment)
	return nil
}

func roundUp(length, unit int) int { return (length + unit - 1) / unit * unit }
