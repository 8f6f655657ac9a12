package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// exporter serves each attachment over NBD on a Unix socket of its own, whose
// path is the same after a restart, and as a block device on request. It implements volume.Exporter.
type exporter struct {
	directory SocketDirectory
	devices   DeviceSet
	metrics   *blockio.Metrics
	memory    *scheduling.MemoryBudget
	logger    *slog.Logger

	mutex   sync.Mutex
	exports map[id.Attachment]*export // nil after Close.
}

type export struct {
	backend  volume.Backend
	server   *nbd.Server
	metrics  *blockio.Metrics
	logger   *slog.Logger
	listener net.Listener
	// serving ends once the socket is unlinked.
	serving sync.WaitGroup
}

func newExporter(directory SocketDirectory, devices DeviceSet, metrics *blockio.Metrics, memory *scheduling.MemoryBudget, logger *slog.Logger) *exporter {
	return &exporter{directory: directory, devices: devices, metrics: metrics, memory: memory, logger: logger, exports: map[id.Attachment]*export{}}
}

// Export implements volume.Exporter.
func (e *exporter) Export(ctx context.Context, request volume.Export, backend volume.Backend) (volume.ExportInfo, error) {
	info, err := e.exportSocket(request, backend)
	if err != nil || !request.Device {
		return info, err
	}
	info.Device, err = e.devices.Attach(ctx, getDeviceKey(request), backend, request.SectorSize)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil { // Close has begun, or backend has stopped.
		return volume.ExportInfo{}, fmt.Errorf("%w: it has stopped serving the block device; see `varve cluster status`, and repeat the command", volume.ErrNodeUnavailable)
	} else if err != nil {
		return volume.ExportInfo{}, fmt.Errorf("%w: %w", volume.ErrDeviceUnavailable, err)
	}
	return info, nil
}

// exportSocket keeps the connections of an attachment that is already exported with the same backend.
func (e *exporter) exportSocket(request volume.Export, backend volume.Backend) (volume.ExportInfo, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.exports == nil {
		return volume.ExportInfo{}, fmt.Errorf("%w: it is stopping", volume.ErrNodeUnavailable)
	}
	path := e.directory.GetPath(request.Attachment)
	info := volume.ExportInfo{URI: nbd.FormatURI(path, request.Name)}
	if existing := e.exports[request.Attachment]; existing != nil && existing.backend == backend {
		return info, e.ensureListening(request.Attachment, existing)
	}
	e.removeExport(request.Attachment)
	logger := e.logger.With("volume", request.Name)
	metrics := e.metrics.OpenVolume(request.Name)
	server := nbd.NewServer(backend, nbd.Options{ExportName: request.Name, Logger: logger, Metrics: metrics, Memory: e.memory})
	added := &export{backend: backend, server: server, metrics: metrics, logger: logger}
	if err := e.ensureListening(request.Attachment, added); err != nil {
		metrics.CloseVolume()
		return volume.ExportInfo{}, err
	}
	e.exports[request.Attachment] = added
	return info, nil
}

// ensureListening creates the socket of an export, also after it was deleted. The connections stay open.
func (e *exporter) ensureListening(attachment id.Attachment, exported *export) error {
	if exported.listener != nil {
		if e.directory.HasSocket(attachment) {
			return nil
		}
		_ = exported.listener.Close() // It unlinks the path, so it must precede the next Listen.
		exported.serving.Wait()
		exported.listener = nil
	}
	listener, err := e.directory.Listen(attachment)
	if err != nil {
		return err
	}
	exported.listener = listener
	exported.serving.Go(func() {
		if err := exported.server.Serve(listener); err != nil && !errors.Is(err, net.ErrClosed) {
			exported.logger.Error("NBD server stopped accepting connections", "error", err)
		}
	})
	return nil
}

// Unexport closes the socket and the connections of an attachment, and suspends its device.
func (e *exporter) Unexport(request volume.Export) {
	e.devices.Suspend(getDeviceKey(request))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removeExport(request.Attachment)
}

func (e *exporter) removeExport(attachment id.Attachment) {
	removed := e.exports[attachment]
	if removed == nil {
		return
	}
	delete(e.exports, attachment)
	if err := removed.server.Close(); err != nil {
		e.logger.Warn("cannot close the NBD server", "attachment", attachment, "error", err)
	}
	removed.serving.Wait()
	removed.metrics.CloseVolume()
}

func (e *exporter) getMetrics(attachment id.Attachment) *blockio.Metrics {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if exported := e.exports[attachment]; exported != nil {
		return exported.metrics
	}
	return e.metrics
}

// Close ends all exports, suspends the devices and removes the directory. It is idempotent.
func (e *exporter) Close() error {
	e.devices.Close()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for attachment := range e.exports {
		e.removeExport(attachment)
	}
	e.exports = nil
	return e.directory.Remove()
}
