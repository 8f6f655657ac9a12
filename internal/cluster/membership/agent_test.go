package membership_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
)

const subjectLock membership.LockID = 1

type testAgent struct {
	*membership.Agent
	boot   id.Boot
	store  *catalogtest.Store
	stop   context.CancelFunc
	result chan error
}

// startAgent must run in a synctest bubble. It returns when all agents are idle.
func startAgent(t *testing.T, store *catalogtest.Store, name id.Node, address, directory string, locks ...membership.LockID) *testAgent {
	return startAgentOfNode(t, store, membership.Node{Name: name, Address: address}, directory, locks...)
}

func startAgentOfNode(t *testing.T, store *catalogtest.Store, self membership.Node, directory string, locks ...membership.LockID) *testAgent {
	ctx, stop := context.WithCancel(t.Context())
	a := &testAgent{boot: id.NewRandom[id.Boot](), store: store, stop: stop, result: make(chan error, 1)}
	var err error
	self.Boot = a.boot
	a.Agent, err = membership.NewAgent(membership.AgentConfig{
		Self: self, Catalog: catalog.New(store),
		Directory: directory, Locks: locks, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	go func() {
		a.result <- a.Run(ctx)
		close(a.result)
	}()
	t.Cleanup(func() { require.NoError(t, <-a.result) })
	synctest.Wait()
	return a
}

func startMonitoredStore(t *testing.T) *catalogtest.Store {
	store := catalogtest.NewStore()
	monitor, result := membership.NewMonitor(catalog.New(store.NewClient())), make(chan error, 1)
	store.SetHeartbeatHandler(monitor.RecordHeartbeat)
	go func() { result <- monitor.Run(t.Context()) }()
	t.Cleanup(func() { require.ErrorIs(t, <-result, context.Canceled) })
	return store
}

func startPair(t *testing.T) (observer, subject *testAgent) {
	observer = startAgent(t, startMonitoredStore(t), "observer", "host-0", t.TempDir())
	return observer, startAgent(t, observer.store.NewClient(), "subject", "host-1", t.TempDir(), subjectLock)
}

func (a *testAgent) getSubject() membership.Node {
	synctest.Wait()
	node, _ := a.GetSnapshot().GetNode("subject")
	return node
}

func TestLivenessFollowsOutagesAndGracefulStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		<-subject.Registered()
		unchanged := observer.GetSnapshot()
		subject.store.SetUnavailable(true)
		time.Sleep(2 * time.Second)
		subject.store.SetUnavailable(false)
		time.Sleep(time.Minute)
		require.Same(t, unchanged, observer.GetSnapshot())

		subject.store.SetUnavailable(true)
		time.Sleep(3 * time.Second)
		down := observer.getSubject()
		require.False(t, down.Up)
		require.WithinDuration(t, time.Now(), down.DownSince, time.Second)
		require.True(t, subject.getSubject().Up, "a view without the catalog keeps its last snapshot")
		time.Sleep(time.Minute)
		require.NoError(t, observer.SetVoter(t.Context(), "observer", true))
		require.Equal(t, down, observer.getSubject())

		subject.store.SetUnavailable(false)
		time.Sleep(2 * time.Second)
		require.True(t, observer.getSubject().Up)
		subject.stop()
		require.False(t, observer.getSubject().Up)
	})
}

func TestNameIsRefusedAtAnotherAddressUntilItsOwnerIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		duplicate := startAgent(t, observer.store.NewClient(), "subject", "host-2", t.TempDir())
		require.ErrorIs(t, <-duplicate.result, membership.ErrNameInUse)
		require.Equal(t, subject.boot, observer.getSubject().Boot)

		subject.store.SetUnavailable(true)
		successor := startAgent(t, observer.store.NewClient(), "subject", "host-2", t.TempDir())
		<-successor.Registered()
		subject.store.SetUnavailable(false)
		require.ErrorIs(t, <-subject.result, membership.ErrNameInUse)
		require.Equal(t, membership.Node{Name: "subject", Address: "host-2", Boot: successor.boot, Up: true, MaxClusterVersion: version.MaxCluster}, observer.getSubject())
	})
}

func TestRestartWithSameLockRegistersAtOnceAndKeepsDraining(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		require.NoError(t, observer.SetState(t.Context(), "subject", membership.Draining))
		subject.store.SetUnavailable(true)
		subject.stop()
		successor := startAgent(t, observer.store.NewClient(), "subject", "host-1", t.TempDir(), subjectLock)
		expected := membership.Node{Name: "subject", Address: "host-1", Boot: successor.boot, Up: true, MaxClusterVersion: version.MaxCluster, State: membership.Draining}
		require.Equal(t, expected, observer.getSubject())
		require.NoError(t, observer.MarkDestroyed(t.Context(), catalog.Member{Node: "subject", Boot: subject.boot}))
		time.Sleep(time.Minute) // The predecessor's timeout passes.
		require.Equal(t, expected, observer.getSubject())
	})
}

func TestRemovedOrDestroyedNodeStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		require.ErrorIs(t, observer.SetState(t.Context(), "unknown", membership.Destroyed), catalog.ErrNotFound)
		require.NoError(t, observer.SetState(t.Context(), "subject", membership.Destroyed))
		require.ErrorIs(t, <-subject.result, membership.ErrRemoved)
		require.NoError(t, observer.SetState(t.Context(), "subject", membership.Draining))
		require.Equal(t, membership.Destroyed, observer.getSubject().State)

		successor := startAgent(t, observer.store.NewClient(), "subject", "host-1", t.TempDir())
		require.Equal(t, membership.Active, observer.getSubject().State)
		require.NoError(t, observer.RemoveNode(t.Context(), "subject"))
		require.ErrorIs(t, <-successor.result, membership.ErrRemoved)
		require.Zero(t, observer.getSubject())
	})
}

func TestCacheNamesPeersAndRefusesAnotherCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, subject := startPair(t)
		directory := t.TempDir()
		first := startAgent(t, subject.store.NewClient(), "cached", "host-2", directory)
		time.Sleep(time.Minute)
		first.stop()

		emptyStore := catalogtest.NewStore()
		emptyStore.SetUnavailable(true)
		restarted := startAgent(t, emptyStore, "cached", "host-2", directory)
		require.Equal(t, "host-1", restarted.getSubject().Address)
		require.False(t, restarted.getSubject().Up)
		emptyStore.SetUnavailable(false)
		require.ErrorIs(t, <-restarted.result, membership.ErrForeignCatalog)
	})
}

func TestSelectCoordinatorIsBalancedAndMovesOnlyKeysOfDownNode(t *testing.T) {
	view := membershiptest.NewView()
	require.Empty(t, view.GetSnapshot().SelectCoordinator(1))
	for index := range 10 {
		view.SetNode(membershiptest.NewNode(id.Node(fmt.Sprint("n-", index))))
	}
	before, changed := view.GetSnapshot(), view.Changed()
	view.SetUp("n-3", false)
	<-changed
	keyCounts := map[id.Node]int{}
	for key := range uint64(10_000) {
		coordinator := before.SelectCoordinator(key)
		keyCounts[coordinator]++
		require.Equal(t, coordinator == "n-3", coordinator != view.GetSnapshot().SelectCoordinator(key))
	}
	for _, node := range before.ListNodes() {
		require.InDelta(t, 1000, keyCounts[node.Name], 150)
	}
}

func TestStoreFailureIsVisibleUntilRecoveryOrRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		var isFailed atomic.Bool
		changed, result := make(chan struct{}), make(chan error, 1)
		go func() {
			result <- subject.ReportStoreAvailability(t.Context(), func() (bool, <-chan struct{}) { return !isFailed.Load(), changed })
		}()
		t.Cleanup(func() { require.NoError(t, <-result) })
		for _, expected := range []bool{false, true, false} {
			isFailed.Store(!expected)
			changed <- struct{}{}
			require.Equal(t, expected, observer.getSubject().IsStoreUp())
		}
		failed := observer.getSubject()
		require.True(t, failed.Up)
		time.Sleep(time.Minute)
		require.NoError(t, observer.SetVoter(t.Context(), "observer", true))
		require.Equal(t, failed, observer.getSubject())

		subject.stop()
		synctest.Wait()
		startAgent(t, observer.store.NewClient(), "subject", "host-1", t.TempDir())
		require.True(t, observer.getSubject().IsStoreUp())
	})
}

// slowCommitStore delays each commit beyond the liveness timeout.
type slowCommitStore struct{ *catalogtest.Store }

func (s slowCommitStore) Commit(ctx context.Context, conditions []catalog.Condition, writes []catalog.Write) (catalog.Outcome, error) {
	time.Sleep(4 * time.Second)
	return s.Store.Commit(ctx, conditions, writes)
}

func TestNodeRegistersWhenCommitsExceedTheLivenessTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer := startAgent(t, startMonitoredStore(t), "observer", "host-0", t.TempDir())
		subject, err := membership.NewAgent(membership.AgentConfig{
			Self:      membership.Node{Name: "subject", Address: "host-1", Boot: id.NewRandom[id.Boot]()},
			Catalog:   catalog.New(slowCommitStore{observer.store.NewClient()}),
			Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() { result <- subject.Run(t.Context()) }()
		t.Cleanup(func() { require.NoError(t, <-result) })
		time.Sleep(time.Minute)
		require.True(t, observer.getSubject().Up)
	})
}
