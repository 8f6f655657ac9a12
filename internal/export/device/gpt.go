package device

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/device/kernel"
)

// Values from chapter 5 of the UEFI specification. A logical block address (LBA) counts sectors.
const (
	gptSignature  = "EFI PART"
	gptRevision   = 0x10000
	gptHeaderSize = 92
	gptEntryCount = 128
	gptEntrySize  = 128
	guidSize      = 16
	// linuxDataType is the GUID 0FC63DAF-8483-4772-8E79-3D69D8477DE4.
	linuxDataType = "\xaf\x3d\xc6\x0f\x83\x84\x72\x47\x8e\x79\x3d\x69\xd8\x47\x7d\xe4"

	mbrEntryOffset     = 446
	mbrSignatureOffset = 510
	mbrSignature       = "\x55\xaa"
	// protectiveEntryStart has the boot indicator, the first CHS address, the type 0xEE and the last CHS address.
	protectiveEntryStart = "\x00\x00\x02\x00\xee\xff\xff\xff"

	primaryHeaderLBA  = 1
	primaryEntriesLBA = 2
)

// encodePartitionTable returns the parts of a GUID partition table with one partition of sizeBytes, by their offset on the disk.
func encodePartitionTable(device kernel.Device, sizeBytes uint64) map[block.Offset][]byte {
	guids, order, sectorSize := sha256.Sum256([]byte(device.Label)), binary.LittleEndian, uint64(device.SectorSize)
	entryArraySectorCount, backupHeaderLBA := gptEntryCount*gptEntrySize/sectorSize, kernel.DiskSizeBytes/sectorSize-1
	backupEntriesLBA := backupHeaderLBA - entryArraySectorCount

	entry := append([]byte(linuxDataType), guids[guidSize:]...)
	entry = order.AppendUint64(entry, kernel.PartitionOffset/sectorSize)
	entry = order.AppendUint64(entry, (kernel.PartitionOffset+sizeBytes)/sectorSize-1)
	entries := make([]byte, gptEntryCount*gptEntrySize)
	copy(entries, entry)

	encodeHeader := func(ownLBA, otherLBA, entriesLBA uint64) []byte {
		header := order.AppendUint32(order.AppendUint32([]byte(gptSignature), gptRevision), gptHeaderSize)
		checksumOffset := len(header)
		header = order.AppendUint64(header, 0) // The checksum and a reserved field.
		for _, lba := range []uint64{ownLBA, otherLBA, primaryEntriesLBA + entryArraySectorCount, backupEntriesLBA - 1} {
			header = order.AppendUint64(header, lba)
		}
		header = order.AppendUint64(append(header, guids[:guidSize]...), entriesLBA)
		for _, field := range []uint32{gptEntryCount, gptEntrySize, crc32.ChecksumIEEE(entries)} {
			header = order.AppendUint32(header, field)
		}
		order.PutUint32(header[checksumOffset:], crc32.ChecksumIEEE(header))
		return header
	}
	return map[block.Offset][]byte{
		mbrEntryOffset:     order.AppendUint32(order.AppendUint32([]byte(protectiveEntryStart), primaryHeaderLBA), math.MaxUint32),
		mbrSignatureOffset: []byte(mbrSignature),
		block.Offset(primaryHeaderLBA * sectorSize):  encodeHeader(primaryHeaderLBA, backupHeaderLBA, primaryEntriesLBA),
		block.Offset(primaryEntriesLBA * sectorSize): entries,
		block.Offset(backupEntriesLBA * sectorSize):  entries,
		block.Offset(backupHeaderLBA * sectorSize):   encodeHeader(backupHeaderLBA, primaryHeaderLBA, backupEntriesLBA),
	}
}
