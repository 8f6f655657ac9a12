package revocation

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

func loadOnce(t *testing.T, list *List) {
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, list.Run(ctx, cancel), context.Canceled)
}

func TestRevocationSurvivesRestartAndOlderCatalog(t *testing.T) {
	cachePath := filepath.Join(t.TempDir(), "cache")
	list, err := Open(catalogtest.New(t), catalog.CacheFile{FS: vfs.Default, Path: cachePath}, slog.Default())
	require.NoError(t, err)
	for _, requester := range []string{"alice", "bob"} {
		record, err := list.AddRecord(t.Context(), Record{Serial: "abc", RevokedBy: requester})
		require.NoError(t, err)
		require.Equal(t, "alice", record.RevokedBy)
	}
	loadOnce(t, list)

	restarted, err := Open(catalogtest.New(t), catalog.CacheFile{FS: vfs.Default, Path: cachePath}, slog.Default())
	require.NoError(t, err)
	require.True(t, restarted.IsRevoked(pki.Identity{Serial: "abc"}))
	loadOnce(t, restarted)
	require.True(t, restarted.IsRevoked(pki.Identity{Serial: "abc"}))
	require.False(t, restarted.IsRevoked(pki.Identity{Serial: "abd"}))
}

func TestEmptyNodeLearnsRevocationThatRestoredCatalogLacked(t *testing.T) {
	cachePath, expected := filepath.Join(t.TempDir(), "cache"), Record{Serial: "abc", Time: 1, RevokedBy: "alice"}
	list, err := Open(catalogtest.New(t), catalog.CacheFile{FS: vfs.Default, Path: cachePath}, slog.Default())
	require.NoError(t, err)
	_, err = list.AddRecord(t.Context(), expected)
	require.NoError(t, err)
	loadOnce(t, list)

	restored := catalogtest.New(t)
	for _, path := range []string{cachePath, filepath.Join(t.TempDir(), "cache")} {
		list, err = Open(restored, catalog.CacheFile{FS: vfs.Default, Path: path}, slog.Default())
		require.NoError(t, err)
		loadOnce(t, list)
		require.True(t, list.IsRevoked(pki.Identity{Serial: "abc"}))
	}
	records, err := list.ListRecords(t.Context())
	require.NoError(t, err)
	require.Len(t, records, 1)
	require.Equal(t, expected, records[0].Value)
}

func openWithEmptyCatalog(t *testing.T, disk vfs.FS) *List {
	list, err := Open(catalogtest.New(t), catalog.CacheFile{FS: disk, Path: "/revocations"}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return list
}

func TestRevocationSurvivesCorruptionOfEachFileInTurn(t *testing.T) {
	disk := vfs.NewMem()
	list := openWithEmptyCatalog(t, disk)
	_, err := list.AddRecord(t.Context(), Record{Serial: "abc"})
	require.NoError(t, err)
	for _, path := range []string{"/revocations", "/revocations.copy", "/revocations"} {
		loadOnce(t, list)
		require.NoError(t, fileio.ReplaceFile(disk, path, make([]byte, 64)))
		list = openWithEmptyCatalog(t, disk)
		require.True(t, list.IsRevoked(pki.Identity{Serial: "abc"}), path)
	}
}

func TestRevocationIsSavedOnceTheDiskHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if isFull.Load() {
				return unix.ENOSPC
			}
			return nil
		}))
		list := openWithEmptyCatalog(t, disk)
		_, err := list.AddRecord(t.Context(), Record{Serial: "abc"})
		require.NoError(t, err)
		isFull.Store(true)
		go func() { _ = list.Run(t.Context(), func() {}) }() // It returns the error of the context.
		time.Sleep(time.Minute)
		isFull.Store(false)
		time.Sleep(time.Minute)
		require.True(t, openWithEmptyCatalog(t, disk).IsRevoked(pki.Identity{Serial: "abc"}))
	})
}
