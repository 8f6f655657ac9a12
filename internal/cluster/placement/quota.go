package placement

// maxZoneOverload limits the load that zone spreading may put on a small zone,
// relative to its capacity. Without it, the first node of a third zone would
// own every partition.
const maxZoneOverload = 2

func getWeight(node Node) float64 { return float64(max(node.CapacityBytes, 1)) }

// groupByZone returns the nodes of each zone, in order of first appearance.
func groupByZone(nodes []Node) [][]NodeIndex {
	var zones [][]NodeIndex
	zoneIndexes := map[string]int{}
	for index, node := range nodes {
		zoneIndex, exists := zoneIndexes[node.Zone]
		if !exists {
			zoneIndex = len(zones)
			zoneIndexes[node.Zone], zones = zoneIndex, append(zones, nil)
		}
		zones[zoneIndex] = append(zones[zoneIndex], NodeIndex(index))
	}
	return zones
}

func sumZoneWeights(nodes []Node, zones [][]NodeIndex) (weights []float64, totalWeight float64) {
	weights = make([]float64, len(zones))
	for zoneIndex, zone := range zones {
		for _, node := range zone {
			weights[zoneIndex] += getWeight(nodes[node])
		}
		totalWeight += weights[zoneIndex]
	}
	return weights, totalWeight
}

// computeZoneLimit returns the smallest number of slots per zone that can fill
// slotCount slots of a partition and load no zone beyond maxOverload times its share.
func computeZoneLimit(nodes []Node, zones [][]NodeIndex, slotCount int, maxOverload float64) int {
	weights, totalWeight := sumZoneWeights(nodes, zones)
	const roundingTolerance = 1e-9
	for limit := 1; limit < slotCount; limit++ {
		available := 0.0
		for zoneIndex, zone := range zones {
			proportional := float64(slotCount) * weights[zoneIndex] / totalWeight
			available += min(float64(min(limit, len(zone))), maxOverload*proportional)
		}
		if available+roundingTolerance >= float64(slotCount) {
			return limit
		}
	}
	return slotCount
}

// computeQuotas returns each node's ideal slot count: proportional to capacity,
// except that a node has at most one slot of a row and a zone at most zoneLimit.
func (b *balancer) computeQuotas(nodes []Node, zones [][]NodeIndex) []float64 {
	nodeUsed, zoneUsed := make([]int, len(nodes)), make([]int, len(zones))
	for _, row := range b.rows {
		for _, node := range row[:b.first] {
			nodeUsed[node]++
			zoneUsed[b.zoneOf[node]]++
		}
	}
	getNodeQuota := func(node NodeIndex, scale float64) float64 {
		return min(scale*getWeight(nodes[node]), float64(len(b.rows)-nodeUsed[node]))
	}
	getZoneQuota := func(zoneIndex int, scale float64) float64 {
		total := 0.0
		for _, node := range zones[zoneIndex] {
			total += getNodeQuota(node, scale)
		}
		return min(total, float64(max(len(b.rows)*b.zoneLimit-zoneUsed[zoneIndex], 0)))
	}
	clusterScale := findScale(float64(len(b.rows)*(b.end-b.first)), func(scale float64) (total float64) {
		for zoneIndex := range zones {
			total += getZoneQuota(zoneIndex, scale)
		}
		return total
	})
	quotas := make([]float64, len(nodes))
	for zoneIndex, zone := range zones {
		zoneScale := findScale(getZoneQuota(zoneIndex, clusterScale), func(scale float64) float64 {
			return getZoneQuota(zoneIndex, scale)
		})
		for _, node := range zone {
			quotas[node] = getNodeQuota(node, zoneScale)
		}
	}
	return quotas
}

// findScale bisects for the smallest number of slots per byte at which the
// non-decreasing function getTotal reaches total.
func findScale(total float64, getTotal func(scale float64) float64) float64 {
	low, high := 0.0, float64(MaxPartitionCount)
	for range 140 { // 16 + 64 bits of range, and the 53 bits of a float64.
		if middle := (low + high) / 2; getTotal(middle) < total {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
