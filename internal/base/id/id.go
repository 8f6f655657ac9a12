// Package id defines the identifier and counter types that several layers share.
//
// Invariant: the zero value of every random identifier means "none", and
// NewRandom never returns it.
package id

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
)

// Node is a node's name. It is unique in a cluster and survives restarts and disk loss.
type Node string

// Catalog identifies a catalog from its creation on. A restore from a backup keeps it.
type Catalog string

// Directory identifies a data directory from its first use on. A copy of the directory has the same ID.
type Directory uint64

// Boot identifies one run of a node process. It is random at each start.
type Boot uint64

// Volume identifies a volume in one cluster. Unlike a name, it is never reused.
type Volume uint64

// Segment identifies one segment of a volume's write log.
type Segment uint64

// Attachment identifies one attachment of a volume. It survives restarts of the node.
type Attachment uint64

// Pin identifies a root that the garbage collector must retain.
type Pin uint64

// GCHold identifies one acquisition of a volume's GC hold.
type GCHold uint64

// Move identifies one transfer of a volume between clusters.
type Move uint64

// Lineage identifies a volume in every cluster that it moves to.
type Lineage uint64

// OwnershipEpoch rises whenever a lineage changes its cluster, or fails to.
type OwnershipEpoch uint64

// Epoch counts the takeovers of a volume. Only the writer of the newest epoch may write.
type Epoch uint64

// Sequence numbers the log records of a volume from 1, without gaps.
type Sequence uint64

// Generation counts garbage collection cycles. A block's GC stamp is a Generation.
type Generation uint64

// TableVersion counts the changes of the placement table.
type TableVersion uint64

// Partition is a range of block hashes, selected by their top bits.
type Partition uint32

// Revision is a position in the catalog's commit order.
type Revision int64

// NewRandom returns a random, non-zero identifier.
func NewRandom[T Directory | Boot | Volume | Segment | Attachment | Pin | GCHold | Move | Lineage]() T {
	var buffer [8]byte
	for {
		_, _ = rand.Read(buffer[:]) // crypto/rand.Read never returns an error.
		if value := binary.LittleEndian.Uint64(buffer[:]); value != 0 {
			return T(value)
		}
	}
}

func formatHex[T ~uint64](value T) string { return fmt.Sprintf("%016x", uint64(value)) }

func (d Directory) String() string  { return formatHex(d) }
func (b Boot) String() string       { return formatHex(b) }
func (v Volume) String() string     { return formatHex(v) }
func (s Segment) String() string    { return formatHex(s) }
func (a Attachment) String() string { return formatHex(a) }
func (p Pin) String() string        { return formatHex(p) }
func (m Move) String() string       { return formatHex(m) }
