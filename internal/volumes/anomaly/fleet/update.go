package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/anomaly"
)

const (
	// maxBatchSize keeps a request and its response below transport.MaxMessageSize.
	maxBatchSize = 1000
	// analysisConcurrency is the number of volumes that a node works on at once, apart from blocked ones.
	analysisConcurrency = 16
	publishTimeout      = 5 * time.Second
	// batchTimeout bounds the work on one batch, and responseTimeout the further wait for its response.
	batchTimeout    = 20 * time.Second
	responseTimeout = 2 * time.Second
)

var errNotRunning = errors.New("the node is starting or stopping")

// task asks for the update of one result. Field names are part of the wire format.
type task struct {
	// Volume has only the fields that the analysis reads.
	Volume       catalog.Volume
	Previous     Result
	NeedsPublish bool
}

func newTask(record catalog.Volume, previous Result, needsPublish bool) task {
	record = catalog.Volume{ID: record.ID, Name: record.Name, Root: record.Root, Imports: record.Imports, EarliestTime: record.EarliestTime}
	return task{record, previous, needsPublish}
}

func (m *Monitor) updateResults(ctx context.Context, volumes []catalog.Volume, previous resultSet, includesLogs bool) resultSet {
	members := m.config.Members.GetSnapshot()
	results, tasksByNode := make(resultSet, len(volumes)), map[id.Node][]task{}
	for _, record := range volumes {
		needsPublish := includesLogs && len(record.Segments) > 0
		switch result := previous[record.ID]; {
		case record.DeletedAt != 0:
		case result.isCurrent(record) && !needsPublish:
			results[record.ID] = result
		default:
			volumeCoordinator := members.SelectCoordinator(uint64(record.ID))
			tasksByNode[volumeCoordinator] = append(tasksByNode[volumeCoordinator], newTask(record, result, needsPublish))
		}
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for node, tasks := range tasksByNode {
		calls.Go(func() {
			for batch := range slices.Chunk(tasks, maxBatchSize) {
				updated := m.delegateBatch(ctx, node, batch)
				mutex.Lock()
				for index, result := range updated {
					results[batch[index].Volume.ID] = result
				}
				mutex.Unlock()
			}
		})
	}
	calls.Wait()
	return results
}

// delegateBatch runs batch on this node if node fails, or is of a release without the method.
func (m *Monitor) delegateBatch(ctx context.Context, node id.Node, batch []task) []Result {
	callContext, cancel := context.WithTimeout(ctx, batchTimeout+responseTimeout)
	defer cancel()
	results, err := transport.CallTyped[[]task, []Result](callContext, m.config.Endpoint, node, analyzeMethod, batch)
	if err != nil || len(results) != len(batch) {
		return m.runBatch(ctx, batch)
	}
	return results
}

func (m *Monitor) serveBatch(ctx context.Context, _ id.Node, batch []task) ([]Result, error) {
	if !m.isRunning.Load() {
		return nil, errNotRunning
	}
	return m.runBatch(ctx, batch), nil
}

// runBatch analyzes the published roots first, so that a full pool, which blocks every publish, hides no finding in them.
func (m *Monitor) runBatch(ctx context.Context, batch []task) []Result {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	results := make([]Result, len(batch))
	m.runTasks(batch, func(index int, t task) { results[index] = m.analyzeVolume(ctx, t.Volume, t.Previous) })

	// The timer ends all publishes once none has succeeded for publishTimeout.
	publishContext, cancelPublishes := context.WithCancel(ctx)
	defer cancelPublishes()
	timer := time.AfterFunc(publishTimeout, cancelPublishes)
	defer timer.Stop()
	m.runTasks(batch, func(index int, t task) {
		if !t.NeedsPublish {
			return
		}
		record, err := m.publishWrites(publishContext, t.Volume.ID)
		if err != nil {
			results[index].Failure = fmt.Sprintf("its newest writes were not published in time (%v); see `varve cluster status`", err)
			return
		}
		timer.Reset(publishTimeout)
		results[index] = m.analyzeVolume(ctx, record, results[index])
	})
	return results
}

func (m *Monitor) runTasks(batch []task, run func(index int, t task)) {
	var group errgroup.Group
	for index, t := range batch {
		m.slots.StartOperation(&group, func() error {
			run(index, t)
			return nil
		})
	}
	_ = group.Wait() // A failure is part of a result.
}

func (m *Monitor) publishWrites(ctx context.Context, volumeID id.Volume) (catalog.Volume, error) {
	if err := m.config.Volumes.PublishWrites(ctx, volumeID); err != nil {
		return catalog.Volume{}, err
	}
	return m.config.Catalog.GetVolume(ctx, volumeID)
}

func (m *Monitor) analyzeVolume(ctx context.Context, record catalog.Volume, previous Result) Result {
	if cached, isUsable := m.cache.findResult(record); isUsable && previous.End == 0 {
		previous = cached
	}
	if previous.isCurrent(record) {
		return previous
	}
	result := Result{Name: record.Name, Root: record.Root}
	err := m.config.Volumes.UseTimeline(ctx, record, func(ctx context.Context, timeline *timeindex.Timeline) (err error) {
		end := max(record.EarliestTime, timeline.GetLastTime()) + 1
		result.Analysis, err = anomaly.UpdateAnalysis(ctx, previous.Analysis, timeline, record.EarliestTime, end)
		return err
	})
	if err != nil {
		previous.Name, previous.Failure = record.Name, err.Error()
		return previous
	}
	m.cache.storeResult(record.ID, result)
	return result
}
