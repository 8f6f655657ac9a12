package logstore

import (
	"time"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// groupCapacity is the length of the largest group that fits in any file, between its first and its last page.
	groupCapacity = MinFileSize - 2*pageSize
	// minGroupCapacity holds the appends that usually arrive together.
	minGroupCapacity = 2 * MaxSmallBodySize
)

// group is a set of entries that share one write and one sync.
type group struct {
	// The payloads of sectors hold streamSize bytes of entries.
	sectors    fileio.DirectBuffer
	streamSize int
	entries    []queuedEntry
	waiters    []func(error)
	// isEncoding is true while an append copies its entry without the mutex.
	isEncoding bool
	// firstSmallTime is the arrival of the first small append, or zero if there is none.
	firstSmallTime time.Time

	// These fields are set when the group leaves the queue. Without a file, it has only err.
	file                *logFile
	record              fileRecord
	offset, writeLength int
	syncedEnd           int
	usesPages           bool
	startTime           time.Time
	isDone              bool
	err                 error
}

// queuedEntry has a location with no file, whose offset is relative to the group.
type queuedEntry struct {
	segment  *segment
	location location
}

func (g *group) computeLength(addedStreamSize int) int {
	_, length := convertToFileRange(0, g.streamSize+addedStreamSize)
	return length
}

func (g *group) canAdd(streamSize int) bool {
	return !g.isEncoding && g.computeLength(streamSize) <= len(g.sectors.Bytes)
}

func (g *group) getEndOffset() int { return g.offset + alignUp(g.writeLength) }

// encode returns the bytes to write. Each group starts on a page of its own, so a torn write cannot damage an earlier one.
func (g *group) encode() []byte {
	data, length := g.sectors.Bytes[:g.writeLength], endGroup(g.sectors.Bytes, g.streamSize)
	completeTrailers(data[:length], g.offset, g.record.Key, g.record.Generation, g.syncedEnd/pageSize)
	encodeFiller(data[length:], g.offset+length, g.record.Key)
	return data
}

// encodeEndPage returns the first page of an unwritten file in which g is synced. It overwrites g.sectors.
func (g *group) encodeEndPage() []byte {
	page := g.sectors.Bytes[:pageSize]
	clear(page)
	completeTrailers(page, 0, g.record.Key, g.record.Generation, g.getEndOffset()/pageSize)
	return page
}

// startWrite runs done on another goroutine once a start would notice the loss of g.
func (g *group) startWrite(done func(error)) {
	if g.file == nil {
		go done(g.err)
		return
	}
	g.file.startSyncedWrite(g.encode(), g.offset, func(err error) {
		if err == nil && g.record.IsUnwritten {
			g.file.startSyncedWrite(g.encodeEndPage(), 0, done)
		} else {
			done(err)
		}
	})
}
