package placement

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/id"
)

const formatVersion = 1

var (
	// ErrUnknownFormat reports a table that this release cannot read.
	ErrUnknownFormat = errors.New("unknown placement table format version")
	// ErrMalformed reports an encoding that violates the format.
	ErrMalformed = errors.New("malformed placement record")
)

// SortedSet is a strictly ascending list that is encoded as varint gaps.
type SortedSet[T ~uint32] []T

// MarshalBinary implements encoding.BinaryMarshaler.
func (s SortedSet[T]) MarshalBinary() ([]byte, error) {
	encoded := make([]byte, 0, len(s))
	var next T
	for _, value := range s {
		encoded = binary.AppendUvarint(encoded, uint64(value-next))
		next = value + 1
	}
	return encoded, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *SortedSet[T]) UnmarshalBinary(encoded []byte) error {
	*s = nil
	var next uint64
	for len(encoded) > 0 {
		gap, length := binary.Uvarint(encoded)
		if length <= 0 || gap >= math.MaxUint32-next {
			return fmt.Errorf("%w: invalid gap at set element %d", ErrMalformed, len(*s))
		}
		*s = append(*s, T(next+gap))
		next, encoded = next+gap+1, encoded[length:]
	}
	return nil
}

func (s SortedSet[T]) contains(value T) bool {
	_, exists := slices.BinarySearch(s, value)
	return exists
}

// storedTable is the CBOR body that follows the format version.
type storedTable struct {
	Version        id.TableVersion
	PartitionCount int
	Nodes          []Node
	// Targets has the bit-packed indexes into Nodes of each partition's owners and spares.
	Targets        []byte
	Former         map[id.Node]SortedSet[id.Partition]
	SuspendedSlots map[id.Node]SortedSet[uint32]

	IsZoneLimitRelaxed bool `cbor:",omitempty"`
	// Successors is the result of encodeSuccessors. A release that drops it only keeps former holders listed for longer.
	Successors []byte `cbor:",omitempty"`
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (t *Table) MarshalBinary() ([]byte, error) {
	stored := storedTable{
		Version:        t.Version,
		PartitionCount: t.GetPartitionCount(),
		Nodes:          t.listTargetNodes(),
		Former:         map[id.Node]SortedSet[id.Partition]{},
		SuspendedSlots: t.suspendedSlots,

		IsZoneLimitRelaxed: t.isZoneLimitRelaxed,
		Successors:         t.encodeSuccessors(),
	}
	storedIndexes := make([]NodeIndex, len(t.nodes))
	for index, node := range t.nodes {
		storedIndexes[index], _ = findNode(stored.Nodes, node.Name)
	}
	var targets []NodeIndex
	for partition := range id.Partition(stored.PartitionCount) {
		for _, target := range t.GetTargets(partition) {
			targets = append(targets, storedIndexes[target])
		}
		for _, former := range t.GetFormerHolders(partition) {
			name := t.nodes[former].Name
			stored.Former[name] = append(stored.Former[name], partition)
		}
	}
	stored.Targets = packIndexes(targets, stored.getIndexBits())
	body, err := cbor.Marshal(stored)
	return append([]byte{formatVersion}, body...), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Table) UnmarshalBinary(encoded []byte) error {
	if len(encoded) == 0 {
		return fmt.Errorf("%w: empty table", ErrMalformed)
	}
	if encoded[0] != formatVersion {
		return fmt.Errorf("%w %d, expected %d", ErrUnknownFormat, encoded[0], formatVersion)
	}
	var stored storedTable
	if err := cbor.Unmarshal(encoded[1:], &stored); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if err := stored.validateHeader(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	rows, err := stored.decodeRows()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	*t = *buildTable(stored.Version, stored.Nodes, rows)
	t.suspendedSlots, t.isZoneLimitRelaxed = stored.SuspendedSlots, stored.IsZoneLimitRelaxed
	return t.decodeSuccessors(stored.Successors)
}

func (s *storedTable) getIndexBits() int { return bits.Len(uint(len(s.Nodes) - 1)) }

func (s *storedTable) validateHeader() error {
	if err := errors.Join(ValidatePartitionCount(s.PartitionCount), validateNodes(s.Nodes)); err != nil {
		return err
	}
	if len(s.Former) > maxNodeCount {
		return fmt.Errorf("former holder count %d exceeds %d", len(s.Former), maxNodeCount)
	}
	for name, slots := range s.SuspendedSlots {
		if len(slots) > 0 && int(slots[len(slots)-1]) >= s.PartitionCount*OwnerCount {
			return fmt.Errorf("suspended slot %d of node %s is out of range", slots[len(slots)-1], name)
		}
	}
	return nil
}

func (s *storedTable) decodeRows() ([][]id.Node, error) {
	targetCount := min(len(s.Nodes), MaxTargetCount)
	slotCount := s.PartitionCount * targetCount
	if expected := (slotCount*s.getIndexBits() + 7) / 8; len(s.Targets) != expected {
		return nil, fmt.Errorf("targets have %d bytes, expected %d", len(s.Targets), expected)
	}
	rows := make([][]id.Node, s.PartitionCount)
	for slot, index := range unpackIndexes(s.Targets, s.getIndexBits(), slotCount) {
		partition := slot / targetCount
		if int(index) >= len(s.Nodes) || slices.Contains(rows[partition], s.Nodes[index].Name) {
			return nil, fmt.Errorf("partition %d has invalid or repeated node index %d", partition, index)
		}
		rows[partition] = append(rows[partition], s.Nodes[index].Name)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Former)) {
		for _, partition := range s.Former[name] {
			if int(partition) >= len(rows) || slices.Contains(rows[partition][:targetCount], name) {
				return nil, fmt.Errorf("former holder %s of partition %d is invalid", name, partition)
			}
			rows[partition] = append(rows[partition], name)
		}
	}
	return rows, nil
}

// packIndexes stores width bits of each index, least significant bit first.
func packIndexes(indexes []NodeIndex, width int) []byte {
	var packed []byte
	pending, pendingBits := uint32(0), 0
	for _, index := range indexes {
		pending |= uint32(index) << pendingBits
		for pendingBits += width; pendingBits >= 8; pendingBits -= 8 {
			packed, pending = append(packed, byte(pending)), pending>>8
		}
	}
	if pendingBits > 0 {
		packed = append(packed, byte(pending))
	}
	return packed
}

func unpackIndexes(packed []byte, width, count int) []NodeIndex {
	indexes := make([]NodeIndex, count)
	pending, pendingBits := uint32(0), 0
	for position := range indexes {
		for ; pendingBits < width; pendingBits += 8 {
			pending, packed = pending|uint32(packed[0])<<pendingBits, packed[1:]
		}
		indexes[position] = NodeIndex(pending & (1<<width - 1))
		pending, pendingBits = pending>>width, pendingBits-width
	}
	return indexes
}
