// Package units parses and formats the sizes, rates, durations and times that users type.
//
// Invariants: parsing is exact (no floating point), ignores letter case and
// surrounding white space, and rejects values that overflow.
package units

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	numberPattern = `(\d{1,30}(?:\.\d{1,30})?|\.\d{1,30})`
	// maxQuantity leaves room to round up to a block within an int64.
	maxQuantity = math.MaxInt64 - block.Size
)

var (
	bytesPattern = regexp.MustCompile(`^` + numberPattern + ` ?([kmgtpe]i?)?b?$`)
	ratePattern  = regexp.MustCompile(`^` + numberPattern + ` ?([kmgt]i?)?(?:bits?|bits?/s|bps)$`)

	prefixFactors = map[string]int64{
		"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12, "p": 1e15, "e": 1e18,
		"ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40, "pi": 1 << 50, "ei": 1 << 60,
	}
)

// ParseBytes parses a byte count such as "4096", "10G" (10^9) or "1.5 TiB".
func ParseBytes(text string) (uint64, error) {
	count, ok := parseQuantity(bytesPattern, text)
	if !ok {
		return 0, fmt.Errorf("size %q is not a number below 8Ei with an optional unit, such as 4096, 10G, 10GiB or 1.5TiB", text)
	}
	return count, nil
}

// ParseSize parses a positive byte count and rounds it up to a whole block.
func ParseSize(text string) (uint64, error) {
	count, err := ParseBytes(text)
	if err != nil {
		return 0, err
	}
	if count == 0 {
		return 0, fmt.Errorf("size %q must be greater than zero", text)
	}
	return (count + block.Size - 1) / block.Size * block.Size, nil
}

// ParseSectorSize parses a supported sector size. "4k" can only mean 4,096 here.
func ParseSectorSize(text string) (block.SectorSize, error) {
	sizeBytes, isValid := parseQuantity(bytesPattern, text)
	switch {
	case !isValid:
		return 0, fmt.Errorf("sector size %q is not a number; use %d or %d", text, block.SectorSize512, block.SectorSize4096)
	case sizeBytes == 4e3 && strings.ContainsAny(text, "kK"):
		return block.SectorSize4096, nil
	}
	return block.NewSectorSize(sizeBytes)
}

// ParseRate parses a positive rate such as "10Gbit" and returns bits per second.
func ParseRate(text string) (uint64, error) {
	bitsPerSecond, ok := parseQuantity(ratePattern, text)
	if !ok || bitsPerSecond == 0 {
		return 0, fmt.Errorf("rate %q is not a positive number of bits per second, such as 10Gbit or 200Mbit", text)
	}
	if strings.Contains(text, "Bps") {
		return 0, fmt.Errorf("rate %q could mean bytes or bits; write it in bits, such as 200Mbit", text)
	}
	return bitsPerSecond, nil
}

// FormatBytes formats a byte count for display, rounded, with a binary unit.
func FormatBytes(count uint64) string { return humanize.IBytes(count) }

func parseQuantity(pattern *regexp.Regexp, text string) (uint64, bool) {
	match := pattern.FindStringSubmatch(normalizeText(text))
	if match == nil {
		return 0, false
	}
	product, ok := multiplyDecimal(match[1], prefixFactors[match[2]])
	return uint64(product), ok
}

// multiplyDecimal returns decimal times factor, rounded up, or false if that exceeds maxQuantity.
func multiplyDecimal(decimal string, factor int64) (int64, bool) {
	product, ok := new(big.Rat).SetString(decimal)
	if !ok {
		return 0, false
	}
	product.Mul(product, big.NewRat(factor, 1))
	quotient, remainder := new(big.Int).QuoRem(product.Num(), product.Denom(), new(big.Int))
	quotient.Add(quotient, big.NewInt(int64(remainder.Sign())))
	return quotient.Int64(), quotient.IsInt64() && quotient.Int64() <= maxQuantity
}

// normalizeText converts text to lower case, trims it and collapses white space.
func normalizeText(text string) string {
	return strings.ToLower(strings.Join(strings.Fields(text), " "))
}
