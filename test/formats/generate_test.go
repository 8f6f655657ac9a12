package formats

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

var generatedRelease = flag.String("generate", "", "write testdata/`RELEASE`.tar.xz, which must not exist")

const (
	manifestFileName = "manifest.json"
	volumeName       = "data"
	volumeBytes      = 4 << 20
	// clockMargin separates an instant from the writes around it by more than the clock error.
	clockMargin = 100 * time.Millisecond
)

// manifest describes what a fixture holds.
type manifest struct {
	// States are in the order of time. The last is the content at the crash.
	States  []volumeState `json:"states"`
	EndTime time.Time     `json:"end_time"`
}

type volumeState struct {
	// Instant is a time or a snapshot name.
	Instant string `json:"instant"`
	SHA256  string `json:"sha256"`
}

func computeDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// generator computes the expected content from its own writes, never from reads.
type generator struct {
	attachment harness.Attachment
	content    []byte
	manifest   manifest
}

// writeRange writes compressible data in which no block repeats.
func (g *generator) writeRange(t *testing.T, offset, length int) {
	var data []byte
	for len(data) < length {
		data = append(data, bytes.Repeat(harness.GenerateBytes(8), block.Size/8)...)
	}
	g.writeBytes(t, offset, data[:length])
}

func (g *generator) writeBytes(t *testing.T, offset int, data []byte) {
	g.attachment.WriteBytes(t, block.Offset(offset), data)
	copy(g.content[offset:], data)
	g.recordPresent()
}

func (g *generator) zeroRange(t *testing.T, offset, length int) {
	require.NoError(t, g.attachment.Dial(t).Trim(harness.NewContext(t), block.Offset(offset), uint64(length)))
	clear(g.content[offset:][:length])
	g.recordPresent()
}

func (g *generator) recordPresent() {
	time.Sleep(clockMargin)
	g.recordState(harness.FormatTime(time.Now()))
	time.Sleep(clockMargin)
}

func (g *generator) recordState(instant string) {
	g.manifest.States = append(g.manifest.States, volumeState{Instant: instant, SHA256: computeDigest(g.content)})
}

// writeEachRecordKind logs references, compressed, uncompressed and partial blocks, and zeros.
func (g *generator) writeEachRecordKind(t *testing.T, offset int) {
	directBytes := readWriterMetric(t, "varve_volume_direct_bytes_total")
	harness.WaitUntil(t, "a write is direct", func() bool {
		g.writeRange(t, offset, 2<<20)
		return readWriterMetric(t, "varve_volume_direct_bytes_total") != directBytes
	})
	g.writeRange(t, offset+100, 3*block.Size)
	g.writeBytes(t, offset+8*block.Size, harness.GenerateBytes(block.Size))
	g.zeroRange(t, offset+16*block.Size+512, 20*block.Size)
}

func readWriterMetric(t *testing.T, name string) string {
	response, err := http.Get("http://" + getMetricsAddress(0) + "/metrics")
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	match := regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindSubmatch(body)
	require.NotNil(t, match, name)
	return string(match[1])
}

func TestGenerateFixture(t *testing.T) {
	if *generatedRelease == "" {
		t.Skip("needs -generate RELEASE")
	}
	archivePath, err := filepath.Abs(filepath.Join("testdata", *generatedRelease+".tar.xz"))
	require.NoError(t, err)
	require.NoFileExists(t, archivePath)
	cluster := newStoredCluster(t)
	killNodes := cluster.startNodes(t)
	g := generator{attachment: cluster.CreateAndAttachVolume(t, volumeName, volumeBytes, "--node", getNodeName(0)), content: make([]byte, volumeBytes)}
	cluster.Run(t, "volume", "hold", volumeName)
	g.recordPresent()
	g.writeEachRecordKind(t, 0)
	cluster.Run(t, "snapshot", "create", volumeName, "published")
	g.recordState("published")
	cluster.Run(t, "cluster", "gc") // Its compaction writes the hash index.

	publishedCount := readWriterMetric(t, "varve_volume_published_entries_total")
	g.writeEachRecordKind(t, 1<<20)
	require.Equal(t, publishedCount, readWriterMetric(t, "varve_volume_published_entries_total"), "the log tail must be unpublished")
	killNodes()

	g.manifest.EndTime = time.Now()
	encoded, err := json.MarshalIndent(g.manifest, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Directory, manifestFileName), encoded, 0o600))
	arguments := []string{"-cJf", archivePath, "--sparse", "--numeric-owner", "--exclude=*.pem", "-C", cluster.Directory, manifestFileName}
	for index := range nodeCount {
		arguments = append(arguments, getNodeName(index))
	}
	harness.RunProgram(t, "tar", arguments...)
}
