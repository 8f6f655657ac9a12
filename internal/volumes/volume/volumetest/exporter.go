package volumetest

import (
	"context"
	"sync"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// Exporter is a volume.Exporter that hands the backends to a test. It is safe for concurrent use.
type Exporter struct {
	mutex    sync.Mutex
	backends map[id.Attachment]volume.Backend
	failure  error
	hooks    DeviceHooks
}

// DeviceHooks replace the behavior of an Exporter's devices. Each may block, or be nil.
type DeviceHooks struct {
	// Attach runs in each Export with a device.
	Attach   func(context.Context) error
	FindUser func(context.Context) (string, error)
}

// NewExporter returns an Exporter without exports.
func NewExporter() *Exporter { return &Exporter{backends: map[id.Attachment]volume.Backend{}} }

// Export implements volume.Exporter.
func (e *Exporter) Export(ctx context.Context, export volume.Export, backend volume.Backend) (volume.ExportInfo, error) {
	if attach := e.getHooks().Attach; attach != nil && export.Device {
		if err := attach(ctx); err != nil {
			return volume.ExportInfo{}, err
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.failure != nil {
		return volume.ExportInfo{}, e.failure
	}
	e.backends[export.Attachment] = backend
	info := volume.ExportInfo{URI: "test:" + export.Attachment.String()}
	if export.Device {
		info.Device = "device:" + export.Attachment.String()
	}
	return info, nil
}

// Unexport implements volume.Exporter.
func (e *Exporter) Unexport(export volume.Export) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.backends, export.Attachment)
}

// FindDeviceUser implements volume.Exporter. Without a hook, nothing uses a device.
func (e *Exporter) FindDeviceUser(ctx context.Context, _ volume.Export) (string, error) {
	if findUser := e.getHooks().FindUser; findUser != nil {
		return findUser(ctx)
	}
	return "", nil
}

// SetDeviceHooks applies to later calls.
func (e *Exporter) SetDeviceHooks(hooks DeviceHooks) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hooks = hooks
}

func (e *Exporter) getHooks() DeviceHooks {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.hooks
}

// PruneDevices implements volume.Exporter.
func (e *Exporter) PruneDevices(func(id.Volume, id.Attachment) (bool, error)) error { return nil }

// GetBackend returns nil if attachment is not exported.
func (e *Exporter) GetBackend(attachment id.Attachment) volume.Backend {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.backends[attachment]
}

// SetFailure makes Export return err, or succeed if err is nil.
func (e *Exporter) SetFailure(err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.failure = err
}
