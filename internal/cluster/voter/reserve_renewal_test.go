package voter

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"
)

func TestReserveIsRenewedOnlyAfterAChangeOrItsMaximumAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renewer := reserveRenewer{directory: t.TempDir()}
		databasePath, logDirectory := datadir.ToBackendFileName(renewer.directory), datadir.ToWALDir(renewer.directory)
		createEmptyFile := func(path string) {
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path+".new", nil, 0o600))
			require.NoError(t, os.Rename(path+".new", path))
		}
		requireReserve := func(databaseBytes int64, path string, expectedBytes int64) {
			for range 2 { // The first allocation changes the layout.
				require.NoError(t, renewer.renewReserve(databaseBytes))
				var status unix.Stat_t
				require.NoError(t, unix.Stat(path, &status))
				require.GreaterOrEqual(t, status.Blocks*unix.S_BLKSIZE, expectedBytes)
			}
		}
		for _, name := range []string{"0.wal", "1.wal"} {
			createEmptyFile(databasePath)
			requireReserve(0, databasePath, databaseReserveBytes)
			createEmptyFile(filepath.Join(logDirectory, name))
			requireReserve(0, filepath.Join(logDirectory, name), logReserveBytes)
		}
		const databaseBytes = 1 << 20
		requireReserve(databaseBytes, databasePath, databaseBytes+databaseReserveBytes)

		for _, expectedAge := range []time.Duration{maxReserveAge / 2, 0} {
			time.Sleep(maxReserveAge / 2)
			require.NoError(t, renewer.renewReserve(databaseBytes))
			require.Equal(t, expectedAge, time.Since(renewer.renewalTime))
		}
	})
}
