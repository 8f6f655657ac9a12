package volume

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

const stallSampleInterval = time.Second

// sampleStalls lets the first status after the start of a stall report it.
func (m *Manager) sampleStalls(ctx context.Context) error {
	for retry.SleepAligned(ctx, stallSampleInterval) == nil {
		m.DetectStalls()
	}
	return nil
}

// DetectStalls samples the writers and views of this node, and describes each one that is stalled. It does no I/O.
func (m *Manager) DetectStalls() (descriptions []string) {
	for _, attachment := range m.listAttachments() {
		if cause := attachment.sampleStall(); cause != "" {
			descriptions = append(descriptions, fmt.Sprintf("volume %s is stalled: %s", attachment.name, cause))
		}
	}
	descriptions = append(descriptions, m.localViews.stalls.detectStalls()...)
	slices.Sort(descriptions)
	return descriptions
}

func (a *localAttachment) sampleStall() string {
	a.mutex.Lock()
	writer, openError := a.writer, a.openError
	openWait := a.opening.RecordSample(writer == nil, 0)
	a.mutex.Unlock()
	switch {
	case writer != nil:
		return writer.SampleStall()
	case openWait < datapath.RequestStallTimeout:
		return ""
	case openError != nil:
		return fmt.Sprintf("its writer has failed to start for %s: %v", openWait, openError)
	}
	return fmt.Sprintf("its writer has waited %s for its log and index", openWait)
}

// viewStallDetector samples the exported views. It does not use viewSet.lock, which is held during catalog calls.
type viewStallDetector struct {
	mutex    sync.Mutex
	backends map[Export]*datapath.PastView
}

func (d *viewStallDetector) addView(view Export, backend *datapath.PastView) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.backends == nil {
		d.backends = map[Export]*datapath.PastView{}
	}
	d.backends[view] = backend
}

func (d *viewStallDetector) removeView(view Export) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.backends, view)
}

func (d *viewStallDetector) detectStalls() (descriptions []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for view, backend := range d.backends {
		if cause := backend.SampleStall(); cause != "" {
			descriptions = append(descriptions, fmt.Sprintf("a view of volume %s is stalled: %s", view.Name, cause))
		}
	}
	return descriptions
}
