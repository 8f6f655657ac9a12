package api

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/varve-storage/varve/internal/base/paging"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestPagesContainEveryItemOnce(t *testing.T) {
	for _, itemCount := range []int{0, pageSize, 2*pageSize + 1} {
		var items, collected []string
		for index := range itemCount {
			items = append(items, strconv.Itoa(index))
		}
		for token, isFirst := "", true; isFirst || token != ""; isFirst = false {
			var page []string
			page, token = paging.SelectPage(slices.Clone(items), func(item string) string { return item }, token, pageSize)
			require.LessOrEqual(t, len(page), pageSize)
			collected = append(collected, page...)
		}
		slices.Sort(items)
		require.Equal(t, items, collected)
	}
}

func TestExtremeTimeNeverBecomesThePresent(t *testing.T) {
	require.EqualValues(t, 1, parseTimestamp(timestamppb.New(time.Unix(0, 0))))
	require.EqualValues(t, 1, parseTimestamp(timestamppb.New(time.Time{})))
	require.EqualValues(t, math.MaxInt64, parseTimestamp(timestamppb.New(time.Date(2611, 1, 1, 0, 0, 0, 0, time.UTC))))
}

func TestHistoryReportsOmittedEvents(t *testing.T) {
	history := volume.History{History: timeindex.History{OmittedEventCount: 5}}
	require.EqualValues(t, 5, formatHistory(history).OmittedEventCount)
}

func TestRefusalLimitIsNoInternalError(t *testing.T) {
	require.Equal(t, codes.FailedPrecondition, status.Code(convertError(t.Context(), registry.ErrTooManyRefusals)))
}
