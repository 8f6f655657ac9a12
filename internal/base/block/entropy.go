package block

import "math/bits"

// journal/anomaly-detection.md has the distributions behind these thresholds.
const (
	entropySampleCount = 64
	// The strides for a block and for a sector are prime, so that the samples do not alias with fixed-length records.
	entropySampleStride = 61
	sectorSampleStride  = 7
	// The samples have 57 distinct values on average in random bytes, and 41 in their Base64 encoding.
	minRandomValueCount = 46
	minBase64ValueCount = 32
	// These are the bit sets of the byte values 0 to 63 and 64 to 127 that occur in standard or URL-safe Base64 lines.
	base64LowValues  uint64 = 1<<'\n' | 1<<'\r' | 1<<'+' | 1<<'-' | 1<<'/' | 1<<'=' | (1<<10-1)<<'0'
	base64HighValues uint64 = (1<<26-1)<<('A'-64) | (1<<26-1)<<('a'-64) | 1<<('_'-64)
)

// ComputeTimelineSize returns the stored size that a volume's timeline records for the block. That is
// len(e), except that only random content gets Size or more, which the timeline counts as incompressible.
// The codec has no entropy coder, so it also stores content such as random decimal digits uncompressed.
func (e Encoded) ComputeTimelineSize() uint32 {
	if e.IsRawBlock() && !hasHighEntropy(e[EncodingOverhead:], entropySampleStride) {
		return Size - 1
	}
	return uint32(len(e))
}

// IsRandomPart applies the tests of ComputeTimelineSize to part of a block. It is false for less than a sector.
func IsRandomPart(part []byte) bool {
	return len(part) >= int(SectorSize512) && hasHighEntropy(part, sectorSampleStride) && AppendEncoded(nil, part)[0] == codecRaw
}

func hasHighEntropy(content []byte, stride int) bool {
	var values [4]uint64
	for index := 1; index <= entropySampleCount; index++ {
		value := content[index*stride]
		values[value/64] |= 1 << (value % 64)
	}
	valueCount := bits.OnesCount64(values[0]) + bits.OnesCount64(values[1]) + bits.OnesCount64(values[2]) + bits.OnesCount64(values[3])
	isBase64 := values[0]&^base64LowValues|values[1]&^base64HighValues|values[2]|values[3] == 0
	return valueCount >= minRandomValueCount || isBase64 && valueCount >= minBase64ValueCount
}
