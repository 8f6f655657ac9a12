package block

import "fmt"

// SectorSize is the logical sector size of a volume's block device in bytes. Partition tables
// and file systems depend on it, so it is constant for a volume and its copies.
type SectorSize uint32

// The supported sector sizes.
const (
	SectorSize512  SectorSize = 512
	SectorSize4096 SectorSize = 4096
)

// NewSectorSize returns an error unless sizeBytes is a supported sector size.
func NewSectorSize(sizeBytes uint64) (SectorSize, error) {
	if sizeBytes != uint64(SectorSize512) && sizeBytes != uint64(SectorSize4096) {
		return 0, fmt.Errorf("sector size %d is not supported; use %d or %d", sizeBytes, SectorSize512, SectorSize4096)
	}
	return SectorSize(sizeBytes), nil
}
