package voter

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestGrownDatabaseIsLockedInMemory(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t) // RLIMIT_MEMLOCK can be as low as 64 KiB.
	const recordBytes = 512 << 10
	c := startCluster(t, 1, 1, time.Hour)
	_, err := c.catalog.Transact(c.ctx, catalog.NewCollection[[]byte](c.catalog, "padding").PutRecord("record", make([]byte, recordBytes)))
	require.NoError(t, err)
	// The request commits the database.
	require.NoError(t, (&supervisor{Service: c.service}).downloadDatabase(c.ctx, c.settings[0].Address, appliedDatabasePath, t.TempDir()+"/copy"))
	c.waitUntil("the locked memory includes the record", func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.processes[0].Process.Pid))
		_, field, _ := strings.Cut(string(status), "VmLck:")
		var lockedKibibytes int
		_, err := fmt.Sscan(field, &lockedKibibytes)
		return err == nil && lockedKibibytes<<10 >= recordBytes
	})
}
