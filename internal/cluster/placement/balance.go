package placement

import (
	"math"
	"math/rand/v2"
)

// tieBreakerDivisor keeps a tie-breaker far below one slot.
const tieBreakerDivisor = 1000

// balancer assigns the slots [first, end) of every row: the owners or the spares.
// It apportions them by Webster's method, subject to the zone limit.
type balancer struct {
	rows       []targetRow
	first, end int
	random     *rand.Rand
	zoneOf     []int
	zoneLimit  int // Of one zone's nodes in the slots [0, end) of a row.
	quotas     []float64
	assigned   [][]slotPosition
	// tieBreakers vary the order of equally loaded nodes, so that a node shares
	// its partitions with many others and repair has many sources.
	tieBreakers []float64
}

type slotPosition struct {
	partition, slot int32
}

// assignSlots fills and balances the slots [first, end). Earlier slots are final.
func assignSlots(rows []targetRow, nodes []Node, first, end int, maxOverload float64, random *rand.Rand) {
	if first == end {
		return
	}
	zones := groupByZone(nodes)
	b := &balancer{
		rows: rows, first: first, end: end, random: random,
		zoneOf:      make([]int, len(nodes)),
		zoneLimit:   computeZoneLimit(nodes, zones, end, maxOverload),
		assigned:    make([][]slotPosition, len(nodes)),
		tieBreakers: make([]float64, len(nodes)),
	}
	for zoneIndex, zone := range zones {
		for _, node := range zone {
			b.zoneOf[node] = zoneIndex
			b.drawTieBreaker(node)
		}
	}
	b.quotas = b.computeQuotas(nodes, zones)
	b.keepValidSlots()
	b.fillVacantSlots()
	b.moveExcessSlots()
}

func (b *balancer) drawTieBreaker(node NodeIndex) {
	b.tieBreakers[node] = (1 + b.random.Float64()) / tieBreakerDivisor
}

// getLoadAfterGain and getLoadAfterLoss return a node's load relative to its
// quota, half a slot from the present one.
func (b *balancer) getLoadAfterGain(node NodeIndex) float64 {
	return (float64(len(b.assigned[node])) + 0.5 + b.tieBreakers[node]) / b.quotas[node]
}

func (b *balancer) getLoadAfterLoss(node NodeIndex) float64 {
	return (float64(len(b.assigned[node])) - 0.5) / b.quotas[node]
}

// canAssign reports whether node may replace the present holder of position.
func (b *balancer) canAssign(position slotPosition, node NodeIndex) bool {
	sameZoneCount := 0
	for slot, other := range b.rows[position.partition][:b.end] {
		switch {
		case slot == int(position.slot) || other == vacant:
		case other == node:
			return false
		case b.zoneOf[other] == b.zoneOf[node]:
			sameZoneCount++
		}
	}
	return sameZoneCount < b.zoneLimit
}

func (b *balancer) assignSlot(position slotPosition, node NodeIndex) {
	b.rows[position.partition][position.slot] = node
	b.assigned[node] = append(b.assigned[node], position)
	b.drawTieBreaker(node)
}

func (b *balancer) iterateSlots(yield func(slotPosition, NodeIndex) bool) {
	for partition := range b.rows {
		for slot := b.first; slot < b.end; slot++ {
			if !yield(slotPosition{int32(partition), int32(slot)}, b.rows[partition][slot]) {
				return
			}
		}
	}
}

func (b *balancer) keepValidSlots() {
	for position, node := range b.iterateSlots {
		if node != vacant && b.canAssign(position, node) {
			b.assignSlot(position, node)
		} else {
			b.rows[position.partition][position.slot] = vacant
		}
	}
}

// fillVacantSlots always finds a node, because computeZoneLimit admits a full row.
func (b *balancer) fillVacantSlots() {
	for position, selected := range b.iterateSlots {
		if selected != vacant {
			continue
		}
		lowest := math.Inf(1)
		for node := range NodeIndex(len(b.assigned)) {
			if load := b.getLoadAfterGain(node); load <= lowest && b.canAssign(position, node) {
				selected, lowest = node, load
			}
		}
		b.assignSlot(position, selected)
		// Ties go to the nodes that have gained nothing, because a repair lasts as long as the largest gain.
		b.tieBreakers[selected] += 1.0 / tieBreakerDivisor
	}
}

// moveExcessSlots moves slots from the most to the least loaded node while that
// improves the balance.
func (b *balancer) moveExcessSlots() {
	nodeCount := len(b.assigned)
	isFinished := make([]bool, nodeCount)
	isIncompatible := make([][]bool, nodeCount) // By receiver, then source.
	for {
		receiver := b.selectReceiver(isFinished)
		if receiver == vacant {
			return
		}
		if isIncompatible[receiver] == nil {
			isIncompatible[receiver] = make([]bool, nodeCount)
		}
		if source := b.selectSource(receiver, isIncompatible[receiver]); source == vacant {
			isFinished[receiver], isIncompatible[receiver] = true, nil
		} else if !b.moveSlot(source, receiver) {
			isIncompatible[receiver][source] = true
		}
	}
}

func (b *balancer) selectReceiver(isExcluded []bool) NodeIndex {
	selected, lowest := vacant, math.Inf(1)
	for node := range NodeIndex(len(b.assigned)) {
		if load := b.getLoadAfterGain(node); load < lowest && !isExcluded[node] {
			selected, lowest = node, load
		}
	}
	return selected
}

func (b *balancer) selectSource(receiver NodeIndex, isExcluded []bool) NodeIndex {
	selected, highest := vacant, b.getLoadAfterGain(receiver)
	for node := range NodeIndex(len(b.assigned)) {
		if load := b.getLoadAfterLoss(node); load > highest && !isExcluded[node] {
			selected, highest = node, load
		}
	}
	return selected
}

// moveSlot gives receiver a random slot of source, and reports whether it could take any.
func (b *balancer) moveSlot(source, receiver NodeIndex) bool {
	positions := b.assigned[source]
	start := b.random.IntN(len(positions))
	for step := range positions {
		index := (start + step) % len(positions)
		if b.canAssign(positions[index], receiver) {
			b.assignSlot(positions[index], receiver)
			positions[index] = positions[len(positions)-1]
			b.assigned[source] = positions[:len(positions)-1]
			return true
		}
	}
	return false
}
