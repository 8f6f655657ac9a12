package membership_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestRestoredCatalogListsANodeThatJoinedAfterTheBackup(t *testing.T) {
	for _, restartsObserver := range []bool{true, false} {
		t.Run(fmt.Sprintf("restart=%t", restartsObserver), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, directory := startMonitoredStore(t), t.TempDir()
				observer := startAgent(t, store.NewClient(), "observer", "host-0", directory)
				backup, err := catalog.New(store).CreateBackup(t.Context(), clock.FromTime(time.Now()))
				require.NoError(t, err)
				subject := startAgent(t, store.NewClient(), "subject", "host-1", t.TempDir())
				subject.store.SetUnavailable(true)
				observer.store.SetUnavailable(true)
				if restartsObserver {
					observer.stop()
				}
				time.Sleep(time.Minute)
				require.NoError(t, store.RestoreBackup(backup, clock.FromTime(time.Now())))
				observer.store.SetUnavailable(false)
				if restartsObserver {
					observer = startAgent(t, observer.store, "observer", "host-0", directory)
				}
				time.Sleep(time.Minute)
				require.Equal(t, "host-1", observer.getSubject().Address)
				require.False(t, observer.getSubject().Up)

				subject.store.SetUnavailable(false)
				time.Sleep(time.Minute)
				require.True(t, observer.getSubject().Up)
				require.NoError(t, observer.RemoveNode(t.Context(), "subject"))
				require.ErrorIs(t, <-subject.result, membership.ErrRemoved)
				require.Empty(t, observer.getSubject().Name)
			})
		})
	}
}

func TestNodeStaysDownUntilItHasFollowedTheRestoredCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, hasFollowed := startMonitoredStore(t), make(chan struct{})
		observer := startAgent(t, store.NewClient(), "observer", "host-0", t.TempDir())
		client := store.NewClient()
		subject, err := membership.NewAgent(membership.AgentConfig{
			Self: membership.Node{Name: "subject", Address: "host-1", Boot: 1}, Catalog: catalog.New(client), Directory: t.TempDir(),
			Logger: slog.New(slog.DiscardHandler), BeforeRejoin: func(ctx context.Context) error { return notify.Wait(ctx, hasFollowed) },
		})
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() { result <- subject.Run(t.Context()) }()
		t.Cleanup(func() { require.NoError(t, <-result) })
		time.Sleep(time.Minute)
		require.True(t, observer.getSubject().Up)

		backup, err := catalog.New(store).CreateBackup(t.Context(), clock.FromTime(time.Now()))
		require.NoError(t, err)
		client.SetUnavailable(true)
		observer.store.SetUnavailable(true)
		time.Sleep(time.Minute)
		require.NoError(t, store.RestoreBackup(backup, clock.FromTime(time.Now())))
		client.SetUnavailable(false)
		observer.store.SetUnavailable(false)
		time.Sleep(time.Minute)
		require.False(t, observer.getSubject().Up)
		close(hasFollowed)
		time.Sleep(time.Minute)
		require.True(t, observer.getSubject().Up)
	})
}

func TestRestoredCatalogOmitsANodeThatWasRemovedBeforeTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, directory := startMonitoredStore(t), t.TempDir()
		observer := startAgent(t, store.NewClient(), "observer", "host-0", t.TempDir())
		startAgent(t, store.NewClient(), "subject", "host-1", directory).stop()
		time.Sleep(time.Minute)
		require.NoError(t, observer.RemoveNode(t.Context(), "subject"))
		require.NoError(t, observer.RemoveNode(t.Context(), "subject"))
		backup, err := catalog.New(store).CreateBackup(t.Context(), clock.FromTime(time.Now()))
		require.NoError(t, err)
		restoreBackup := func() {
			time.Sleep(time.Minute)
			observer.store.SetUnavailable(true)
			require.NoError(t, store.RestoreBackup(backup, clock.FromTime(time.Now())))
			observer.store.SetUnavailable(false)
			time.Sleep(time.Minute)
		}
		restoreBackup()
		restarted := startAgent(t, store.NewClient(), "subject", "host-1", directory)
		require.Zero(t, observer.getSubject())
		require.ErrorIs(t, <-restarted.result, membership.ErrRemoved)

		startAgent(t, store.NewClient(), "subject", "host-1", directory).stop()
		restoreBackup()
		require.Equal(t, "host-1", observer.getSubject().Address, "the node has joined again after the backup")
	})
}

func TestKnownIssueNodeThatAnEarlierReleaseRemovedJoinsARestoredCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, directory := startMonitoredStore(t), t.TempDir()
		observer, metadata := startAgent(t, store.NewClient(), "observer", "host-0", t.TempDir()), catalog.New(store)
		startAgent(t, store.NewClient(), "subject", "host-1", directory).stop()
		time.Sleep(time.Minute)
		require.NoError(t, observer.RemoveNode(t.Context(), "subject"))
		// Release 0.2.0 writes no removal record.
		require.NoError(t, catalog.NewCollection[any](metadata, catalog.MemberCollection).Delete(t.Context(), "removal/subject"))
		backup, err := metadata.CreateBackup(t.Context(), clock.FromTime(time.Now()))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		observer.store.SetUnavailable(true)
		require.NoError(t, store.RestoreBackup(backup, clock.FromTime(time.Now())))
		observer.store.SetUnavailable(false)
		time.Sleep(time.Minute)
		require.Zero(t, observer.getSubject())

		startAgent(t, store.NewClient(), "subject", "host-1", directory)
		var violation error
		if observer.getSubject().Up {
			violation = errors.New("the removed node is a member again")
		}
		testenv.ExpectFailure(t, violation)
	})
}
