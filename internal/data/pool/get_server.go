package pool

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// These bound the blocks that a store reads at once. A get counts as at least minReadWeight of them.
	maxForegroundReadBlocks, maxBackgroundReadBlocks = 32 * MaxHashesPerGet, 2 * MaxHashesPerGet
	minReadWeight                                    = 16
	maxPendingReads                                  = 4096
	// incompleteSearchMarker follows the copies in the reply to a search if ServerConfig.HasUnreadableDisk is true.
	incompleteSearchMarker = 1
	// failedReadMarker and the text of an error follow instead if the store has read only some copies. Such a reply proves no absence.
	failedReadMarker = 2
)

var errReadRefused = errors.New("read queue is full")

// readLimiter bounds the gets that are in progress at a store.
type readLimiter struct {
	store        Store
	blocks       *semaphore.Weighted
	pendingCount atomic.Int32
}

func newReadLimiter(store Store, maxBlockCount int64) *readLimiter {
	return &readLimiter{store: store, blocks: semaphore.NewWeighted(maxBlockCount)}
}

// startRead is Store.StartGetMany within the limits. Only with mayBlock does it use the disk on the calling goroutine.
func (l *readLimiter) startRead(hashes []block.Hash, mayBlock bool, done func([]block.Encoded, error)) {
	isAccepted := l.acceptRead(done)
	if !isAccepted {
		return
	}
	weight := computeReadWeight(hashes)
	finish := func(copies []block.Encoded, err error) {
		l.pendingCount.Add(-1)
		done(copies, err)
		l.blocks.Release(weight)
	}
	isAdmitted := mayBlock && len(hashes) <= blockstore.MaxInlineBlockCount && l.blocks.TryAcquire(weight)
	if isAdmitted {
		l.store.StartGetMany(hashes, finish)
		return
	}
	go func() {
		_ = l.blocks.Acquire(context.Background(), weight) // The only error is the end of the context.
		l.store.StartGetMany(hashes, finish)
	}()
}

// acceptRead either counts a get in pendingCount, or passes errReadRefused to done.
func (l *readLimiter) acceptRead(done func([]block.Encoded, error)) (isAccepted bool) {
	if l.pendingCount.Add(1) > maxPendingReads {
		l.pendingCount.Add(-1)
		done(nil, errReadRefused)
		return false
	}
	return true
}

func computeReadWeight(hashes []block.Hash) int64 { return int64(max(len(hashes), minReadWeight)) }

func (s *Server) selectReader(kind getKind) readStarter {
	switch kind {
	case pacedGet:
		return s.pacedReads
	case backgroundGet:
		return s.backgroundReads
	default:
		return s.foregroundReads
	}
}

func (s *Server) registerGetMethods() {
	s.foregroundReads = newReadLimiter(s.config.Store, maxForegroundReadBlocks)
	s.backgroundReads = newReadLimiter(s.config.Store, maxBackgroundReadBlocks)
	s.pacedReads = newPacedReader(s.backgroundReads, s.config.Scheduler)
	s.config.Endpoint.HandleInline(getMethod, func(_ id.Node, body []byte, responder transport.Responder) {
		scheduling.NoteRequest(len(body) == block.HashSize && s.foregroundReads.pendingCount.Load() == 0)
		s.config.Scheduler.NoteRequests(1)
		handleGet(s.foregroundReads, body, true, responder)
	})
	s.config.Endpoint.HandleInline(backgroundGetMethod, func(_ id.Node, body []byte, responder transport.Responder) {
		kind := selectGetKind(0, GetOptions{IsBackground: true, IsPaced: responder.GetClass().IsDeferrable()})
		handleGet(s.selectReader(kind), body, false, responder)
	})
	s.config.Endpoint.Handle(verifyMethod, s.handleVerify)
	transport.HandleTyped(s.config.Endpoint, searchMethod, s.handleSearch)
}

func handleGet(reads readStarter, body hashList, mayBlock bool, responder transport.Responder) {
	hashes, err := body.decodeHashes()
	if err != nil {
		responder.Fail(err)
		return
	}
	reads.startRead(hashes, mayBlock, func(copies []block.Encoded, err error) {
		if err != nil {
			responder.Fail(err)
			return
		}
		responder.Reply(encodeCopies(copies)...)
	})
}

// encodeCopies returns the parts of the reply to a get. They alias copies.
func encodeCopies(copies []block.Encoded) [][]byte {
	parts, lengths := make([][]byte, 0, 2*len(copies)), make([]byte, 0, lengthSize*len(copies))
	for _, encoded := range copies {
		lengths = binary.LittleEndian.AppendUint32(lengths, uint32(len(encoded)))
		parts = append(parts, lengths[len(lengths)-lengthSize:], encoded)
	}
	return parts
}

// decodeCopies returns encodings that alias reply.
func decodeCopies(reply []byte, count int) (copies []block.Encoded, err error) {
	copies = make([]block.Encoded, count)
	for index := range copies {
		if copies[index], reply, err = cutEncoded(reply); err != nil {
			return nil, err
		}
	}
	return copies, nil
}

func (l hashList) decodeHashes() ([]block.Hash, error) {
	if err := l.validateLength(); err != nil {
		return nil, err
	}
	hashes := make([]block.Hash, len(l)/block.HashSize)
	for index := range hashes {
		hashes[index] = block.Hash(l[index*block.HashSize:])
	}
	return hashes, nil
}

func (s *Server) handleSearch(ctx context.Context, from id.Node, request searchRequest) (reply []byte, err error) {
	hashes, err := request.Hashes.decodeHashes()
	if err != nil {
		return nil, err
	}
	hadUnreadableDisk := s.HasUnreadableDisk() // A disk can return or fail during the read.
	err = s.RunUnderTable(ctx, from, request.Version, func(*placement.Table) error {
		result := make(chan error, 1)
		s.config.Store.StartGetMany(hashes, func(copies []block.Encoded, err error) {
			reply = slices.Concat(encodeCopies(copies)...)
			result <- err
		})
		return <-result
	})
	if err != nil && len(reply) > 0 && request.AcceptsFailedRead {
		return append(append(reply, failedReadMarker), err.Error()...), nil
	}
	if hadUnreadableDisk || s.HasUnreadableDisk() {
		reply = append(reply, incompleteSearchMarker)
	}
	return reply, err
}

// HasUnreadableDisk reports whether this node may have copies that it does not find, so that their state is unknown.
func (s *Server) HasUnreadableDisk() bool {
	return s.config.HasUnreadableDisk != nil && s.config.HasUnreadableDisk()
}

// handleVerify makes the store discard a copy that a reader found corrupt, which starts its repair.
func (s *Server) handleVerify(_ context.Context, _ id.Node, body []byte) ([]byte, error) {
	if len(body) != block.HashSize {
		return nil, fmt.Errorf("%w: %d bytes are not a hash", errMalformed, len(body))
	}
	return nil, s.config.Store.Verify(block.Hash(body))
}
