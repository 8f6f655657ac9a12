package formats

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// clockMargin separates an instant from the writes around it by more than the clock error.
const clockMargin = 100 * time.Millisecond

// volumeWriter adds the states of one volume to a manifest. It computes them from its own writes, never from reads.
type volumeWriter struct {
	name       string
	manifest   *manifest
	cluster    *storedCluster
	attachment harness.Attachment
	content    []byte
}

func (m *manifest) createVolume(t *testing.T, cluster *storedCluster, name string, sizeBytes int, flags ...string) *volumeWriter {
	cluster.CreateVolume(t, name, sizeBytes, flags...)
	w := &volumeWriter{name: name, manifest: m, cluster: cluster, content: make([]byte, sizeBytes)}
	w.attachVolume(t)
	return w
}

func (w *volumeWriter) attachVolume(t *testing.T) {
	w.attachment = w.cluster.AttachVolume(t, w.name, "--node", getNodeName(0))
	w.recordPresent()
}

// writeRange writes compressible data in which no block repeats.
func (w *volumeWriter) writeRange(t *testing.T, offset, length int) {
	var data []byte
	for len(data) < length {
		data = append(data, bytes.Repeat(harness.GenerateBytes(8), block.Size/8)...)
	}
	w.writeBytes(t, offset, data[:length])
}

func (w *volumeWriter) writeBytes(t *testing.T, offset int, data []byte) {
	w.attachment.WriteBytes(t, block.Offset(offset), data)
	copy(w.content[offset:], data)
	w.recordPresent()
}

func (w *volumeWriter) zeroRange(t *testing.T, offset, length int) {
	require.NoError(t, w.attachment.Dial(t).Trim(harness.NewContext(t), block.Offset(offset), uint64(length)))
	clear(w.content[offset:][:length])
	w.recordPresent()
}

// createSnapshot also publishes the log.
func (w *volumeWriter) createSnapshot(t *testing.T, name string) {
	w.cluster.Run(t, "snapshot", "create", w.name, name)
	w.recordState(name)
}

func (w *volumeWriter) recordPresent() {
	time.Sleep(clockMargin)
	w.recordState(harness.FormatTime(time.Now()))
	time.Sleep(clockMargin)
}

func (w *volumeWriter) recordState(instant string) {
	state := volumeState{Instant: instant, SizeBytes: len(w.content), SHA256: computeDigest(w.content)}
	w.manifest.States[w.name] = append(w.manifest.States[w.name], state)
}

func (w *volumeWriter) getLastState() volumeState {
	states := w.manifest.States[w.name]
	return states[len(states)-1]
}

// writeEachRecordKind logs references, compressed, uncompressed and partial blocks, and zeros.
func (w *volumeWriter) writeEachRecordKind(t *testing.T, offset int) {
	directBytes := w.readMetric(t, "varve_volume_direct_bytes_total")
	harness.WaitUntil(t, "a write is direct", func() bool {
		w.writeRange(t, offset, 2<<20)
		return w.readMetric(t, "varve_volume_direct_bytes_total") != directBytes
	})
	w.writeRange(t, offset+100, 3*block.Size)
	w.writeBytes(t, offset+8*block.Size, harness.GenerateBytes(block.Size))
	w.zeroRange(t, offset+16*block.Size+512, 20*block.Size)
}

func (w *volumeWriter) readMetric(t *testing.T, name string) string {
	response, err := http.Get("http://" + w.cluster.getMetricsAddress(0) + "/metrics")
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	match := regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindSubmatch(body)
	require.NotNil(t, match, name)
	return string(match[1])
}
