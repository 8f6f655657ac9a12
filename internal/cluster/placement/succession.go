package placement

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
)

// The three copies of a put are on targets of one table, and a handoff drops a copy only after the owners of one table have it.
// So a former holder and a node that became a holder later, its successor, are never both needed for a block's three copies.
// A full owner also counts the copies of former holders without successors, so only one that is down gets any.

// maskedSlotCount is the number of holders of a partition that can be recorded as successors.
const maskedSlotCount = 64

// AreSuccessive reports whether one of two holders of a partition became a holder after the other had stopped being a target.
// The slots are positions in GetHolders. False is always a safe answer.
func (t *Table) AreSuccessive(partition id.Partition, slot, otherSlot int) bool {
	return t.hasSuccessor(partition, slot, otherSlot) || t.hasSuccessor(partition, otherSlot, slot)
}

// HasSuccessors reports whether the holder in slot is the earlier one of any successive pair.
func (t *Table) HasSuccessors(partition id.Partition, slot int) bool {
	return t.successorMasks != nil && t.successorMasks[int(t.offsets[partition])+slot] != 0
}

func (t *Table) hasSuccessor(partition id.Partition, formerSlot, slot int) bool {
	return t.successorMasks != nil && t.successorMasks[int(t.offsets[partition])+formerSlot]>>slot&1 != 0
}

// inheritSuccessors fills the masks of t, the next version of previous, for the former holders that isIncluded selects.
func (t *Table) inheritSuccessors(previous *Table, isIncluded func(id.Partition, id.Node) bool) {
	for partition := range id.Partition(t.GetPartitionCount()) {
		if len(t.GetFormerHolders(partition)) == 0 {
			continue
		}
		holders, earlier := t.ListHolders(partition), previous.ListHolders(partition)
		for formerSlot := t.targetCount; formerSlot < len(holders); formerSlot++ {
			if !isIncluded(partition, holders[formerSlot]) {
				continue
			}
			earlierFormerSlot := slices.Index(earlier, holders[formerSlot])
			for slot, name := range holders[:min(len(holders), maskedSlotCount)] {
				if earlierSlot := slices.Index(earlier, name); earlierSlot < 0 || previous.hasSuccessor(partition, earlierFormerSlot, earlierSlot) {
					if t.successorMasks == nil {
						t.successorMasks = make([]uint64, len(t.holders))
					}
					t.successorMasks[int(t.offsets[partition])+formerSlot] |= 1 << slot
				}
			}
		}
	}
}

// encodeSuccessors returns an unsigned varint for each former holder of each partition, or nil.
func (t *Table) encodeSuccessors() (encoded []byte) {
	if t.successorMasks == nil {
		return nil
	}
	for partition := range t.GetPartitionCount() {
		for _, mask := range t.successorMasks[int(t.offsets[partition])+t.targetCount : t.offsets[partition+1]] {
			encoded = binary.AppendUvarint(encoded, mask)
		}
	}
	return encoded
}

func (t *Table) decodeSuccessors(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	t.successorMasks = make([]uint64, len(t.holders))
	for partition := range t.GetPartitionCount() {
		for index := int(t.offsets[partition]) + t.targetCount; index < int(t.offsets[partition+1]); index++ {
			mask, length := binary.Uvarint(encoded)
			if length <= 0 {
				return fmt.Errorf("%w: the successors end in partition %d", ErrMalformed, partition)
			}
			t.successorMasks[index], encoded = mask, encoded[length:]
		}
	}
	return nil
}
