package nbd

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

// TestClientAgainstNbdkit checks the client against an independent server. The end-to-end
// tests check the server against independent clients.
func TestClientAgainstNbdkit(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "socket")
	server := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "nbdkit"), "--foreground", "--unix", socketPath, "memory", "1M")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	var client *Client
	require.Eventually(t, func() bool {
		var err error
		client, err = Dial(t.Context(), FormatURI(socketPath, ""))
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	defer func() { require.NoError(t, client.Close()) }()

	const half = testExportSize / 2
	require.EqualValues(t, testExportSize, client.GetSize())
	require.False(t, client.IsReadOnly())
	expected := append(make([]byte, half), generateBytes(1, half)...)
	require.NoError(t, client.Write(t.Context(), half, expected[half:]))
	require.NoError(t, client.Flush(t.Context()))
	actual := generateBytes(2, testExportSize)
	require.NoError(t, client.Read(t.Context(), 0, actual))
	require.True(t, bytes.Equal(expected, actual))
	extents, err := client.ListExtents(t.Context(), 0, testExportSize)
	require.NoError(t, err)
	require.Equal(t, []Extent{{half, false}, {half, true}}, extents)
	require.ErrorIs(t, client.Write(t.Context(), testExportSize, []byte{1}), ErrNoSpace)
}
