package hashindex

import (
	"encoding/binary"
	"math/bits"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	filterSize    = 128
	remainderBits = 11
	remainderMask = 1<<remainderBits - 1
	// bitmapOffset is the end of the remainders and the start of the bucket bitmap.
	bitmapOffset      = (entriesPerPage*remainderBits + 63) / 64 * 8
	filterBucketCount = (filterSize-bitmapOffset)*8 - entriesPerPage
)

// pageFilter is a static quotient filter of one page. It has the remainders in
// order of their buckets, then a bitmap with, for each bucket, a one per
// remainder and a terminating zero. Its false positive rate is 75/117/2048 = 0.031%.
type pageFilter [filterSize]byte

type fingerprint struct {
	bucket, remainder uint16
}

// computeFingerprint uses bits outside the prefix, which the hashes of a page nearly share.
func computeFingerprint(hash *block.Hash) fingerprint {
	word := binary.LittleEndian.Uint64(hash[8:])
	return fingerprint{bucket: uint16(word >> 32 * filterBucketCount >> 32), remainder: uint16(word & remainderMask)}
}

func buildFilter(p *page) (filter pageFilter) {
	var fingerprints [entriesPerPage]fingerprint
	var nextRanks [filterBucketCount + 1]uint8
	count := p.getCount()
	for i := range count {
		fingerprints[i] = computeFingerprint(p.getHash(i))
		nextRanks[fingerprints[i].bucket+1]++
	}
	for bucket := range filterBucketCount {
		nextRanks[bucket+1] += nextRanks[bucket]
	}
	for _, f := range fingerprints[:count] {
		rank := uint(nextRanks[f.bucket])
		nextRanks[f.bucket]++
		field := filter[rank*remainderBits/8:]
		binary.LittleEndian.PutUint32(field, binary.LittleEndian.Uint32(field)|uint32(f.remainder)<<(rank*remainderBits%8))
		position := rank + uint(f.bucket)
		filter[bitmapOffset+position/8] |= 1 << (position % 8)
	}
	return filter
}

func (f *pageFilter) mayContain(key fingerprint) bool {
	position := f.findBucket(int(key.bucket))
	for rank := position - uint(key.bucket); rank < entriesPerPage && f[bitmapOffset+position/8]>>(position%8)&1 != 0; rank++ {
		if uint16(binary.LittleEndian.Uint32(f[rank*remainderBits/8:])>>(rank*remainderBits%8))&remainderMask == key.remainder {
			return true
		}
		position++
	}
	return false
}

// findBucket returns the position in the bitmap that follows the first zeroCount zeros.
func (f *pageFilter) findBucket(zeroCount int) (position uint) {
	for offset := bitmapOffset; offset < filterSize && zeroCount > 0; offset += 8 {
		zeros := ^binary.LittleEndian.Uint64(f[offset:])
		if count := bits.OnesCount64(zeros); count < zeroCount {
			zeroCount, position = zeroCount-count, position+64
			continue
		}
		for range zeroCount - 1 {
			zeros &= zeros - 1
		}
		return position + uint(bits.TrailingZeros64(zeros)) + 1
	}
	return position
}
