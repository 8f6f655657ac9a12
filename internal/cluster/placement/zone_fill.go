package placement

import "time"

const (
	// relaxedZoneOverload replaces maxZoneOverload while the small zones have no space for that load.
	relaxedZoneOverload = 1.1
	// The zone limit is relaxed when the data would fill relaxFill of the most loaded zone, and restored below restoreFill.
	relaxFill, restoreFill = 0.95, 0.75
	fillCheckInterval      = 2 * time.Second
)

func (t *Table) getZoneOverload() float64 {
	if t.isZoneLimitRelaxed {
		return relaxedZoneOverload
	}
	return maxZoneOverload
}

// IsZoneLimitRelaxed reports whether zones have more owners of a partition than usual, because a small zone is full.
func (t *Table) IsZoneLimitRelaxed() bool { return t.isZoneLimitRelaxed }

// computeStrictFill returns the share of the most loaded zone that copies of requiredBytes take under
// the usual zone limit. It returns false if relaxing would not change that limit.
func computeStrictFill(nodes []Node, requiredBytes uint64) (fill float64, canRelax bool) {
	zones := groupByZone(nodes)
	limit := computeZoneLimit(nodes, zones, OwnerCount, maxZoneOverload)
	if limit == computeZoneLimit(nodes, zones, OwnerCount, relaxedZoneOverload) {
		return 0, false
	}
	weights, _ := sumZoneWeights(nodes, zones)
	slotsPerByte := findScale(OwnerCount, func(scale float64) (total float64) {
		for zoneIndex, zone := range zones {
			total += min(float64(min(limit, len(zone))), scale*weights[zoneIndex])
		}
		return total
	})
	return slotsPerByte * float64(requiredBytes) / OwnerCount, true
}

// planZoneRelaxation returns whether a table for nodes needs the relaxed zone limit, and whether that depends on the stored data.
func (c *Controller) planZoneRelaxation(table *Table, selection nodeSelection) (isRelaxed, dependsOnFill bool) {
	if c.config.GetRequiredCapacity == nil || len(selection.nodes) < OwnerCount {
		return false, false
	}
	requiredBytes := c.config.GetRequiredCapacity()
	fill, canRelax := computeStrictFill(selection.nodes, requiredBytes)
	// The measurement omits nodes that are down, and copies that are not repaired yet.
	isUnderestimated := requiredBytes == 0 || !selection.expiry.IsZero() || table.CountFormerHolders() > 0
	return canRelax && (fill >= relaxFill || table.isZoneLimitRelaxed && (fill >= restoreFill || isUnderestimated)), canRelax
}
