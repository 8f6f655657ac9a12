package node

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/device"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/nbd"
	"github.com/varve-storage/varve/internal/volume"
)

// maxSocketPathLength is the size of sockaddr_un.sun_path without its terminator.
const maxSocketPathLength = 107

// exporter serves each attachment over NBD on a Unix socket of its own, whose
// path is the same after a restart, and as a block device on request. It implements volume.Exporter.
type exporter struct {
	directory string
	devices   *device.Set
	metrics   *nbd.Metrics
	logger    *slog.Logger

	mutex   sync.Mutex
	exports map[id.Attachment]*export // nil after Close.
}

type export struct {
	backend volume.Backend
	server  *nbd.Server
	// serving ends once the socket is unlinked.
	serving sync.WaitGroup
}

// createSocketDirectory returns an empty, private subdirectory of
// runtimeDirectory. The lock on dataDirectory also guards it.
func createSocketDirectory(runtimeDirectory, dataDirectory string) (string, error) {
	parent, parentErr := filepath.Abs(cmp.Or(runtimeDirectory, fmt.Sprintf("/tmp/varve-%d", os.Geteuid())))
	dataPath, dataErr := filepath.Abs(dataDirectory)
	if err := errors.Join(parentErr, dataErr); err != nil {
		return "", err
	}
	directory := filepath.Join(parent, fmt.Sprintf("%.6x", sha256.Sum256([]byte(dataPath))))
	if excess := len(getSocketPath(directory, 0)) - maxSocketPathLength; excess > 0 {
		return "", fmt.Errorf("runtime directory %s is %d bytes too long for Unix sockets; pass a shorter --runtime-dir", parent, excess)
	}
	var attributes unix.Stat_t
	if err := cmp.Or(os.MkdirAll(parent, 0o700), unix.Lstat(parent, &attributes)); err != nil {
		return "", fmt.Errorf("runtime directory %s: %w", parent, err)
	}
	if int(attributes.Uid) != os.Geteuid() || attributes.Mode&0o022 != 0 {
		return "", fmt.Errorf("runtime directory %s is a symbolic link or writable by other users; pass a private --runtime-dir", parent)
	}
	return directory, cmp.Or(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
}

func getSocketPath(directory string, attachment id.Attachment) string {
	return filepath.Join(directory, attachment.String()+".sock")
}

func newExporter(directory string, devices *device.Set, metrics *nbd.Metrics, logger *slog.Logger) *exporter {
	return &exporter{directory: directory, devices: devices, metrics: metrics, logger: logger, exports: map[id.Attachment]*export{}}
}

// Export implements volume.Exporter.
func (e *exporter) Export(request volume.Export, backend volume.Backend) (volume.ExportInfo, error) {
	info, err := e.exportSocket(request, backend)
	if err != nil || !request.Device {
		return info, err
	}
	if info.Device, err = e.devices.Attach(getDeviceKey(request), backend); err != nil {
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
	path := getSocketPath(e.directory, request.Attachment)
	info := volume.ExportInfo{URI: nbd.FormatURI(path, request.Name)}
	if existing := e.exports[request.Attachment]; existing != nil && existing.backend == backend {
		return info, nil
	}
	e.removeExport(request.Attachment)
	listener, err := listenPrivately(path)
	if err != nil {
		return volume.ExportInfo{}, err
	}
	logger := e.logger.With("volume", request.Name)
	added := &export{backend: backend, server: nbd.NewServer(backend, nbd.Options{ExportName: request.Name, Logger: logger, Metrics: e.metrics})}
	added.serving.Go(func() {
		if err := added.server.Serve(listener); err != nil {
			logger.Error("NBD server stopped accepting connections", "error", err)
		}
	})
	e.exports[request.Attachment] = added
	return info, nil
}

func listenPrivately(path string) (net.Listener, error) {
	// A cleaner of /tmp may have removed the directory while it was empty.
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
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
	return os.RemoveAll(e.directory)
}
