package voter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func (c *testCluster) getReplicaPath(index int) string {
	return filepath.Join(c.settings[index].Directory, replicaDirectoryName)
}

// terminateNodes stops nodes gracefully, which commits their databases.
func (c *testCluster) terminateNodes(indexes ...int) {
	for _, index := range indexes {
		c.signalNodes(syscall.SIGTERM, index)
		require.Zero(c.t, c.waitForExit(index))
	}
}

func overwriteBytes(t *testing.T, path string, offset int, content []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(content, int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestFlippedPageBitsAreDetectedOrHarmless(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	for index := range 40 {
		c.createVolume(fmt.Sprint("volume-", index))
	}
	c.terminateNodes(0)
	path := datadir.ToBackendFileName(c.getReplicaPath(0))
	listKeys := func() (keys []string, err error) {
		_, err = inspectDatabase(path, func(change catalog.Entry) { keys = append(keys, change.Key) })
		return keys, err
	}
	expected, listErr := listKeys()
	content, err := os.ReadFile(path)
	require.NoError(t, errors.Join(listErr, err))
	detectedCount, pageBytes, dataBytes := 0, os.Getpagesize(), len(bytes.TrimRight(content, "\x00"))
	for pageOffset := 2 * pageBytes; pageOffset < dataBytes; pageOffset += pageBytes {
		for bit := range 8 * 32 { // The page header and the first element.
			offset := pageOffset + bit/8
			overwriteBytes(t, path, offset, []byte{content[offset] ^ 1<<(bit%8)})
			if actual, err := listKeys(); err == nil {
				require.Equal(t, expected, actual, "bit %d of the page at offset %d", bit, pageOffset)
			} else {
				detectedCount++
			}
			overwriteBytes(t, path, offset, content[offset:][:1])
		}
	}
	require.NotZero(t, detectedCount)
}

func TestDamageInTheMiddleOfALogIsNotItsEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	for _, name := range []string{"first", "second", "third", "fourth", "fifth"} {
		c.createVolume(name)
	}
	_, err := c.catalog.Transact(c.ctx, func(tx *catalog.Transaction) error {
		return catalog.NewCollection[[]byte](c.catalog, "padding").Write(tx, "last", bytes.Repeat([]byte{1}, 4096))
	})
	require.NoError(t, err)
	c.killNodes(0)
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(c.getReplicaPath(0)), "*.wal"))
	require.NoError(t, err)
	original, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	findFrame := func(key string) (offset int) {
		for end := 0; end <= bytes.Index(original, []byte(key)); {
			offset, end = end, end+8+(int(binary.LittleEndian.Uint32(original[end:]))+7)&^7
		}
		return offset
	}
	first, last := findFrame("volume-name/first"), findFrame("padding/last")
	for name, testCase := range map[string]struct {
		damage                    func(content []byte)
		salvageErr, inspectionErr error
	}{
		"flipped length":  {func(content []byte) { content[first+2] ^= 0x10 }, errDamagedLog, errDamagedReplica},
		"zeroed length":   {func(content []byte) { clear(content[first:][:512]) }, errDamagedLog, errDamagedReplica},
		"torn last write": {damage: func(content []byte) { clear(content[(last+2048)&^511:]) }},
		"gap in the last write": {damage: func(content []byte) {
			clear(content[(last+2048)&^511:][:512])
			clear(content[last+8+int(binary.LittleEndian.Uint32(content[last:])):])
		}, salvageErr: errDamagedLog},
	} {
		content := slices.Clone(original)
		testCase.damage(content)
		overwriteBytes(t, paths[0], 0, content)
		_, err := SalvageReplica(c.settings[0].Directory, 1, false)
		require.ErrorIs(t, err, testCase.salvageErr, name)
		_, err = inspectReplica(c.getReplicaPath(0), slog.Default())
		require.ErrorIs(t, err, testCase.inspectionErr, name)
	}
}

// removeRecords leaves a valid database that lacks every record with text.
func removeRecords(t *testing.T, path, text string) {
	syscall.ForkLock.RLock() // A child that a parallel test forks would keep the database locked until its exec.
	defer syscall.ForkLock.RUnlock()
	database, err := bolt.Open(path, 0o600, &bolt.Options{NoFreelistSync: true})
	require.NoError(t, err)
	err = database.Update(func(tx *bolt.Tx) (err error) {
		cursor := tx.Bucket(schema.Key.Name()).Cursor()
		for key, value := cursor.First(); key != nil && err == nil; key, value = cursor.Next() {
			if bytes.Contains(value, []byte(text)) {
				err = cursor.Delete()
				cursor.First()
			}
		}
		return err
	})
	require.NoError(t, errors.Join(err, database.Close()))
}

func TestReplicaThatLacksARecordServesNoClientAndIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.killNodes(3, 4) // The cold start then uses the replicas of the others.
	c.createVolume("committed")
	c.terminateNodes(0)
	c.killNodes(1, 2)
	removeRecords(t, datadir.ToBackendFileName(c.getReplicaPath(0)), "committed")
	client, err := connectClient(c.settings[0].Credential, catalog.ClientConfig{ListVoters: func() []string { return []string{c.settings[0].Address} }})
	require.NoError(t, err)
	defer client.Close()
	c.startNodes(c.listIndexes()...)
	volumes, err := catalog.New(client).ListVolumes(c.ctx)
	require.NoError(t, err)
	require.Len(t, volumes, 1)
}

func TestLeaderReplacesItsCorruptReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.createVolume("committed")
	leader := c.findLeader()
	follower := c.listIndexes(leader)[0]
	c.killNodes(follower)
	c.startNodes(follower) // The copy commits the leader's database.
	c.waitUntilUp(follower)
	c.killNodes(follower)
	path := datadir.ToBackendFileName(c.getReplicaPath(leader))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(content, []byte("committed")))
	for offset := bytes.LastIndex(content, []byte("committed")); offset >= 0; offset = bytes.LastIndex(content[:offset], []byte("committed")) {
		overwriteBytes(t, path, offset, []byte("b"))
	}
	c.startNodes(follower)
	c.waitUntil("all voters run", func() bool {
		status := c.service.GetStatus(c.ctx)
		return status.Available && len(status.Problems) == 0
	})
	c.requireVolumes("committed")
}

func TestVotersWithoutTheirDisksCreateNoSecondCatalog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, time.Hour)
	for _, index := range []int{0, 2} { // One marker suffices.
		c.settings[index].MarkerDirectory = ""
	}
	c.formCatalog()
	c.createVolume("original")
	c.stopObserver()
	c.killNodes(0, 1, 2)
	mountDisks := c.copyDisks(0, 1, 2)
	c.clearDisks(0, 1, 2, 3)
	c.reinstallMachines(3)
	c.startObserver()
	c.startNodes(0, 1, 2)
	c.waitForStatusMessage("the cluster has run before")
	c.killNodes(0, 1, 2)
	mountDisks()
	c.startNodes(0, 1, 2)
	c.requireVolumes("original")
}

func TestColdStartWritesCachedFilesAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	c.createVolume("committed")
	c.killNodes(0)
	path, oldTime := filepath.Join(c.getReplicaPath(0), incarnationFileName), time.Unix(1, 0) // etcd does not write this file.
	require.NoError(t, os.Chtimes(path, oldTime, oldTime))
	c.startNodes(0)
	c.requireVolumes("committed")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, info.ModTime().After(oldTime))
}
