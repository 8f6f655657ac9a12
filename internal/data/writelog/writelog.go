// Package writelog replicates the unpublished writes of volumes.
//
// A volume's log is a chain of segments. The catalog lists up to five members for
// each, and a record is durable once any three have synced it. A Server is the
// member side; a Client recovers, reads and writes logs.
//
// Invariants:
//   - A request is reported durable only after all its records, and all earlier
//     ones, were synced by three members of a segment that the catalog lists.
//   - A member accepts appends and confirms a writer only for a segment that the same
//     process opened before the catalog listed it. A member that has restarted, or
//     has dropped the segment, therefore acts as sealed.
//   - A read is confirmed only by requests that were sent after it arrived. No clock takes part.
//   - From cluster version 3, a request is reported durable only after three members or the voters have agreed
//     with the clock that timestamped it. A closed segment lists the stored pauses during which its timestamps may be wrong.
//   - At most two segments of a volume are open, and one Writer created both, so
//     they hold the same batch at any sequence that they share.
//   - A closed segment ends on a request boundary, and its bounds never change.
//   - A record counts as absent only if no quorum can have synced it. No timeout proves that.
//   - A reply that a record is missing counts only while the process that gave it is registered.
package writelog

import (
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// MaxRecordSize is the largest payload of a record, in bytes.
	MaxRecordSize = 256<<10 + 4<<10
	// LeaseWait is the time after Recover by which the read lease of a writer of cluster version 2 has expired.
	LeaseWait = 550 * time.Millisecond

	quorumSize     = 3
	maxMemberCount = 5
)

var (
	// ErrFenced reports that the volume has a newer epoch or was removed.
	ErrFenced = errors.New("volume has a newer owner")
	// ErrClosed reports the use of a Writer after Close or Abort.
	ErrClosed = errors.New("log writer is closed")
	// ErrNotRecovered reports an open segment of another Writer.
	ErrNotRecovered = errors.New("log has an open segment")
	// ErrPublished reports that requested records were published, and freed, after the given catalog record.
	ErrPublished = errors.New("log records are already published")
	// ErrDataLost reports that all copies of an acknowledged record may be lost.
	ErrDataLost = transport.NewError(0x0111, "log records are lost (`varve volume salvage` accepts the loss)")
)

// Record is one log record. A request is one or more records, all but the last Continued.
type Record struct {
	Sequence  id.Sequence
	Continued bool
	Payload   []byte
}

// GetEnd returns the sequence after the last record that is published or in a closed segment.
func GetEnd(volume catalog.Volume) id.Sequence {
	end := volume.PublishedSequence + 1
	for _, segment := range volume.Segments {
		end = max(end, segment.End)
	}
	return end
}

// DropPublishedSegments removes the closed segments that have no unpublished record.
func DropPublishedSegments(volume *catalog.Volume) {
	volume.Segments = slices.DeleteFunc(slices.Clone(volume.Segments), func(segment catalog.Segment) bool {
		return segment.Closed && segment.End <= max(segment.First, volume.PublishedSequence+1)
	})
}

// ListDegradedMembers returns the members of the segments of volume that are down or have restarted, sorted by name.
func ListDegradedMembers(volume catalog.Volume, members *membership.Snapshot) []id.Node {
	var names []id.Node
	for _, segment := range volume.Segments {
		for _, member := range segment.Members {
			if node, _ := members.GetNode(member.Node); !node.Up || node.Boot != member.Boot {
				names = append(names, member.Node)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// HasOpenSegment reports whether a writer may still append to the log of volume and confirm reads.
func HasOpenSegment(volume catalog.Volume) bool { return len(listOpenSegments(volume)) > 0 }

func listOpenSegments(volume catalog.Volume) []catalog.Segment {
	return slices.DeleteFunc(slices.Clone(volume.Segments), func(segment catalog.Segment) bool { return segment.Closed })
}

// findOpenSegment returns a pointer into volume.Segments, or nil.
func findOpenSegment(volume *catalog.Volume, segmentID id.Segment) *catalog.Segment {
	for index, segment := range volume.Segments {
		if segment.ID == segmentID && !segment.Closed {
			return &volume.Segments[index]
		}
	}
	return nil
}
