package paging

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagesShareOneListingAndContinueOnAnyPager(t *testing.T) {
	names := []string{"b", "a-1", "a", "a.1", "c", "a0", "a_"}
	for pagerCount, expectedListingCount := range map[int]int{1: 1, 2: len(names)} {
		pagers, listingCount := make([]Pager[string], pagerCount), 0
		var collected []string
		for token := ""; token != "" || collected == nil; {
			page, nextToken, err := pagers[len(collected)%pagerCount].GetPage(token, 1, func(name string) string { return name }, func() ([]string, error) {
				listingCount++
				return slices.Clone(names), nil
			})
			require.NoError(t, err)
			collected, token = append(collected, page...), nextToken
		}
		require.Equal(t, slices.Sorted(slices.Values(names)), collected)
		require.Equal(t, expectedListingCount, listingCount)
	}
}
