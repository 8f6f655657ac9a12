package logstore

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// fileContent is a file in memory.
type fileContent struct {
	data []byte
	// failedOffsets are the pages that gave I/O errors or were not tried. They are zeros in data.
	failedOffsets []int
}

// prepareRead makes later reads return only synced content.
func (f *logFile) prepareRead() error {
	// A killed process can leave unsynced entries, which a recovery would count as copies.
	if err := f.handle.SyncData(); err != nil {
		return err
	}
	fileio.EvictRange(f.handle, 0, 0) // Without direct I/O, a failed sync leaves clean pages that are not on the disk.
	return nil
}

// readContent reads the first size bytes of the open file in one call.
func (f *logFile) readContent(size int) (fileContent, error) {
	if err := f.prepareRead(); err != nil {
		return fileContent{}, err
	}
	data := fileio.AllocateAligned(alignUp(size))
	count, err := f.handle.ReadAt(data, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return fileContent{}, err
	}
	return fileContent{data: data[:count]}, nil
}

// readPages is readContent for a file with I/O errors. It tries no further page once ctx has ended.
func (f *logFile) readPages(ctx context.Context, size int) (fileContent, error) {
	if err := f.prepareRead(); err != nil {
		return fileContent{}, err
	}
	content := fileContent{data: fileio.AllocateAligned(alignUp(size))}
	for offset, failedChunkEnd := 0, 0; offset < size; {
		buffer := content.data[offset:min(offset+backgroundChunkSize, len(content.data))]
		if offset < failedChunkEnd || ctx.Err() != nil {
			buffer = buffer[:pageSize]
		}
		count, err := 0, ctx.Err()
		if err == nil {
			count, err = f.handle.ReadAt(buffer, int64(offset))
		}
		switch {
		case fileio.IsMediaError(err) && len(buffer) > pageSize:
			failedChunkEnd = offset + len(buffer)
			continue
		case fileio.IsMediaError(err) || err != nil && errors.Is(err, ctx.Err()):
			count, content.failedOffsets = 0, append(content.failedOffsets, offset)
		case err != nil && !errors.Is(err, io.EOF):
			return fileContent{}, err
		}
		clear(buffer[count:])
		offset += len(buffer)
	}
	content.data = content.data[:size]
	return content, nil
}

func (c fileContent) decodeSectors(record fileRecord) []sectorInfo {
	sectors := make([]sectorInfo, len(c.data)/sectorSize)
	for index := range sectors {
		if _, hasFailed := slices.BinarySearch(c.failedOffsets, alignDown(index*sectorSize)); hasFailed {
			sectors[index].class = sectorUnreadable
		} else {
			sectors[index] = decodeSector(c.data[index*sectorSize:], index, record.Key, record.Generation)
		}
	}
	return sectors
}

// scanResult is what a file contains.
type scanResult struct {
	verdict
	// record has the key and generation that were found, if the superblock lacks them.
	record fileRecord
	// isNewer means that the file was used after the superblock was written.
	isNewer bool
	// hasUnjudgedEntry means that a start would not notice the loss of a visited entry.
	hasUnjudgedEntry   bool
	validEnd, dirtyEnd int
}

// scanFile judges content by record, and visits its valid entries. It overwrites content.data.
func scanFile(record fileRecord, content fileContent, visit func(e entry, bodyOffset int)) (result scanResult) {
	if record.State == recordUnlisted {
		_, err := decodeLegacyHeader(content.data)
		record = fileRecord{Number: record.Number, IsLegacy: err == nil, Key: findFileKey(content.data), Generation: fillerGeneration}
	}
	if record.IsLegacy {
		return scanLegacyFile(record, content, visit)
	}
	sectors, newest := content.decodeSectors(record), generation(0)
	result.validEnd = alignDown(len(content.data))
	for index, sector := range sectors {
		offset := index * sectorSize
		if sector.class == sectorNewer {
			newest = max(newest, sector.generation)
		}
		if sector.class == sectorInvalid {
			result.validEnd = min(result.validEnd, alignDown(offset))
		}
		if sector.generation != fillerGeneration && !block.IsZeroContent(content.data[offset:][:sectorSize]) {
			result.dirtyEnd = alignUp(offset + sectorSize)
		}
	}
	if newest != 0 {
		result.isNewer = record.State != recordUnlisted
		record = fileRecord{Number: record.Number, Key: record.Key, Generation: newest}
		sectors = content.decodeSectors(record)
	}
	result.record, result.verdict = record, judgeFile(record, sectors)
	if record.State != recordFree {
		scanEntries(content.data, sectors, func(e entry, bodyOffset int) {
			result.hasUnjudgedEntry = result.hasUnjudgedEntry || bodyOffset+len(e.batch.Body) > convertToStreamOffset(result.end*pageSize)
			visit(e, bodyOffset)
		})
	}
	return result
}
