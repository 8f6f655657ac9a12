package harness

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
)

const transferSize = 4 << 20

// Volume is the output of `varve volume show`.
type Volume struct {
	Name         string    `json:"name"`
	SizeBytes    uint64    `json:"size_bytes"`
	SectorSize   int       `json:"sector_size"`
	AttachedNode string    `json:"attached_node"`
	LogNodes     []string  `json:"log_nodes"`
	EarliestTime time.Time `json:"earliest_time"`
	Hydrated     bool      `json:"hydrated"`
	Epoch        uint64    `json:"epoch"`
}

// Attachment is the output of `varve volume attach`.
type Attachment struct {
	URI    string `json:"nbd_uri"`
	Node   string `json:"node"`
	Epoch  uint64 `json:"epoch"`
	Device string `json:"device"`
}

// CreateVolume runs `varve volume create`.
func (c *Cluster) CreateVolume(t testing.TB, name string, sizeBytes int, flags ...string) (volume Volume) {
	t.Helper()
	c.RunJSON(t, &volume, append([]string{"volume", "create", name, "--size", strconv.Itoa(sizeBytes)}, flags...)...)
	return volume
}

// ShowVolume runs `varve volume show`.
func (c *Cluster) ShowVolume(t testing.TB, name string) (volume Volume) {
	t.Helper()
	c.RunJSON(t, &volume, "volume", "show", name)
	return volume
}

// AttachVolume runs `varve volume attach`.
func (c *Cluster) AttachVolume(t testing.TB, name string, flags ...string) (attachment Attachment) {
	t.Helper()
	c.RunJSON(t, &attachment, append([]string{"volume", "attach", name}, flags...)...)
	return attachment
}

// CreateAndAttachVolume is CreateVolume followed by AttachVolume with attachFlags.
func (c *Cluster) CreateAndAttachVolume(t testing.TB, name string, sizeBytes int, attachFlags ...string) Attachment {
	t.Helper()
	c.CreateVolume(t, name, sizeBytes)
	return c.AttachVolume(t, name, attachFlags...)
}

// Dial opens an NBD connection that is closed when the test ends.
func (a Attachment) Dial(t testing.TB) *nbd.Client {
	t.Helper()
	client, err := nbd.Dial(NewContext(t), a.URI)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

// WriteBytes writes data through a connection of its own.
func (a Attachment) WriteBytes(t testing.TB, offset block.Offset, data []byte) {
	t.Helper()
	client := a.Dial(t)
	for part := range slices.Chunk(data, transferSize) {
		require.NoError(t, client.Write(NewContext(t), offset, part))
		offset += transferSize
	}
	require.NoError(t, client.Close())
}

// ReadBytes reads through a connection of its own.
func (a Attachment) ReadBytes(t testing.TB, offset block.Offset, length int) []byte {
	t.Helper()
	client, data := a.Dial(t), make([]byte, length)
	for part := range slices.Chunk(data, transferSize) {
		require.NoError(t, client.Read(NewContext(t), offset, part))
		offset += transferSize
	}
	require.NoError(t, client.Close())
	return data
}

// RequireContent requires the export to hold expected at offset.
func (a Attachment) RequireContent(t testing.TB, offset block.Offset, expected []byte) {
	t.Helper()
	actual := a.ReadBytes(t, offset, len(expected))
	if bytes.Equal(actual, expected) {
		return
	}
	index := 0
	for actual[index] == expected[index] {
		index++
	}
	t.Fatalf("at offset %d, %s holds %.16x, expected %.16x", int(offset)+index, a.URI, actual[index:], expected[index:])
}

// GenerateBytes returns new, incompressible data.
func GenerateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data) // crypto/rand.Read never returns an error.
	return data
}

// FormatTime formats instant as a TIME argument.
func FormatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }
