package volume

import (
	"context"
	"fmt"
	"sync"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/scheduling"
	"github.com/varve-storage/varve/internal/volume/datapath"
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

	// exportMutex serializes the calls of exporter, which may be slow.
	exportMutex  sync.Mutex
	export       Export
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
func (a *localAttachment) exportWriter(needsDevice bool) (Attachment, error) {
	a.exportMutex.Lock()
	defer a.exportMutex.Unlock()
	if a.isUnexported {
		return Attachment{}, newDetachedError(a.export.Name)
	}
	export := a.export
	export.Device = export.Device || needsDevice
	info, err := a.exporter.Export(export, a.getWriter())
	if err != nil {
		return Attachment{}, fmt.Errorf("export volume %q on node %s: %w", export.Name, a.node, err)
	}
	a.export.Device = export.Device
	return Attachment{ExportInfo: info, ID: export.Attachment, Node: a.node, Epoch: a.epoch}, nil
}

func (a *localAttachment) getExport() Export {
	a.exportMutex.Lock()
	defer a.exportMutex.Unlock()
	return a.export
}

func (a *localAttachment) unexportWriter() {
	a.exportMutex.Lock()
	defer a.exportMutex.Unlock()
	if !a.isUnexported {
		a.isUnexported = true
		a.exporter.Unexport(a.export)
	}
}
