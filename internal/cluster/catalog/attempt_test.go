package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestExpiredAttemptRecordStillSupersedesADelayedAttempt(t *testing.T) {
	const firstTimestamp, requestCount = 1_800_000_000, 1600
	ctx := t.Context()
	c, store := newCatalogAtVersion(t, version.Cluster2)
	runAttempt := func(requestIndex int, number uint64) error {
		attemptContext, err := c.StartAttempt(ctx, catalog.Attempt{Request: fmt.Sprintf("time%dRANDOM", firstTimestamp+requestIndex), Number: number})
		if err == nil {
			_, err = c.Transact(attemptContext)
		}
		return err
	}
	for index := range requestCount {
		require.NoError(t, runAttempt(index, 1))
	}
	require.NoError(t, c.ExpireAttempts(ctx, clock.FromTime(time.Unix(firstTimestamp, 0).AddDate(0, 1, 0))))

	page, err := store.List(ctx, catalog.ListRequest{Prefix: "attempt/"})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1000)
	for index := range requestCount {
		require.ErrorIs(t, runAttempt(index, 0), catalog.ErrSuperseded, "request %d", index)
	}
	require.NoError(t, runAttempt(requestCount, 0))
}
