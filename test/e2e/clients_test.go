package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestNBDClients(t *testing.T) {
	runOnSharedCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"nbdinfo":        testNbdinfo,
		"fio":            testFioVerify,
		"qemu-img":       testQemuImg,
		"ext4 restore":   testExt4ImageRestore,
		"request limits": testRequestLimits,
	})
}

func testNbdinfo(t *testing.T, cluster *harness.Cluster) {
	const size, dataOffset, dataLength = 2 << 40, 1 << 40, 3 * block.Size
	attachment := cluster.CreateAndAttachVolume(t, "nbdinfo", size)
	var info struct {
		Protocol string           `json:"protocol"`
		Exports  []map[string]any `json:"exports"`
	}
	require.NoError(t, json.Unmarshal([]byte(harness.RunProgram(t, "nbdinfo", "--json", "--list", attachment.URI)), &info))
	require.Equal(t, "newstyle-fixed", info.Protocol)
	require.Len(t, info.Exports, 1)
	require.Subset(t, info.Exports[0], map[string]any{
		"export-size": float64(size), "is_read_only": false, "contexts": []any{"base:allocation"},
		"can_flush": true, "can_fua": true, "can_trim": true, "can_zero": true, "can_multi_conn": true,
		"block_size_minimum": 1.0, "block_size_preferred": 4096.0, "block_size_maximum": float64(32 << 20),
	})

	attachment.WriteBytes(t, dataOffset, harness.GenerateBytes(dataLength))
	type extent struct{ Offset, Length, Type uint64 }
	var extents []extent
	require.NoError(t, json.Unmarshal([]byte(harness.RunProgram(t, "nbdinfo", "--json", "--map", attachment.URI)), &extents))
	const holeAndZero, dataEnd = 3, dataOffset + dataLength
	require.Equal(t, []extent{{0, dataOffset, holeAndZero}, {dataOffset, dataLength, 0}, {dataEnd, size - dataEnd, holeAndZero}}, extents)
}

func testFioVerify(t *testing.T, cluster *harness.Cluster) {
	runFio := func(attachment harness.Attachment, flags string) {
		arguments := strings.Fields(flags + ` --thread --verify=crc32c --verify_fatal=1 --size=16m
			--name=deep --rw=randwrite --bs=4k --iodepth=128
			--name=flushed --rw=randwrite --bs=4k --iodepth=1 --fsync=1 --offset=16m --size=2m
			--name=unaligned --rw=randwrite --bs=6656 --iodepth=32 --offset=32m
			--name=sequential --rw=write --bs=1m --iodepth=8 --offset=48m`)
		harness.RunProgram(t, "fio", append([]string{"--ioengine=nbd", "--uri=" + attachment.URI}, arguments...)...)
	}
	runFio(cluster.CreateAndAttachVolume(t, "fio", 64<<20, "--node", "a-0"), "")
	cluster.Run(t, "volume", "detach", "fio")
	runFio(cluster.AttachVolume(t, "fio", "--node", "a-1"), "--verify_only")
}

func testQemuImg(t *testing.T, cluster *harness.Cluster) {
	const size = 32 << 20
	content := harness.GenerateBytes(size)
	clear(content[5<<20+100 : 20<<20])
	rawPath, copyPath := filepath.Join(t.TempDir(), "source.raw"), filepath.Join(t.TempDir(), "copy.qcow2")
	require.NoError(t, os.WriteFile(rawPath, content, 0o600))

	attachment := cluster.CreateAndAttachVolume(t, "qemu", size)
	attachment.WriteBytes(t, 4<<20, harness.GenerateBytes(4<<20)) // The conversion must zero most of this.
	harness.RunProgram(t, "qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", rawPath, attachment.URI)
	attachment.RequireContent(t, 0, content)
	harness.RunProgram(t, "qemu-img", "convert", "-f", "raw", "-O", "qcow2", attachment.URI, copyPath)
	harness.RunProgram(t, "qemu-img", "compare", "-f", "raw", "-F", "qcow2", rawPath, copyPath)
}

func testExt4ImageRestore(t *testing.T, cluster *harness.Cluster) {
	const size = 64 << 20
	sourceFiles := filepath.Join(strings.TrimSpace(harness.RunProgram(t, "go", "env", "GOROOT")), "src", "runtime")
	originalPath, restoredPath := filepath.Join(t.TempDir(), "original.img"), filepath.Join(t.TempDir(), "restored.img")
	harness.RunProgram(t, "mkfs.ext4", "-q", "-b", "4096", "-d", sourceFiles, originalPath, "64M")

	attachment := cluster.CreateAndAttachVolume(t, "ext4", size, "--node", "a-2")
	harness.RunProgram(t, "nbdcopy", "--flush", originalPath, attachment.URI)
	beforeOverwrite := time.Now()
	overwritten := harness.GenerateBytes(size)
	attachment.WriteBytes(t, 0, overwritten)
	attachment.RequireContent(t, 0, overwritten)

	cluster.Run(t, "volume", "restore", "ext4", "--force", "--to", harness.FormatTime(beforeOverwrite))
	harness.RunProgram(t, "nbdcopy", cluster.AttachVolume(t, "ext4", "--node", "a-3").URI, restoredPath)
	harness.RunProgram(t, "cmp", originalPath, restoredPath)
	harness.RunProgram(t, "e2fsck", "-f", "-n", restoredPath)
}

func testRequestLimits(t *testing.T, cluster *harness.Cluster) {
	const size = 33 << 20
	attachment := cluster.CreateAndAttachVolume(t, "limits", size)
	client, ctx := attachment.Dial(t), harness.NewContext(t)
	expected := make([]byte, size)
	copy(expected[1:], harness.GenerateBytes(32<<20))
	require.NoError(t, client.Write(ctx, 1, expected[1:][:32<<20]))
	require.NoError(t, client.Trim(ctx, 4000, 10000))
	clear(expected[4000:][:10000])

	require.ErrorIs(t, client.Write(ctx, 0, make([]byte, 32<<20+1)), nbd.ErrInvalid)
	require.ErrorIs(t, client.Write(ctx, size-1, []byte{1, 2}), nbd.ErrNoSpace)
	require.ErrorIs(t, client.Trim(ctx, 0, size+1), nbd.ErrInvalid)
	require.NoError(t, client.Flush(ctx))
	attachment.RequireContent(t, 0, expected)
}
