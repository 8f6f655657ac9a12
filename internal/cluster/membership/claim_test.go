package membership_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestCloneAtTheSameAddressIsRefusedAndChangesNoView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		unchanged := observer.GetSnapshot()
		clone := startAgent(t, observer.store.NewClient(), "subject", "host-1", t.TempDir(), subjectLock+1)
		require.ErrorIs(t, <-clone.result, membership.ErrNameInUse)
		time.Sleep(time.Minute)
		require.Same(t, unchanged, observer.GetSnapshot())
		require.Empty(t, subject.result)
	})
}

func TestSlowCommitsDoNotMultiplyTheTimeUntilACloneIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		slowStore := observer.store.NewClient()
		slowStore.SetBeforeCommit(func(context.Context, []catalog.Write) { time.Sleep(time.Second) })
		start := time.Now()
		clone := startAgent(t, slowStore, "subject", "host-2", t.TempDir())
		require.ErrorIs(t, <-clone.result, membership.ErrNameInUse)
		require.WithinRange(t, time.Now(), start.Add(9*time.Second), start.Add(15*time.Second))
		require.Empty(t, subject.result)
	})
}

// After a power loss of many machines, the monitor extends the timeout to 30 s.
func TestRebootedMachineDoesNotWaitForTheLivenessTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewStore()
		predecessor := startAgent(t, store.NewClient(), "subject", "host-1", t.TempDir(), subjectLock)
		predecessor.store.SetUnavailable(true)
		start := time.Now()
		<-startAgent(t, store.NewClient(), "subject", "host-1", t.TempDir(), subjectLock+1).Registered()
		require.Equal(t, 2*time.Second, time.Since(start))
		predecessor.store.SetUnavailable(false)
		require.ErrorIs(t, <-predecessor.result, membership.ErrNameInUse)
	})
}

func TestProcessThatCannotRejectClaimsIsReplacedOnlyOnceItIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type legacyRecord struct {
			Boot    id.Boot
			Address string
		}
		store := catalogtest.NewStore()
		metadata, legacy := catalog.New(store), legacyRecord{Boot: 1, Address: "host-1"}
		records := catalog.NewCollection[legacyRecord](metadata, catalog.MemberCollection)
		_, err := metadata.Transact(t.Context(), records.PutRecord("node/subject", legacy), records.PutRecord("live/subject", legacy))
		require.NoError(t, err)
		require.ErrorIs(t, <-startAgent(t, store.NewClient(), "subject", "host-1", t.TempDir()).result, membership.ErrNameInUse)

		successor := startAgent(t, store.NewClient(), "subject", "host-1", t.TempDir())
		require.NoError(t, records.Delete(t.Context(), "live/subject"))
		<-successor.Registered()
	})
}

// Without it, the transport takes an unregistered process on an empty disk for one on the registered directory.
func TestViewHasTheDirectoryOfTheRegisteredProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directoryID id.Directory = 7
		observer := startAgent(t, startMonitoredStore(t), "observer", "host-0", t.TempDir())
		subject, err := membership.NewAgent(membership.AgentConfig{
			Self: membership.Node{Name: "subject", Boot: 1, Directory: directoryID}, Catalog: catalog.New(observer.store.NewClient()), Directory: t.TempDir(),
		})
		require.NoError(t, err)
		result := make(chan error)
		go func() { result <- subject.Run(t.Context()) }()
		t.Cleanup(func() { require.NoError(t, <-result) })
		synctest.Wait()
		require.Equal(t, directoryID, observer.getSubject().Directory)
	})
}

func TestNodeThatWasRemovedWhileStoppedExitsOnceBeforeItJoinsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, directory := startMonitoredStore(t), t.TempDir()
		observer := startAgent(t, store.NewClient(), "observer", "host-0", t.TempDir())
		startAgent(t, store.NewClient(), "subject", "host-1", directory).stop()
		time.Sleep(time.Minute)
		require.NoError(t, observer.RemoveNode(t.Context(), "subject"))

		restarted := startAgent(t, store.NewClient(), "subject", "host-1", directory)
		require.Zero(t, observer.getSubject())
		require.ErrorIs(t, <-restarted.result, membership.ErrRemoved)

		startAgent(t, store.NewClient(), "subject", "host-1", directory)
		require.True(t, observer.getSubject().Up)
	})
}
