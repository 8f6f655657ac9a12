package blockstore

// spareMarginBytes exceeds what the store and a log can write before a cache measures again.
const spareMarginBytes = 1 << 30

// MeasureSpareBytes returns the free space of the first disk that a cache may use, or the negated amount that
// it must return. The rest keeps the store from being Usage.NearlyFull.
func (s *Store) MeasureSpareBytes() int64 {
	freeBytes := s.config.getUsableSpace(s.listDisks()[0]).AvailBytes
	e, err := s.acquireEngine()
	if err != nil { // The store takes no puts, and a recovery should not empty the cache.
		return int64(freeBytes) - spareMarginBytes
	}
	defer e.release()
	reserveBytes := e.space.limits.reserveBytes
	keptBytes := (reserveBytes + max(reserveBytes, e.space.getFileBytes()/4)) / uint64(len(e.disks.readable))
	return int64(e.space.limitToCapacity(freeBytes, 0)) - int64(keptBytes) - spareMarginBytes
}
