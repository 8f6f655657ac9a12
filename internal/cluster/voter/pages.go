package voter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	bolt "go.etcd.io/bbolt"
)

// The layout of a bbolt page: a header, an array of elements, and then their keys and values without gaps.
const (
	pageHeaderBytes   = 16
	pageElementBytes  = 16
	bucketHeaderBytes = 16
	branchPageFlag    = 1
	leafPageFlag      = 2
	bucketElementFlag = 1
)

// pageVerifier reads a database with bounds checks. bbolt's pages have no checksum, and its own
// check accepts a reduced element count and ends the process at an offset that is out of range.
type pageVerifier struct {
	file                 io.ReaderAt
	pageBytes, pageCount uint64
	isVisited            map[uint64]bool
}

// verifyPages verifies the structure of all pages that tx reaches in the database file at path.
func verifyPages(tx *bolt.Tx, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	pageBytes := uint64(tx.DB().Info().PageSize)
	verifier := pageVerifier{file: file, pageBytes: pageBytes, pageCount: uint64(tx.Size()) / pageBytes, isVisited: map[uint64]bool{}}
	_, _, err = verifier.verifyTree(uint64(tx.Cursor().Bucket().Root()))
	return errors.Join(err, file.Close())
}

func (v pageVerifier) verifyTree(pageID uint64) (firstKey, lastKey []byte, err error) {
	page, err := v.readPage(pageID)
	if err == nil {
		firstKey, lastKey, err = v.verifyElements(page)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("page %d: %w", pageID, err)
	}
	return firstKey, lastKey, nil
}

// readPage returns a page with its overflow pages.
func (v pageVerifier) readPage(pageID uint64) ([]byte, error) {
	if pageID >= v.pageCount {
		return nil, fmt.Errorf("the database has only %d pages", v.pageCount)
	}
	page := make([]byte, v.pageBytes)
	if _, err := v.file.ReadAt(page, int64(pageID*v.pageBytes)); err != nil {
		return nil, err
	}
	storedID, overflowCount := binary.NativeEndian.Uint64(page), uint64(binary.NativeEndian.Uint32(page[12:]))
	if storedID != pageID || pageID+overflowCount >= v.pageCount {
		return nil, fmt.Errorf("invalid header with ID %d and %d overflow pages", storedID, overflowCount)
	}
	for index := range overflowCount + 1 {
		if v.isVisited[pageID+index] {
			return nil, fmt.Errorf("page %d has two references", pageID+index)
		}
		v.isVisited[pageID+index] = true
	}
	page = append(page, make([]byte, overflowCount*v.pageBytes)...)
	_, err := v.file.ReadAt(page[v.pageBytes:], int64((pageID+1)*v.pageBytes))
	return page, err
}

func (v pageVerifier) verifyElements(page []byte) (firstKey, lastKey []byte, err error) {
	flags, elementCount := binary.NativeEndian.Uint16(page[8:]), uint64(binary.NativeEndian.Uint16(page[10:]))
	dataOffset := pageHeaderBytes + elementCount*pageElementBytes
	if dataOffset > uint64(len(page)) || flags != leafPageFlag && flags != branchPageFlag {
		return nil, nil, fmt.Errorf("invalid header with flags %#x and %d elements", flags, elementCount)
	}
	if elementCount == 0 && !isZero(page[pageHeaderBytes:]) {
		return nil, nil, errors.New("the element count is 0, but the page has data")
	}
	for index := range elementCount {
		elementOffset := pageHeaderBytes + index*pageElementBytes
		readField := func(field uint64) uint64 { return uint64(binary.NativeEndian.Uint32(page[elementOffset+4*field:])) }
		position, keyBytes, valueBytes := readField(1), readField(2), readField(3)
		if flags == branchPageFlag {
			position, keyBytes, valueBytes = readField(0), readField(1), 0
		}
		endOffset := dataOffset + keyBytes + valueBytes
		if elementOffset+position != dataOffset || endOffset > uint64(len(page)) {
			return nil, nil, fmt.Errorf("element %d of %d has %d bytes at offset %d, expected offset %d", index, elementCount, keyBytes+valueBytes, elementOffset+position, dataOffset)
		}
		key := page[dataOffset:][:keyBytes]
		if bytes.Compare(key, lastKey) <= 0 {
			return nil, nil, fmt.Errorf("the key of element %d is out of order", index)
		}
		if lastKey = key; index == 0 {
			firstKey = key
		}
		switch {
		case flags == branchPageFlag:
			lastKey, err = v.verifyChild(binary.NativeEndian.Uint64(page[elementOffset+8:]), key)
		case readField(0) == bucketElementFlag:
			err = v.verifyBucket(page[dataOffset+keyBytes : endOffset])
		case readField(0) != 0:
			err = fmt.Errorf("element %d has flags %#x", index, readField(0))
		}
		if err != nil {
			return nil, nil, err
		}
		dataOffset = endOffset
	}
	return firstKey, lastKey, nil
}

func (v pageVerifier) verifyChild(pageID uint64, expectedKey []byte) (lastKey []byte, err error) {
	firstKey, lastKey, err := v.verifyTree(pageID)
	if err == nil && !bytes.Equal(firstKey, expectedKey) {
		err = fmt.Errorf("page %d starts with key %x, expected %x", pageID, firstKey, expectedKey)
	}
	return lastKey, err
}

func (v pageVerifier) verifyBucket(value []byte) (err error) {
	switch {
	case len(value) == bucketHeaderBytes:
		_, _, err = v.verifyTree(binary.NativeEndian.Uint64(value))
	case len(value) >= bucketHeaderBytes+pageHeaderBytes && binary.NativeEndian.Uint64(value) == 0: // The bucket's only page is inline.
		_, _, err = v.verifyElements(value[bucketHeaderBytes:])
	default:
		err = fmt.Errorf("invalid bucket of %d bytes", len(value))
	}
	return err
}

func isZero(content []byte) bool { return bytes.Count(content, []byte{0}) == len(content) }
