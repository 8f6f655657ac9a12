package node

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// closedDeviceSet fails Attach as a device.Set does during and after Close.
type closedDeviceSet struct{ DeviceSet }

func (closedDeviceSet) Attach(context.Context, device.Key, blockio.Backend, block.SectorSize) (string, error) {
	return "", context.Canceled
}

func (closedDeviceSet) Close() {}

type memorySocketDirectory struct{ SocketDirectory }

func (memorySocketDirectory) GetPath(id.Attachment) string { return "/socket" }
func (memorySocketDirectory) Remove() error                { return nil }

func (memorySocketDirectory) Listen(id.Attachment) (net.Listener, error) {
	return bufconn.Listen(1), nil
}

func TestExportDuringShutdownReportsAnUnavailableNode(t *testing.T) {
	t.Parallel()
	exports := newExporter(memorySocketDirectory{}, closedDeviceSet{}, blockio.NewMetrics(nil), nil, slog.New(slog.DiscardHandler))
	_, err := exports.Export(t.Context(), volume.Export{Name: "data", Device: true}, nil)
	require.NoError(t, exports.Close())
	require.ErrorIs(t, err, volume.ErrNodeUnavailable)
	require.ErrorContains(t, err, "repeat the command")
}
