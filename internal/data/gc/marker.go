package gc

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// The marks of a batch are sorted and sent together. Its size grows with the cluster, so that a message keeps about
	// 5,000 marks and a node's messages depend only on its own share. One holder's part fits in a message.
	minBatchCount, batchCountPerNode = 1 << 18, 1 << 10
	maxParallelSends                 = 16
)

// marker walks one shard and sends each mark to the holders of its partition.
type marker struct {
	*participant
	ctx        context.Context
	getOptions pool.GetOptions
	table      *placement.Table
	sessions   map[id.Node]sessionID

	// isPaced is false if the pool is about to fill, which can also begin during the mark.
	isPaced    bool
	task       *scheduling.Task
	isLive     bool
	batch      []mark
	batchCount int
	sorter     markSorter
	// encoders is indexed by placement.NodeIndex. Their memory is reused.
	encoders []markEncoder

	failedHoldersMutex sync.Mutex
	failedHolders      map[id.Node]string
}

func (p *participant) handleMark(ctx context.Context, _ id.Node, request markRequest) (markResponse, error) {
	s, err := p.findSession(request.Sessions[p.config.Self])
	if err != nil {
		return markResponse{}, err
	}
	result, err := s.shardJobs.runJob(ctx, s, request.Shard, func(ctx context.Context) (markResult, error) { return p.markRoots(ctx, s, request) })
	response := markResponse{FailedHolders: map[id.Node]string{}}
	maps.Copy(response.FailedHolders, result.failedHolders)
	for holder, session := range request.Sessions {
		if err == nil && result.sessions[holder] != session && response.FailedHolders[holder] == "" {
			response.FailedHolders[holder] = "an earlier coordinator has excluded it"
		}
	}
	return response, err
}

// markResult has the sessions that acknowledged all marks of a shard, and the errors of the other holders that were to get them.
type markResult struct {
	sessions      map[id.Node]sessionID
	failedHolders map[id.Node]string
}

func (p *participant) markRoots(ctx context.Context, s *session, request markRequest) (_ markResult, err error) {
	// A newer cycle that this node has missed may have collected the roots.
	options := pool.GetOptions{IsBackground: !s.isUrgent, AbsenceCheck: func(ctx context.Context) bool {
		state, err := p.config.Catalog.GetGCState(ctx)
		return err == nil && state.Floor > s.generation
	}}
	m := &marker{participant: p, ctx: ctx, getOptions: options, table: s.table, sessions: maps.Clone(request.Sessions), failedHolders: map[id.Node]string{}}
	m.isPaced = !s.isUrgent && !p.config.Store.GetSpace().NearlyFull
	m.batchCount = max(minBatchCount, len(s.table.GetNodes())*batchCountPerNode)
	m.task = p.markFlow.StartTask(ctx)
	m.encoders = make([]markEncoder, len(s.table.GetNodes()))
	if err = m.walkRoots(request.Roots); err == nil {
		m.sendBatch()
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return markResult{m.sessions, m.failedHolders}, err
}

func (m *marker) walkRoots(roots []root) error {
	var walker *timeindex.Walker
	for i, r := range roots {
		if i == 0 || r.Volume != roots[i-1].Volume || !slices.Equal(r.Imports, roots[i-1].Imports) {
			walker = m.newWalker(r.Imports)
		} else if r.Hash == roots[i-1].Hash {
			continue
		}
		var err error
		if m.isLive = r.IsLive; m.isLive {
			err = walker.WalkLive(m.ctx, r.Hash)
		}
		if m.isLive = false; err == nil {
			err = walker.Walk(m.ctx, r.Hash)
		}
		if err != nil && !defect.IsEnabled(defect.IgnoreUnreadablePage) {
			return fmt.Errorf("%w: volume %s, root %s: %w", ErrUnreadableIndex, r.Volume, r.Hash, err)
		}
	}
	return nil
}

func (m *marker) newWalker(imports []id.Move) *timeindex.Walker {
	reader := m.config.Pool
	if len(imports) > 0 && m.config.OpenReader != nil {
		reader = m.config.OpenReader(imports)
	}
	return m.config.Index.WithGetOptions(m.getOptions).NewWalker(reader, m.addMark, m.addMark)
}

func (m *marker) addMark(hash block.Hash) {
	next := newMark(hash, m.isLive)
	next.yieldSometimes(m.yield)
	m.batch = growMarks(m.batch, m.batchCount)
	if m.batch = append(m.batch, next); len(m.batch) == m.batchCount {
		m.sendBatch()
	}
}

func (m *marker) yield() {
	if !m.isPaced {
		scheduling.YieldCore()
		return
	}
	_ = m.task.Yield() // markRoots checks the context.
}

// sendBatch returns when each holder has acknowledged its marks or is in failedHolders, or when ctx has ended.
func (m *marker) sendBatch() {
	batch := m.batch
	m.batch, m.isPaced = m.batch[:0], m.isPaced && !m.config.Store.GetSpace().NearlyFull
	m.metrics.marks.Add(float64(len(batch)))
	if m.ctx.Err() != nil {
		return
	}
	nodes, encoders := m.table.GetNodes(), m.encoders
	for i := range encoders {
		encoders[i] = markEncoder{encoded: encoders[i].encoded[:0]}
	}
	for _, next := range m.sorter.sortMarks(batch, m.yield) {
		next.yieldSometimes(m.yield)
		for _, holder := range m.table.GetHolders(m.table.GetPrefixPartition(uint64(next))) {
			encoders[holder].addMark(next)
		}
	}
	var sends errgroup.Group
	sends.SetLimit(maxParallelSends)
	// The random order keeps all workers from sending to the same holder at once.
	for _, i := range rand.Perm(len(nodes)) {
		holder := nodes[i].Name
		session, isParticipant := m.sessions[holder]
		if !isParticipant || len(encoders[i].encoded) == 0 {
			continue
		}
		sends.Go(func() error {
			request := addMarksRequest{Session: session, Marks: encoders[i].encoded}
			_, err := callWhileUp[struct{}](m.ctx, m.config, holder, addMarksMethod, request)
			if err != nil {
				m.failedHoldersMutex.Lock()
				defer m.failedHoldersMutex.Unlock()
				m.failedHolders[holder] = err.Error()
			}
			return err
		})
	}
	if sends.Wait() != nil {
		for holder := range m.failedHolders {
			delete(m.sessions, holder)
		}
	}
}
