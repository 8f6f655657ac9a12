package datapath

import (
	"context"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// maxInheritedReadCount is more log reads than the mount of a clean file system needs.
const maxInheritedReadCount = 64

// inheritedLog is the log from which clients read. The tail of an earlier writer has neither a
// cache nor readahead, so its destage becomes urgent once they have read it maxInheritedReadCount times.
type inheritedLog struct {
	source       tail.Log
	tail         *logTail
	lastSequence id.Sequence
	readCount    atomic.Int64
}

func (l *inheritedLog) ReadPayloads(ctx context.Context, from, end id.Sequence, visit func(id.Sequence, []byte) error) error {
	if from <= l.lastSequence {
		l.countRead()
	}
	return l.source.ReadPayloads(ctx, from, end, visit)
}

func (l *inheritedLog) countRead() {
	readCount := l.readCount.Add(1)
	if readCount != maxInheritedReadCount {
		return
	}
	l.tail.mutex.Lock()
	defer l.tail.mutex.Unlock()
	if l.tail.published < l.lastSequence {
		l.tail.urgency.expediteThrough(l.lastSequence)
	}
}
