package anomaly

import (
	"context"
	"math"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// overwriteSampleCount is the number of incompressible writes that startsWithOverwrites examines.
const overwriteSampleCount = 8

// startsWithOverwrites reports whether most samples of the first minIncompressibleExcess incompressible bytes of buckets
// are overwrites. Other writes cannot dilute a sample, and later ones cannot change the result.
func (reader seriesReader) startsWithOverwrites(ctx context.Context, buckets []bucket) (bool, error) {
	overwriteCount := 0
	for index := range overwriteSampleCount {
		isOverwrite, err := reader.isOverwrite(ctx, buckets, (float64(index)+0.5)*minIncompressibleExcess/overwriteSampleCount)
		if err != nil {
			return false, err
		}
		if isOverwrite {
			overwriteCount++
		}
	}
	return overwriteCount > minEncryptionOverwrittenShare*overwriteSampleCount, nil
}

// isOverwrite reports whether the write at offset among the incompressible bytes of buckets is an overwrite.
// A bucket does not count the writes that are both, so it is subdivided until its totals decide that.
func (reader seriesReader) isOverwrite(ctx context.Context, buckets []bucket, offset float64) (_ bool, err error) {
	for err == nil {
		index := slices.IndexFunc(buckets, func(b bucket) bool {
			offset -= b.IncompressibleBytes
			return offset < 0
		})
		if index < 0 {
			break
		}
		b := buckets[index]
		overwrittenBytes, requiredBytes := math.Round(b.OverwrittenBytes), minEncryptionOverwrittenShare*b.IncompressibleBytes
		if overwrittenBytes-(b.WrittenBytes-b.IncompressibleBytes) >= requiredBytes {
			return true, nil
		}
		if overwrittenBytes < requiredBytes || b.WrittenBytes <= block.Size || b.getWidth() <= 1 {
			break
		}
		offset += b.IncompressibleBytes
		buckets, err = reader.readCells(ctx, b.start, b.end, selectCellWidth(b.start, b.end, 1, subdivisionCount))
	}
	return false, err
}
