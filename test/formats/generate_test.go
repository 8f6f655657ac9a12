package formats

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/test/e2e/harness"
)

var generatedRelease = flag.String("generate", "", "write testdata/`RELEASE`.tar.xz, which must not exist")

func TestGenerateFixture(t *testing.T) {
	if *generatedRelease == "" {
		t.Skip("needs -generate RELEASE")
	}
	archivePath, err := filepath.Abs(filepath.Join("testdata", *generatedRelease+".tar.xz"))
	require.NoError(t, err)
	require.NoFileExists(t, archivePath)
	m := &manifest{States: map[string][]volumeState{}, BackupStates: map[string]volumeState{}, Outputs: map[string]any{}, Fields: listStoredFields(t)}
	f := newFixture(t)
	f.main.writeConfiguration(t)
	killMain := f.main.startNodes(t)

	trimmed := m.writeTrimmedHistory(t, f.main)
	f.main.Run(t, "cluster", "hold")
	long := m.writeLongHistory(t, f.main)
	data := m.createVolume(t, f.main, "data", 4<<20, "--label", "team=shop", "--max-writes-per-second", "100000", "--max-write-bytes-per-second", "1GiB")
	f.main.Run(t, "volume", "hold", data.name)
	data.writeEachRecordKind(t, 0)
	data.createSnapshot(t, "published")
	f.main.Run(t, "volume", "clone", data.name, "deleted", "--at", "published")
	f.main.Run(t, "volume", "delete", "deleted")
	deleteSnapshotAndRevokeDriver(t, f.main, data.name)
	f.main.Run(t, "cluster", "backup", "--out", f.getBackupPath())
	backup, err := os.ReadFile(f.getBackupPath())
	require.NoError(t, err)
	require.True(t, bytes.Contains(backup, []byte(catalog.PinHeat)), "the catalog must pin a heat map")
	for _, volume := range []*volumeWriter{trimmed, long, data} {
		m.BackupStates[volume.name] = volume.getLastState()
	}
	f.main.Run(t, "cluster", "scrub")
	f.main.Run(t, "cluster", "gc") // Its compaction writes the hash index.

	f.source.writeConfiguration(t)
	killSource := f.source.startNodes(t)
	f.pairClusters(t, "1Mbit")
	m.createStandbys(t, f)
	m.interruptMove(t, f, killSource)
	f.main.Run(t, "schedule", "set", "daily", "--selector", "team=none", "--every", "1d", "--keep-count", "7")
	f.main.Run(t, "cluster", "lock", "--unlock-delay", "7d")
	m.recordOutputs(t, f.main)
	publishedCount := data.readMetric(t, "varve_volume_published_entries_total")
	data.writeEachRecordKind(t, 1<<20)
	require.Equal(t, publishedCount, data.readMetric(t, "varve_volume_published_entries_total"), "the log tail must be unpublished")
	killMain()

	m.EndTime = time.Now()
	encoded, err := json.MarshalIndent(m, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, manifestFileName), encoded, 0o600))
	harness.RunProgram(t, "tar", "-cf", archivePath, "--use-compress-program=xz --threads=1 --lzma2=preset=3,dict=192MiB", "--sparse", "--numeric-owner", "-C", f.directory, ".")
}

// writeTrimmedHistory returns a volume whose first write has expired.
func (m *manifest) writeTrimmedHistory(t *testing.T, cluster *storedCluster) *volumeWriter {
	w := m.createVolume(t, cluster, "trimmed", 1<<20, "--retention", "5s")
	w.writeRange(t, 0, 8*block.Size)
	w.writeRange(t, 0, 4*block.Size)
	writeTime := time.Now()
	harness.WaitUntil(t, "the writes have expired", func() bool {
		cluster.Run(t, "cluster", "gc")
		return cluster.ShowVolume(t, w.name).EarliestTime.After(writeTime)
	})
	cluster.Run(t, "volume", "hold", w.name)
	delete(m.States, w.name)
	w.recordPresent()
	w.writeRange(t, 0, block.Size)
	cluster.Run(t, "volume", "detach", w.name)
	return w
}

// writeLongHistory returns a volume with run pages, inner timeline pages, a checkpoint, a restore, a resize and a heat map.
func (m *manifest) writeLongHistory(t *testing.T, cluster *storedCluster) *volumeWriter {
	// There are more records than the 65,536 between checkpoints. Few distinct blocks keep the fixture small.
	const blockCount, passCount, contentCount = 4096, 18, 251
	w := m.createVolume(t, cluster, "long", blockCount*block.Size)
	var restoredInstant string
	var restoredContent []byte
	for pass := range passCount {
		data := make([]byte, len(w.content))
		for index := range blockCount {
			data[index*block.Size] = byte((index + pass) % contentCount)
		}
		if w.writeBytes(t, 0, data); pass == passCount/2 {
			restoredInstant, restoredContent = w.getLastState().Instant, data
		}
	}
	cluster.Run(t, "volume", "restore", w.name, "--to", restoredInstant, "--force")
	w.content = restoredContent
	w.attachVolume(t)
	w.content = append(w.content, make([]byte, block.Size)...)
	cluster.Run(t, "volume", "resize", w.name, "--size", strconv.Itoa(len(w.content)))
	w.writeRange(t, blockCount*block.Size, block.Size)
	client := w.attachment.Dial(t)
	for _, index := range rand.Perm(blockCount)[:1000] { // A detach saves the heat map only after many scattered reads.
		require.NoError(t, client.Read(t.Context(), block.Index(index).Offset(), make([]byte, block.Size)))
	}
	cluster.Run(t, "volume", "detach", w.name)
	return w
}

// deleteSnapshotAndRevokeDriver leaves a recoverable snapshot and a revocation.
func deleteSnapshotAndRevokeDriver(t *testing.T, cluster *storedCluster, volumeName string) {
	var credential struct{ Serial string }
	configPath := filepath.Join(t.TempDir(), "csi.yaml")
	cluster.RunJSON(t, &credential, "credential", "issue", "driver", "--role", "csi", "--out", configPath)
	cluster.Run(t, "--config", configPath, "snapshot", "create", volumeName, "csi-deleted")
	cluster.Run(t, "--config", configPath, "snapshot", "delete", volumeName, "csi-deleted")
	cluster.Run(t, "credential", "revoke", credential.Serial)
}

// createStandbys leaves a standby that follows, and one that is promoted.
func (m *manifest) createStandbys(t *testing.T, f *fixture) {
	createProtectedVolume := func(name string) *volumeWriter {
		w := m.createVolume(t, f.source, name, 1<<20)
		w.writeRange(t, 0, 8*block.Size)
		w.zeroRange(t, block.Size, 2*block.Size)
		f.source.Run(t, "standby", "create", name, "--to", f.main.name, "--wait")
		return w
	}
	following := createProtectedVolume("following")
	m.StandbyStates = map[string][]volumeState{following.name: m.States[following.name]}
	delete(m.States, following.name)

	promoted := createProtectedVolume("promoted")
	f.main.Run(t, "standby", "promote", promoted.name, "--accept-loss")
	promoted.cluster = f.main
	promoted.attachVolume(t)
	promoted.writeRange(t, 0, block.Size)
	f.main.Run(t, "volume", "detach", promoted.name)
}

// interruptMove leaves a completed move, and a hydrating one whose volume has a patch. It crashes the source.
func (m *manifest) interruptMove(t *testing.T, f *fixture, killSource func()) {
	f.main.CreateVolume(t, "departed", block.Size)
	f.main.Run(t, "volume", "move", "departed", "--to", f.source.name, "--wait")

	// The blocks are distinct and incompressible, so they take the link 30 s, but the archive stores them once.
	const blockCount = 1000
	data := bytes.Repeat(harness.GenerateBytes(block.Size), blockCount)
	for index := range blockCount {
		binary.LittleEndian.PutUint16(data[index*block.Size:], uint16(index))
	}
	w := m.createVolume(t, f.source, "imported", len(data))
	w.writeBytes(t, 0, data)
	f.source.Run(t, "volume", "move", w.name, "--to", f.main.name, "--warm", "0s")
	w.cluster = f.main
	w.attachVolume(t)
	w.writeRange(t, 0, block.Size)
	w.createSnapshot(t, "imported") // It pulls the index pages that the next one needs.
	killSource()
	for _, index := range []int{blockCount / 3, blockCount / 2, blockCount - 1} {
		w.writeRange(t, index*block.Size+100, 200)
	}
	w.createSnapshot(t, "patched")
	require.False(t, f.main.ShowVolume(t, w.name).Hydrated)
}

func (m *manifest) recordOutputs(t *testing.T, cluster *storedCluster) {
	changingFields := []string{"epoch", "log_nodes", "nbd_uri", "next_time", "bytes_per_second", "completed_fraction", "phase", "problem", "pulled_bytes", "remaining_time", "warm"}
	// An identical view is reused, so its ID shows that the record was read.
	commandLines := []string{"volume attach data --at published --node node-2", "volume list --all", "snapshot list --all", "volume moves --all", "cluster peers", "credential list-revoked", "schedule list"}
	for _, commandLine := range append(commandLines, "cluster audit --limit 10 --before "+harness.FormatTime(time.Now())) {
		m.Outputs[commandLine] = cluster.readOutput(t, commandLine)
		deleteFields(m.Outputs[commandLine], changingFields)
	}
}

func deleteFields(value any, names []string) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			deleteFields(element, names)
		}
	case map[string]any:
		for name, field := range value {
			if deleteFields(field, names); slices.Contains(names, name) {
				delete(value, name)
			}
		}
	}
}
