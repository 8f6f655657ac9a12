package scheduling

import "time"

// BulkWindowBytes is what a node keeps in flight for bulk writes without the shared rate.
const BulkWindowBytes = 1 << 20

// bulkWindow starts the next bulk writes when the previous ones have completed. The commits that meet
// one window set p99 at any rate, so a pause between windows would gain nothing.
type bulkWindow struct {
	// startedBytes were granted since the last completion of lastFlow, which has the newest grant.
	startedBytes int
	lastFlow     *Flow
	// limit keeps even the windows within budgetCongestion, as on a throttled disk.
	limit tokenBucket
}

// isOpen leaves the window of a peer's request to its sender.
func (w *bulkWindow) isOpen(f *Flow) bool {
	return f.class == ClassBulk && (f.maxDelay > 0 || w.startedBytes < BulkWindowBytes)
}

func (w *bulkWindow) noteGrant(f *Flow, byteCount int) {
	if f.class == ClassBulk && f.maxDelay == 0 {
		w.startedBytes, w.lastFlow = w.startedBytes+byteCount, f
	}
}

// NoteCompletion reports that all granted work of a flow of ClassBulk has completed. Without it, bulk writes get only the shared rate.
func (f *Flow) NoteCompletion() {
	f.updateState(func() {
		if s := f.scheduler; s.window.lastFlow == f {
			s.window.startedBytes, s.window.lastFlow = 0, nil
			s.dispatchGrants(time.Now())
		}
	})
}
