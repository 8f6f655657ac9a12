package volume

import (
	"context"
	"fmt"
	"sync"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

// localAttachment is the writer of one epoch on this node, with its export.
type localAttachment struct {
	name     string
	node     id.Node
	epoch    id.Epoch
	exporter Exporter
	// cancel aborts the writer or its takeover.
	cancel context.CancelFunc

	// These channels close in this order.
	predecessorStopped chan struct{} // No writer of an earlier epoch runs in this process.
	attempted          chan struct{} // The first attempt to open the writer has ended.
	stopped            chan struct{} // The writer serves no more reads.
	removed            chan struct{} // The export is gone.

	mutex     sync.Mutex
	writer    *datapath.Writer
	openError error
	opening   scheduling.ProgressWatch
	// Only the field Device of export changes.
	export Export
	// cancelExport aborts the call of exporter.Export that is running, if any.
	cancelExport  context.CancelFunc
	isUnexporting bool

	// exportMutex serializes the calls of exporter, which may be slow. It precedes mutex.
	exportMutex  sync.Mutex
	isUnexported bool
}

func (a *localAttachment) getWriter() *datapath.Writer {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.writer
}

func (a *localAttachment) getOpenError() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.openError
}

// setWriter records the outcome of an attempt to open the writer.
func (a *localAttachment) setWriter(writer *datapath.Writer, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.writer == nil && a.openError == nil {
		close(a.attempted)
	}
	a.writer, a.openError = writer, err
}

func (a *localAttachment) waitForWriter(ctx context.Context) (*datapath.Writer, error) {
	if err := notify.Wait(ctx, a.attempted); err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.writer, a.openError
}

// exportWriter exports the opened writer, or updates its export. An attachment keeps a device once it has one.
// The resize of a device may wait for a read that never ends, so unexportWriter and the end of the writer abort the call.
func (a *localAttachment) exportWriter(needsDevice bool) (Attachment, error) {
	a.exportMutex.Lock()
	defer a.exportMutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	a.mutex.Lock()
	export, writer, isUnexporting := a.export, a.writer, a.isUnexporting
	a.cancelExport = cancel
	a.mutex.Unlock()
	if isUnexporting {
		return Attachment{}, newDetachedError(export.Name)
	}
	go func() {
		_ = notify.Wait(ctx, writer.Stopped()) // It fails once ctx is canceled anyway.
		cancel()
	}()
	export.Device = export.Device || needsDevice
	info, err := a.exporter.Export(ctx, export, writer)
	if err != nil && ctx.Err() != nil {
		return Attachment{}, newDetachedError(export.Name)
	} else if err != nil {
		return Attachment{}, fmt.Errorf("export volume %q on node %s: %w", export.Name, a.node, err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.export.Device = export.Device
	return Attachment{ExportInfo: info, ID: export.Attachment, Node: a.node, Epoch: a.epoch}, nil
}

func (a *localAttachment) getExport() Export {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.export
}

func (a *localAttachment) unexportWriter() {
	a.mutex.Lock()
	if a.isUnexporting = true; a.cancelExport != nil {
		a.cancelExport()
	}
	a.mutex.Unlock()
	a.exportMutex.Lock()
	defer a.exportMutex.Unlock()
	if !a.isUnexported {
		a.isUnexported = true
		a.exporter.Unexport(a.getExport())
	}
}
