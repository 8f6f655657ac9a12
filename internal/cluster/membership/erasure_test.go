package membership_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestDestroyedNodeRequestsAnErasureWhenItRegistersAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		metadata := catalog.New(observer.store)
		require.NoError(t, observer.SetState(t.Context(), "subject", membership.Destroyed))
		require.ErrorIs(t, <-subject.result, membership.ErrRemoved)
		requests, err := metadata.ListErasureRequests(t.Context())
		require.NoError(t, err)
		require.Empty(t, requests)

		startAgent(t, observer.store.NewClient(), "subject", "host-1", t.TempDir())
		requests, err = metadata.ListErasureRequests(t.Context())
		require.NoError(t, err)
		require.Len(t, requests, 1)
	})
}

func TestDrainedNodeRequestsAnErasureWhenItJoinsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, directory := startAgent(t, startMonitoredStore(t), "observer", "host-0", t.TempDir()), t.TempDir()
		subject := startAgent(t, observer.store.NewClient(), "subject", "host-1", directory)
		metadata := catalog.New(observer.store)
		require.NoError(t, observer.RemoveNode(t.Context(), "subject"))
		require.ErrorIs(t, <-subject.result, membership.ErrRemoved)
		requests, err := metadata.ListErasureRequests(t.Context())
		require.NoError(t, err)
		require.Empty(t, requests)

		<-startAgent(t, observer.store.NewClient(), "subject", "host-1", directory).Registered()
		requests, err = metadata.ListErasureRequests(t.Context())
		require.NoError(t, err)
		require.Len(t, requests, 1)
	})
}
