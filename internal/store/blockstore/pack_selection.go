package blockstore

import (
	"cmp"
	"math"
	"slices"
)

const (
	// toleratedGarbageDivisor lets ReclaimSpace leave 1/8 of the remaining pack bytes as garbage.
	toleratedGarbageDivisor = 8
	// Compact copies at most maxCopiedPerFreedByte bytes for each that it frees beyond ReclaimSpace.
	maxCopiedPerFreedByte = 2
	// maxSmallPackCount is the number of packs below a quarter of the smallest pack limit above which they are merged.
	maxSmallPackCount = 16
)

// packSelector returns the packs to rewrite for their garbage, in that order. It may reorder usages.
type packSelector func(usages []packUsage) []*pack

func (u packUsage) getLiveBytes() uint64 { return u.size - u.garbageBytes }

func (u packUsage) isCheapToRewrite() bool {
	return u.getLiveBytes() <= maxCopiedPerFreedByte*u.garbageBytes
}

func compareEmptiestFirst(a, b packUsage) int {
	getGarbageShare := func(u packUsage) float64 { return float64(u.garbageBytes+1) / float64(u.size+1) }
	return cmp.Compare(getGarbageShare(b), getGarbageShare(a))
}

func selectMatching(matches func(packUsage) bool) packSelector {
	return func(usages []packUsage) (selected []*pack) {
		slices.SortStableFunc(usages, compareEmptiestFirst)
		for _, usage := range usages {
			if matches(usage) {
				selected = append(selected, usage.pack)
			}
		}
		return selected
	}
}

// selectExcessGarbage leaves the tolerated garbage. A young pack waits although it has more garbage than
// an old one, because its other blocks are about to expire too. The emptiest packs are rewritten first, since they need the least space.
func selectExcessGarbage(usages []packUsage, availableBytes uint64) []*pack {
	var liveBytes, garbageBytes uint64
	var lastID packID
	for _, usage := range usages {
		liveBytes, garbageBytes, lastID = liveBytes+usage.getLiveBytes(), garbageBytes+usage.garbageBytes, max(lastID, usage.pack.id)
	}
	getBenefit := func(u packUsage) float64 {
		return float64(u.garbageBytes) / float64(u.getLiveBytes()+1) * math.Sqrt(float64(lastID-u.pack.id+1))
	}
	slices.SortStableFunc(usages, func(a, b packUsage) int { return cmp.Compare(getBenefit(b), getBenefit(a)) })
	count, toleratedBytes := 0, min(liveBytes/(toleratedGarbageDivisor-1), availableBytes)
	for ; count < len(usages) && garbageBytes > toleratedBytes; count++ {
		garbageBytes -= usages[count].garbageBytes
	}
	return selectMatching(func(packUsage) bool { return true })(usages[:count])
}

// selectPacks returns the empty packs, then those of selectForGarbage, then small, missing and truncated ones.
func (c *compactor) selectPacks(selectForGarbage packSelector) (selected []*pack) {
	isSelected := map[*pack]bool{}
	addPacks := func(packs ...*pack) {
		for _, p := range packs {
			if p != nil && !isSelected[p] && (c.packs.skippedSectors[p] == 0 || c.packs.checkAbsence() == nil) {
				selected, isSelected[p] = append(selected, p), true
			}
		}
	}
	usages := c.index.listPackUsage()
	addPacks(selectMatching(func(u packUsage) bool { return u.live.BlockCount == 0 })(usages)...)
	addPacks(selectForGarbage(usages)...)
	small := selectMatching(func(u packUsage) bool {
		return !isSelected[u.pack] && u.size < min(minPackBytes, c.space.limits.packBytes)/4
	})(usages)
	if len(small) > maxSmallPackCount {
		addPacks(small...)
	}
	for identifier := range c.packs.truncatedSizes {
		addPacks(c.packs.getPack(identifier))
	}
	return selected
}
