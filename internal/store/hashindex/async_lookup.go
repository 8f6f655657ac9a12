package hashindex

import (
	"errors"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// maxPrefetchedEntryCount is the size, 64 MiB, up to which an index is assumed to fit in the page cache.
const maxPrefetchedEntryCount = 64 << 20 / entrySize

// errPagePending makes a lookup continue without one of its hashes.
var errPagePending = errors.New("index page is not loaded")

type pageAddress struct {
	segment *segment
	offset  int64
}

// asyncLookup repeats a lookup in one version until it needs no page beyond those that it has read.
type asyncLookup struct {
	version *version
	policy  fileio.CachePolicy
	hashes  []block.Hash
	done    func([]Entry, error)
	pages   map[pageAddress][]byte
	buffers []fileio.DirectBuffer
	missing []pageAddress
}

// StartGetMany is GetMany with a callback, under the rules of fileio.StartReads. It retains hashes until then.
func (x *Index) StartGetMany(hashes []block.Hash, done func([]Entry, error)) {
	lookup := &asyncLookup{version: x.acquireVersion(), policy: fileio.PrefetchRepeated, hashes: hashes, done: done}
	if x.liveCount.Load() <= maxPrefetchedEntryCount {
		lookup.policy = fileio.PrefetchNeighbors
	}
	lookup.findEntries()
}

func (l *asyncLookup) findEntries() {
	l.missing = nil
	entries, err := l.version.findAllEntries(l.hashes, l.copyPage)
	if err != nil || len(l.missing) == 0 {
		l.finishLookup(entries, err)
		return
	}
	reads := make([]fileio.Read, len(l.missing))
	for i, address := range l.missing {
		reads[i] = fileio.Read{Reader: address.segment.reader, Offset: address.offset, Length: pageSize}
	}
	fileio.StartReads(reads, l.policy, func(buffer fileio.DirectBuffer) {
		if l.buffers = append(l.buffers, buffer); l.pages == nil {
			l.pages = make(map[pageAddress][]byte, len(reads))
		}
		for i, address := range l.missing {
			if reads[i].Err != nil {
				l.finishLookup(nil, address.segment.convertReadError(reads[i].Err, address.offset+pageSize))
				return
			}
			l.pages[address] = reads[i].Bytes
		}
		l.findEntries()
	})
}

// copyPage is a readFunc.
func (l *asyncLookup) copyPage(s *segment, buffer []byte, offset int64) error {
	if content, isLoaded := l.pages[pageAddress{s, offset}]; isLoaded {
		copy(buffer, content)
		return nil
	}
	if err := s.reader.ReadCached(buffer, offset); err != nil {
		l.missing = append(l.missing, pageAddress{s, offset})
		return errPagePending
	}
	return nil
}

func (l *asyncLookup) finishLookup(entries []Entry, err error) {
	for _, buffer := range l.buffers {
		buffer.Release()
	}
	l.version.release()
	l.done(entries, err)
}
