package writelog_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
)

const faultsPerSeed = 60

var seedCount = flag.Uint64("seeds", 12, "number of fault schedules in TestRandomFaults")

// TestRandomFaults runs writers, takeovers and competing recoveries under faults. The
// seed fixes the fault schedule, but not the order in which goroutines run.
func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runSimulation(t, seed))
		})
	}
}

type simulation struct {
	*fixture
	history *history
	random  *rand.Rand
	actors  sync.WaitGroup
	// processes holds the nodes that are running, crashedDisks the others.
	processes    map[id.Node]process
	crashedDisks map[id.Node]*vfs.MemFS
	// oldDisks has an entry for each of the two nodes that may lose data.
	oldDisks map[id.Node]*vfs.MemFS
}

// process is a node with a context that ends when it crashes.
type process struct {
	*writelogtest.Node
	ctx    context.Context
	cancel context.CancelFunc
}

// runSimulation returns the first violation.
func runSimulation(t *testing.T, seed uint64) (violation error) {
	config := writelogtest.Config{
		NodeCount: []int{5, 3, 5, 4, 5, 7}[seed%6], Seed: seed, Policy: writelog.SendPolicy{SmallSendCount: []int{0, 4}[seed/6%2]},
	}
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancelCause(f.ctx)
		s := &simulation{
			fixture: f, history: &history{reportViolation: cancel}, random: rand.New(rand.NewPCG(seed, 1)),
			processes: map[id.Node]process{}, crashedDisks: map[id.Node]*vfs.MemFS{},
			oldDisks: map[id.Node]*vfs.MemFS{"node0": vfs.NewCrashableMem(), "node1": vfs.NewCrashableMem()},
		}
		s.runSchedule(ctx)
		violation = context.Cause(ctx)
		cancel(nil)
		s.actors.Wait()
		t.Logf("%d records in %d epochs", s.history.getEnd()-1, s.history.getServingEpoch())
	})
	return violation
}

func (s *simulation) runSchedule(ctx context.Context) {
	for _, name := range s.Names {
		s.addProcess(ctx, s.GetNode(name))
	}
	s.startWriter(s.processes["node0"])
	for range faultsPerSeed {
		if retry.Sleep(ctx, s.drawDuration(13)) != nil {
			return
		}
		s.injectFault(ctx, s.Names[s.random.IntN(len(s.Names))], s.Names[s.random.IntN(len(s.Names))])
	}

	s.repairFaults(ctx)
	s.startWriter(s.processes["node2"])
	for start, end := time.Now(), s.history.getEnd(); s.history.getEnd() < end+50 && ctx.Err() == nil; time.Sleep(time.Second) {
		if time.Since(start) > testTimeout {
			s.history.reportViolation(errors.New("no progress after all faults were repaired"))
		}
	}
	s.takeOverAndVerify(s.processes["node1"])
}

// drawDuration returns up to 2^maxExponent milliseconds, roughly uniform on a logarithmic scale.
func (s *simulation) drawDuration(maxExponent int) time.Duration {
	return time.Duration(s.random.Int64N(int64(time.Millisecond << s.random.IntN(maxExponent))))
}

func (s *simulation) addProcess(ctx context.Context, node *writelogtest.Node) {
	ctx, cancel := context.WithCancel(ctx)
	s.processes[node.Name] = process{node, ctx, cancel}
}

func (s *simulation) injectFault(ctx context.Context, name, other id.Node) {
	target, isRunning := s.processes[name]
	if !isRunning {
		s.restartProcess(ctx, name)
		return
	}
	switch s.random.IntN(14) {
	case 0:
		s.crashProcess(name)
		s.Members.SetUp(name, s.random.IntN(2) == 0)
	case 1:
		s.crashProcess(name)
		s.restartProcess(ctx, name)
	case 2:
		s.Network.Cut(name, other)
	case 3:
		s.Network.Isolate(name)
	case 4:
		for _, to := range s.Names {
			s.Network.SetDelay(name, to, s.drawDuration(10))
		}
	case 5:
		target.CatalogStore.SetUnavailable(true)
	case 6:
		target.CatalogStore.LoseReplies(1 + s.random.IntN(3))
	case 7, 8:
		s.startWriter(target)
	case 9:
		volume := s.getVolume()
		s.actors.Go(func() { s.recoverAndVerify(target, volume) })
		if competitor, isRunning := s.processes[other]; isRunning {
			s.actors.Go(func() { s.recoverAndVerify(competitor, volume) })
		}
	case 10:
		if s.oldDisks[name] != nil {
			s.oldDisks[name] = target.CopyDisk()
		} else if s.random.IntN(3) == 0 {
			for _, name := range s.Names {
				s.crashProcess(name)
			}
		}
	default:
		s.repairFaults(ctx)
	}
}

func (s *simulation) crashProcess(name id.Node) {
	if target, isRunning := s.processes[name]; isRunning {
		target.cancel()
		delete(s.processes, name)
		s.crashedDisks[name] = s.CrashNode(name)
	}
}

func (s *simulation) restartProcess(ctx context.Context, name id.Node) {
	disk := s.crashedDisks[name]
	if old := s.oldDisks[name]; old != nil && s.random.IntN(2) == 0 {
		disk = old.CrashClone(vfs.CrashCloneCfg{})
	}
	s.addProcess(ctx, s.StartNode(name, disk))
}

func (s *simulation) repairFaults(ctx context.Context) {
	s.Network.Heal()
	for _, name := range s.Names {
		if target, isRunning := s.processes[name]; isRunning {
			target.CatalogStore.SetUnavailable(false)
		} else {
			s.restartProcess(ctx, name)
		}
	}
}

// checkResult reports whether err is nil. An error that no fault explains is a violation.
func (s *simulation) checkResult(p process, err error) bool {
	if err != nil && p.ctx.Err() == nil && !errors.Is(err, writelog.ErrFenced) && !errors.Is(err, writelog.ErrPublished) {
		s.history.reportViolation(err)
	}
	return err == nil
}

func (s *simulation) recoverAndVerify(p process, volume catalog.Volume) (recovered catalog.Volume, isRecovered bool) {
	recovered, err := p.Client.Recover(p.ctx, volume)
	if !s.checkResult(p, err) {
		return recovered, false
	}
	var last writelog.Record
	err = p.Client.ReadRecords(p.ctx, recovered, recovered.PublishedSequence+1, func(record writelog.Record) error {
		last = record
		return s.history.verifyRecord(record)
	})
	if s.checkResult(p, err) && last.Continued {
		s.history.reportViolation(fmt.Errorf("the log ends inside a request, at sequence %d", last.Sequence))
	}
	return recovered, true
}

func (s *simulation) takeOverAndVerify(p process) (volume catalog.Volume, isRecovered bool) {
	minEnd := s.history.getEnd()
	volume, err := p.Catalog.UpdateVolume(p.ctx, s.getVolume(), func(volume *catalog.Volume) error {
		volume.Epoch++
		return nil
	})
	if !s.checkResult(p, err) {
		return volume, false
	}
	volume, isRecovered = s.recoverAndVerify(p, volume)
	if end := writelog.GetEnd(volume); isRecovered && end < minEnd {
		s.history.reportViolation(fmt.Errorf("the recovered log ends at %d, expected at least %d", end, minEnd))
	}
	return volume, isRecovered
}

// startWriter takes the volume over on a node, and writes until it is fenced or the node crashes.
func (s *simulation) startWriter(p process) {
	random := rand.New(rand.NewPCG(s.random.Uint64(), 2))
	s.actors.Go(func() {
		if volume, isRecovered := s.takeOverAndVerify(p); isRecovered {
			s.history.noteServing(volume.Epoch)
			s.checkResult(p, s.runWriter(p, volume, random))
		}
	})
}

func (s *simulation) runWriter(p process, volume catalog.Volume, random *rand.Rand) error {
	ctx, cancel := context.WithCancelCause(p.ctx)
	defer cancel(nil)
	next := writelog.GetEnd(volume)
	var durable atomic.Uint64
	durable.Store(uint64(next - 1))
	writer, err := p.Client.OpenWriter(ctx, volume, writelog.Callbacks{
		OnDurable: func(through id.Sequence) {
			for sequence := id.Sequence(durable.Load()) + 1; sequence <= through; sequence++ {
				s.history.noteDurable(sequence, volume.Epoch)
			}
			durable.Store(uint64(through))
		},
		OnFenced:        cancel,
		OnDestageNeeded: func() {}, // Records stay in the log, so that recoveries verify them.
	})
	if err != nil {
		return err
	}
	defer writer.Abort()
	for ; err == nil; err = errors.Join(err, retry.Sleep(ctx, time.Duration(random.Int64N(int64(40*time.Millisecond))))) {
		newest := s.history.getServingEpoch()
		writer.AfterConfirmation(ctx, writer.GetTicket(), func(err error) {
			if err == nil && newest > volume.Epoch {
				s.history.reportViolation(fmt.Errorf("epoch %d has confirmed a read that arrived while epoch %d was serving", volume.Epoch, newest))
			}
		})
		payloads := make([][]byte, 1+random.IntN(3))
		maxSize := 100
		if random.IntN(100) == 0 {
			maxSize = writelog.MaxRecordSize
		}
		for index := range payloads {
			payloads[index] = encodePayload(next, volume.Epoch, maxSize/2+random.IntN(maxSize/2))
			next++
		}
		writer.Append(payloads...)
		writer.Dispatch()
		if random.IntN(200) == 0 {
			err = publishRecords(ctx, p.Catalog, writer, volume.Epoch, id.Sequence(durable.Load()))
		}
	}
	return err
}

func publishRecords(ctx context.Context, store *catalog.Catalog, writer *writelog.Writer, epoch id.Epoch, through id.Sequence) error {
	published, err := store.UpdateVolume(ctx, writer.GetVolume(), func(volume *catalog.Volume) error {
		if volume.Epoch != epoch {
			return writelog.ErrFenced
		}
		volume.PublishedSequence = through
		writelog.DropPublishedSegments(volume)
		return nil
	})
	if err == nil {
		writer.NotePublished(published)
	}
	return err
}
