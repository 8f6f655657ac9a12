package voter

import (
	"context"
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"sync"
	"unsafe"

	"go.etcd.io/etcd/pkg/v3/schedule"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"google.golang.org/grpc"

	"github.com/varve-storage/varve/internal/base/retry"
)

// runWithFaultGuard fails the member, and ends the calling goroutine, if operation touches a page of the mapped
// database that the disk cannot supply. See journal/bugs/bad-sector-under-catalog-database-ends-node.md.
func (s *server) runWithFaultGuard(operation func()) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			s.failure.fail(fmt.Errorf("cannot read the page of the catalog database at address %#x", recovered.Addr()))
			s.halt() // A deferred call of etcd marks the interrupted entry as applied, which must never be committed.
			runtime.Goexit()
		default:
			panic(recovered)
		}
	}()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	operation()
}

func (s *server) guardCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	s.runWithFaultGuard(func() { response, err = handler(ctx, request) })
	return response, err
}

func (s *server) guardStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
	s.runWithFaultGuard(func() { err = handler(service, stream) })
	return err
}

type guardedApplier struct {
	apply.UberApplier
	running *server
}

func (a guardedApplier) Apply(request *apply.InternalRaftRequestWrapper, shouldApply etcdmembership.ShouldApplyV3) (result *apply.Result) {
	a.running.runWithFaultGuard(func() { result = a.UberApplier.Apply(request, shouldApply) })
	return result
}

// faultGuardInstaller guards the applier and the compactions before each entry, because a Raft snapshot replaces both.
type faultGuardInstaller struct {
	cindex.ConsistentIndexer
	running *server
}

// installFaultGuards must precede the start of the member.
func (s *server) installFaultGuards() {
	indexer := getPrivateField[cindex.ConsistentIndexer](s.etcd, "consistIndex")
	*indexer = faultGuardInstaller{*indexer, s}
	s.guardWatchLoops()
}

//go:linkname syncWatchersLoop go.etcd.io/etcd/server/v3/storage/mvcc.(*watchableStore).syncWatchersLoop
func syncWatchersLoop(store unsafe.Pointer)

//go:linkname syncVictimsLoop go.etcd.io/etcd/server/v3/storage/mvcc.(*watchableStore).syncVictimsLoop
func syncVictimsLoop(store unsafe.Pointer)

// guardWatchLoops restarts etcd's two goroutines that let watches catch up, with a frame that can recover. A Raft snapshot keeps them.
func (s *server) guardWatchLoops() {
	store := s.etcd.KV()
	stop, loops := getPrivateField[chan struct{}](store, "stopc"), getPrivateField[sync.WaitGroup](store, "wg")
	close(*stop)
	loops.Wait()
	*stop = make(chan struct{})
	for _, runLoop := range []func(unsafe.Pointer){syncWatchersLoop, syncVictimsLoop} {
		loops.Add(1) // Each loop calls Done.
		go s.runWithFaultGuard(func() { runLoop(reflect.ValueOf(store).UnsafePointer()) })
	}
}

// commitPeriodically replaces etcd's timer, whose goroutine cannot recover from a fault. It returns when ctx ends.
func (s *server) commitPeriodically(ctx context.Context) {
	for committedIndex := uint64(0); retry.Sleep(ctx, databaseCommitInterval) == nil; {
		if appliedIndex := s.etcd.AppliedIndex(); appliedIndex != committedIndex {
			committedIndex = appliedIndex
			s.commitDatabase()
		}
	}
}

func (i faultGuardInstaller) SetConsistentApplyingIndex(index, term uint64) {
	i.ConsistentIndexer.SetConsistentApplyingIndex(index, term)
	applier := getPrivateField[apply.UberApplier](i.running.etcd, "uberApply")
	if _, isGuarded := (*applier).(guardedApplier); isGuarded {
		return
	}
	*applier = guardedApplier{*applier, i.running}
	debug.SetPanicOnFault(true) // For membership changes and snapshots. The scheduler of this goroutine logs a panic as fatal.
	// The scheduler runs all compactions on one goroutine, and logs a panic as fatal.
	(*getPrivateField[schedule.Scheduler](i.running.etcd.KV(), "store", "fifoSched")).Schedule(
		schedule.NewJob("enable_panic_on_fault", func(context.Context) { debug.SetPanicOnFault(true) }))
}
