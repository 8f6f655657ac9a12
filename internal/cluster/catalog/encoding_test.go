package catalog

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryFlippedBitIsDetected(t *testing.T) {
	entry, err := newEntry("volume/1", Volume{Name: "v"})
	require.NoError(t, err)
	require.ErrorIs(t, Entry{Key: "volume/3", Value: entry.Value}.VerifyChecksum(), ErrCorrupt)
	for bit := range 8 * len(entry.Value) {
		damaged := Entry{Key: entry.Key, Value: slices.Clone(entry.Value)}
		damaged.Value[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, decodeValue(damaged, &Volume{}), ErrCorrupt)
	}
}

func TestCacheFileIgnoresCorruptionButRefusesUnknownVersion(t *testing.T) {
	path, logger := filepath.Join(t.TempDir(), "cache"), slog.New(slog.DiscardHandler)
	var loaded int
	require.NoError(t, LoadCacheFile(path, &loaded, logger))
	entry, err := newEntry("cache", 7)
	require.NoError(t, err)
	entry.Value[versionOffset] = fencedFormatVersion + 1
	require.NoError(t, os.WriteFile(path, entry.Value, 0o600))
	require.NoError(t, LoadCacheFile(path, &loaded, logger))
	require.Zero(t, loaded)

	binary.LittleEndian.PutUint32(entry.Value, entry.computeChecksum())
	require.NoError(t, os.WriteFile(path, entry.Value, 0o600))
	require.ErrorIs(t, LoadCacheFile(path, &loaded, logger), ErrUnknownFormat)

	require.NoError(t, SaveCacheFile(path, 7))
	require.NoError(t, LoadCacheFile(path, &loaded, logger))
	require.Equal(t, 7, loaded)
}

func FuzzDecodeBackup(f *testing.F) {
	volume, err := newEntry("volume/1", Volume{Name: "v", Attachment: &Attachment{Node: "n"}})
	require.NoError(f, err)
	seed, err := EncodeBackup(Backup{Entries: []Entry{volume}})
	require.NoError(f, err)
	f.Add(seed[bodyOffset:])
	f.Fuzz(func(t *testing.T, body []byte) {
		file := Entry{Key: backupKey, Value: slices.Concat(seed[:bodyOffset], body)}
		binary.LittleEndian.PutUint32(file.Value, file.computeChecksum())
		backup, err := DecodeBackup(file.Value)
		if err != nil {
			return
		}
		first, _ := backup.ListRestoredEntries(1)
		second, _ := backup.ListRestoredEntries(1)
		require.Equal(t, first, second)
	})
}
