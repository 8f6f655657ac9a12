package voter

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
)

// startSingleVoter runs the only voter in this process.
func startSingleVoter(t *testing.T) *testCluster {
	c := newCluster(t, 1, 0, 0)
	c.waitUntilUp(0)
	return c
}

// Other packages test on the in-memory store, so it must behave as etcd does.
func TestStoresBehaveAlike(t *testing.T) {
	t.Parallel()
	c := startSingleVoter(t)
	for name, store := range map[string]catalog.Store{"etcd": c.client, "memory": catalogtest.NewStore()} {
		t.Run(name+"/list", func(t *testing.T) { checkPagedList(c.ctx, t, store) })
		t.Run(name+"/conditions", func(t *testing.T) { checkConditions(c.ctx, t, store) })
		t.Run(name+"/watch", func(t *testing.T) { checkWatch(c.ctx, t, store) })
	}
}

func checkPagedList(ctx context.Context, t *testing.T, store catalog.Store) {
	metadata := catalog.New(store)
	numbers, neighbors := catalog.NewCollection[int](metadata, "list"), catalog.NewCollection[int](metadata, "list0")
	puts := []catalog.Option{neighbors.PutRecord("0000", -1)}
	for number := range 1500 {
		puts = append(puts, numbers.PutRecord(fmt.Sprintf("%04d", number), number))
	}
	revision, err := metadata.Transact(ctx, puts...)
	require.NoError(t, err)
	require.NoError(t, numbers.Delete(ctx, "0000"))
	records, err := numbers.List(ctx, "")
	require.NoError(t, err)
	require.Len(t, records, 1499)
	for index, record := range records {
		require.Equal(t, index+1, record.Value)
	}
	page, err := store.List(ctx, catalog.ListRequest{Prefix: "list/", Before: "list/0001", Revision: revision})
	require.NoError(t, err)
	require.Equal(t, "list/0000", page.Entries[0].Key)
	require.Equal(t, revision, page.Revision)
	require.Len(t, page.Entries, 1)
}

func checkConditions(ctx context.Context, t *testing.T, store catalog.Store) {
	metadata := catalog.New(store)
	revision, err := metadata.Transact(ctx, catalog.NewCollection[int](metadata, "condition").PutRecord("present", 1))
	require.NoError(t, err)
	for condition, expected := range map[catalog.Condition]bool{
		{Key: "condition/present", Revision: revision}:                   true,
		{Key: "condition/present", Revision: revision + 1}:               false,
		{Key: "condition/present"}:                                       false,
		{Key: "condition/present", Revision: revision, AtMost: true}:     true,
		{Key: "condition/present", Revision: revision - 1, AtMost: true}: false,
		{Key: "condition/absent"}:                                        true,
		{Key: "condition/absent", AtMost: true}:                          true,
	} {
		outcome, err := store.Commit(ctx, []catalog.Condition{condition}, nil)
		require.NoError(t, err)
		require.Equal(t, expected, outcome.Committed, "%+v", condition)
		if !expected {
			require.Equal(t, revision, outcome.Current[condition.Key].Revision)
		}
	}
}

func checkWatch(ctx context.Context, t *testing.T, store catalog.Store) {
	metadata := catalog.New(store)
	watched := catalog.NewCollection[int](metadata, "watched")
	revision, err := metadata.Transact(ctx, watched.PutRecord("key", 1))
	require.NoError(t, err)
	require.NoError(t, watched.Delete(ctx, "key"))

	require.ErrorIs(t, store.Watch(ctx, "watched/", revision, func(changes []catalog.Entry) error {
		require.Len(t, changes, 1)
		require.Equal(t, "watched/key", changes[0].Key)
		require.Nil(t, changes[0].Value)
		return io.EOF
	}), io.EOF)
}

func TestClientReportsCompactionAndOversizedRecords(t *testing.T) {
	t.Parallel()
	c := startSingleVoter(t)
	revisions := []id.Revision{c.createVolume("a").Revision, c.createVolume("b").Revision, c.createVolume("c").Revision}
	_, err := c.service.running.Load().etcd.Compact(c.ctx, &etcdserverpb.CompactionRequest{Revision: int64(revisions[2])})
	require.NoError(t, err)
	_, err = c.client.List(c.ctx, catalog.ListRequest{Revision: revisions[0]})
	require.ErrorIs(t, err, catalog.ErrCompacted)
	require.ErrorIs(t, c.client.Watch(c.ctx, "volume/", revisions[0], nil), catalog.ErrCompacted)

	blobs := catalog.NewCollection[[]byte](c.catalog, "blob")
	for _, size := range []int{maxRequestBytes, 2 * maxRequestBytes} {
		_, err = c.catalog.Transact(c.ctx, blobs.PutRecord("key", make([]byte, size)))
		require.Error(t, err)
		require.NotErrorIs(t, err, catalog.ErrUnavailable)
	}
}

func TestCommitsWaitAboveTheQuotaAndResumeAfterCompaction(t *testing.T) {
	t.Parallel()
	c := startSingleVoter(t)
	c.stopObserver()
	c.settings[0].QuotaBytes = 256 << 10
	c.startObserver()
	blobs := catalog.NewCollection[[]byte](c.catalog, "blob")
	_, err := c.catalog.Transact(c.ctx, blobs.PutRecord("large", make([]byte, 300<<10)))
	require.NoError(t, err)
	c.stopObserver()
	c.startObserver()
	c.waitUntilUp(0)

	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err = c.catalog.Transact(ctx, blobs.PutRecord("small", nil))
	require.ErrorIs(t, err, catalog.ErrUnavailable)

	revision, err := c.catalog.Transact(c.ctx, blobs.DeleteRecord("large"))
	require.NoError(t, err)
	_, err = c.service.running.Load().etcd.Compact(c.ctx, &etcdserverpb.CompactionRequest{Revision: int64(revision)})
	require.NoError(t, err)
	c.createVolume("after")
}

// A removed member stops by itself, while its manager commits the changed configuration.
func TestDatabaseCommitAfterMemberHasStoppedDoesNotPanic(t *testing.T) {
	t.Parallel()
	c := startSingleVoter(t)
	c.createVolume("committed")
	running := c.service.running.Load()
	c.stopObserver()
	require.NotPanics(t, running.commitDatabase)
}
