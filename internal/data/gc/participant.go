package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// tableTimeout keeps a node that is cut off from the catalog from delaying a cycle.
const tableTimeout = 10 * time.Second

// spoolFloor is a quarter of the time, because every worker waits for the slowest holder.
const spoolFloor = scheduling.TaskBytesPerSecond / 4

// participant answers the coordinator's and the workers' requests on one node.
type participant struct {
	config   *Config
	metrics  *metrics
	markFlow *scheduling.Flow
	// lastSweep is nil until this process has completed a sweep.
	lastSweep atomic.Pointer[sweepOrigin]

	mutex     sync.Mutex
	current   *session
	isStopped bool
}

func newParticipant(config *Config, counters *metrics) *participant {
	p := &participant{config: config, metrics: counters, markFlow: config.Scheduler.NewFlow(scheduling.ClassMaintenance)}
	transport.HandleTyped(config.Endpoint, beginMethod, p.handleBegin)
	transport.HandleTyped(config.Endpoint, markMethod, p.handleMark)
	transport.HandleTyped(config.Endpoint, addMarksMethod, p.handleAddMarks)
	transport.HandleTyped(config.Endpoint, sweepMethod, p.handleSweep)
	transport.HandleTyped(config.Endpoint, renewMethod, p.handleRenew)
	transport.HandleTyped(config.Endpoint, endMethod, p.handleEnd)
	transport.HandleTyped(config.Endpoint, compactMethod, p.handleCompact)
	return p
}

// handleBegin replaces the session of an older cycle.
func (p *participant) handleBegin(ctx context.Context, coordinator id.Node, request beginRequest) (sessionID, error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	table, err := p.config.Tables.WaitForVersion(ctx, request.TableVersion)
	if err != nil {
		return 0, fmt.Errorf("wait for placement table version %d: %w", request.TableVersion, err)
	}
	if table.Version != request.TableVersion {
		return 0, pool.ErrStaleTable
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped {
		return 0, fmt.Errorf("%w: node %s is stopping", errInterrupted, p.config.Self)
	}
	if previous := p.current; previous != nil {
		if previous.generation >= request.Generation {
			return 0, fmt.Errorf("%w: generation %d has begun", errInterrupted, previous.generation)
		}
		previous.cancel(fmt.Errorf("%w: generation %d has begun", errInterrupted, request.Generation))
	}
	s := &session{id: sessionID(rand.Uint64() | 1), generation: request.Generation, sweepLimit: request.SweepLimit, table: table}
	s.sweepsOnce, s.isUrgent = request.SweepsOnce, request.IsUrgent
	s.marks = newSpool(p.config.FS, p.config.FS.PathJoin(p.config.SpoolDirectory, fmt.Sprintf("%016x", s.id)))
	s.marks.bufferCount = cmp.Or(p.config.spoolBufferCount, s.marks.bufferCount)
	if request.Range != nil {
		s.marks.hashRange, s.marks.mayNarrow = *request.Range, true
	}
	s.lifetime, s.cancel = context.WithCancelCause(context.Background())
	if !s.isUrgent {
		flow := p.config.Scheduler.NewFlow(scheduling.ClassMaintenance)
		flow.SetFloor(spoolFloor)
		s.marks.startTask = func() func() {
			task := flow.StartTask(s.lifetime)
			return func() { _ = task.Yield() } // The end of the session closes the spool.
		}
	}
	s.renewals = make(chan struct{}, 1)
	coordinatorLifetime, _ := bindToNode(s.lifetime, p.config, coordinator) // It ends with the session.
	go s.watchCoordinator(coordinatorLifetime)
	p.current = s
	context.AfterFunc(s.lifetime, func() { p.closeSession(s) })
	return s.id, nil
}

// stop closes the current session, and refuses later ones.
func (p *participant) stop() {
	p.mutex.Lock()
	p.isStopped = true
	p.mutex.Unlock()
	if s := p.getCurrentSession(); s != nil {
		p.closeSession(s)
	}
}

func (p *participant) getCurrentSession() *session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

func (p *participant) findSession(identifier sessionID) (*session, error) {
	s := p.getCurrentSession()
	if s == nil || (s.id != identifier && !defect.IsEnabled(defect.SweepAfterRestart)) {
		return nil, fmt.Errorf("%w: node %s has restarted or joined a newer cycle", errInterrupted, p.config.Self)
	}
	return s, nil
}

func (p *participant) handleAddMarks(_ context.Context, _ id.Node, request addMarksRequest) (struct{}, error) {
	s, err := p.findSession(request.Session)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.marks.addEncoded(request.Marks)
}

func (p *participant) handleRenew(_ context.Context, _ id.Node, identifier sessionID) (struct{}, error) {
	s, err := p.findSession(identifier)
	if err == nil {
		notify.Send(s.renewals)
	}
	return struct{}{}, err
}

func (p *participant) handleEnd(_ context.Context, _ id.Node, identifier sessionID) (struct{}, error) {
	s, err := p.findSession(identifier)
	if err == nil {
		p.closeSession(s)
	}
	return struct{}{}, err
}

// closeSession stops the session's work and deletes its marks. It is idempotent.
func (p *participant) closeSession(s *session) {
	p.mutex.Lock()
	if p.current == s {
		p.current = nil
	}
	p.mutex.Unlock()
	s.cancel(errInterrupted)
	if err := s.marks.close(); err != nil {
		p.config.Logger.Warn("GC marks remain on disk until the next start", "error", err)
	}
}

func (p *participant) handleCompact(ctx context.Context, _ id.Node, request compactRequest) (compactResponse, error) {
	compact := p.config.Store.ReclaimSpace
	if request.MustErase {
		compact = func(ctx context.Context) error { return p.eraseGarbage(ctx, request.Generation) }
	} else if request.IsFull {
		compact = p.config.Store.Compact
	}
	before := p.config.Store.GetUsage().GarbageBytes
	err := compact(ctx)
	lacksSpace := errors.Is(err, blockstore.ErrFull)
	if err != nil && !lacksSpace {
		return compactResponse{}, fmt.Errorf("compact packs: %w", err)
	}
	after := p.config.Store.GetUsage().GarbageBytes
	return compactResponse{FreedBytes: before - min(before, after), HasErased: request.MustErase && !lacksSpace, LacksSpace: lacksSpace}, nil
}
