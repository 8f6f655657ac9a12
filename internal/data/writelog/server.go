package writelog

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	defaultSweepInterval = 10 * time.Second
	readChunkSize        = 2 << 20
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Endpoint *transport.Endpoint
	// Store must have SummarizeBatch as its Summarize.
	Store *logstore.Store
	// Boot must equal the boot ID that Store was opened with.
	Boot    id.Boot
	Catalog *catalog.Catalog
	// Client is that of the same node.
	Client *Client
	// SweepInterval is the time between searches for abandoned segments. The default is 10 s.
	SweepInterval time.Duration
	// Scheduler, if set, is told of each append.
	Scheduler *scheduling.Scheduler
	Logger    *slog.Logger
}

// Server makes a node available as a segment member.
type Server struct {
	config ServerConfig
	store  *logstore.Store
	pauses *pauseRecorder
	// startCommitFunc is store.StartCommit, bound once so that an append does not allocate it.
	startCommitFunc func()
	// sweptRestoreTime is the catalog.Restore.Time that FollowRestore has last completed.
	sweptRestoreTime atomic.Int64
}

// NewServer registers the handlers on config.Endpoint. They work without the catalog.
func NewServer(config ServerConfig) *Server {
	config.SweepInterval = cmp.Or(config.SweepInterval, defaultSweepInterval)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Server{config: config, store: config.Store, pauses: newPauseRecorder(config.Client), startCommitFunc: config.Store.StartCommit}
	config.Endpoint.HandleInline(appendMethod, func(_ id.Node, message []byte, responder transport.Responder) {
		s.storeBatch(message, responder, false)
	})
	config.Endpoint.HandleInline(timedAppendMethods[smallBatch], s.handleTimedAppend)
	s.registerPositionHandler(confirmMethod, s.handleConfirm)
	s.registerPositionHandler(trimMethod, s.handleTrim)
	s.registerPositionHandler(dropMethod, s.handleDrop)
	transport.HandleTyped(config.Endpoint, openMethod, s.handleOpen)
	transport.HandleTyped(config.Endpoint, sealMethod, s.handleSeal)
	transport.HandleTyped(config.Endpoint, readMethod, s.handleRead)
	transport.HandleTyped(config.Endpoint, summariesMethod, s.handleReadSummaries)
	transport.HandleTyped(config.Endpoint, copyMethod, s.handleCopy)
	return s
}

func (s *Server) handleTimedAppend(_ id.Node, message []byte, responder transport.Responder) {
	times, err := decodeAppendTimes(message)
	if err == nil {
		err = s.pauses.checkAppend(times)
	}
	if err != nil {
		responder.Fail(err)
		return
	}
	s.storeBatch(message[appendTimesSize:], responder, true)
}

func (s *Server) storeBatch(message []byte, responder transport.Responder, isTimed bool) {
	durable, batch, err := decodeAppendRequest(message)
	batch.IsBulk = responder.GetClass() == scheduling.ClassBulk
	scheduling.NoteRequest(!batch.IsBulk && batch.First == durable.sequence+1 && len(message) <= poller.MaxSerialLength)
	if err != nil {
		responder.Fail(err)
		return
	}
	s.config.Scheduler.NoteRequests(int(batch.Count))
	mustStartCommit, err := s.store.Append(durable.segment, batch, durable.sequence, func(err error) {
		if err != nil {
			responder.Fail(err)
			return
		}
		reply := appendReply{isShortOfSpace: s.store.NeedsDestage()}
		if isTimed {
			reply.time, reply.turnoverTime = s.config.Client.clock.ReadInterval(), s.store.GetTurnoverTime()
		}
		responder.Reply(reply.encode())
	})
	switch {
	case err != nil:
		responder.Fail(err)
	case mustStartCommit && len(batch.Body) > logstore.MaxSmallBodySize: // Its connection is outside the event loop.
		s.store.StartBulkCommit()
	case mustStartCommit:
		poller.StartTask(s.startCommitFunc) // The appends that have arrived together share the commit.
	}
}

func (s *Server) registerPositionHandler(method transport.Method, handle func(position) error) {
	s.config.Endpoint.HandleInline(method, func(_ id.Node, message []byte, responder transport.Responder) {
		request, err := decodePosition(message)
		if err == nil {
			err = handle(request)
		}
		if err != nil {
			responder.Fail(err)
			return
		}
		responder.Reply()
	})
}

func (s *Server) handleConfirm(request position) error {
	scheduling.NoteRequest(true) // A Writer has one round in flight.
	if !s.store.IsWritable(request.segment) {
		return logstore.ErrSealed
	}
	return nil
}

func (s *Server) handleTrim(published position) error {
	s.store.Trim(published.segment, published.sequence)
	return nil
}

func (s *Server) handleDrop(request position) error {
	s.store.DropSegment(logstore.SegmentInfo{ID: request.segment, IsUsed: true})
	return nil
}

func (s *Server) handleOpen(ctx context.Context, _ id.Node, request openRequest) (id.Boot, error) {
	return s.config.Boot, s.store.OpenSegment(ctx, request.Volume, request.Segment)
}

func (s *Server) handleSeal(ctx context.Context, _ id.Node, request sealRequest) (logstore.SealState, error) {
	if err := s.store.CheckLoaded(); err != nil && request.IsSalvage {
		return logstore.SealState{}, err
	}
	state, err := s.store.Seal(ctx, request.Segment, request.Boot)
	if err != nil || state.Integrity != logstore.IntegrityComplete || len(state.Runs) == 0 {
		return state, err
	}
	return state, s.pauses.confirmAndStorePauses(ctx)
}

func (s *Server) handleRead(_ context.Context, _ id.Node, request readRequest) ([]logstore.Batch, error) {
	loadErr := s.store.CheckLoaded() // The load may end after the miss.
	var selectPart logstore.PartSelector
	if request.AcceptsParts {
		selectPart = request.selectRecords
	}
	batches, err := s.store.ReadParts(request.Segment, request.From, request.End, readChunkSize, selectPart)
	if len(batches) == 0 && request.IsSalvage {
		return nil, cmp.Or(loadErr, err)
	}
	return batches, err
}

func (s *Server) handleCopy(ctx context.Context, _ id.Node, request copyRequest) (id.Boot, error) {
	return s.config.Boot, s.store.CopyBatches(ctx, request.Volume, request.Segment, request.Batches)
}
