package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemoryBudgetFitsInTheCgroupBesideTheHashIndex(t *testing.T) {
	for _, test := range []struct{ limitMiB, cgroupMiB, indexMiB, expectedMiB uint64 }{
		{0, 0, 2500, 1024},
		{8192, 0, 0, 8192},
		{0, 6144, 2500, 1024},
		{0, 1024, 0, 768},
		{8192, 4096, 2500, 572},
		{0, 2048, 2500, 256},
	} {
		require.EqualValues(t, test.expectedMiB<<20, computeMemoryBudget(test.limitMiB<<20, test.cgroupMiB<<20, test.indexMiB<<20), "%+v", test)
	}
	require.ErrorContains(t, validateMemoryLimit(1<<20), "expected at least 256")
}
