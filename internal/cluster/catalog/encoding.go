package catalog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// A value is a checksum, the format version, a nonce and a CBOR body. The checksum
// covers the key and the rest of the value in every format version, so that a damaged
// version byte is not mistaken for a newer format.
const (
	formatVersion = 1
	// fencedFormatVersion has the same layout. It marks the values that release 0.1.0 must fail to read.
	fencedFormatVersion = 2

	versionOffset = crc32.Size
	nonceOffset   = versionOffset + 1
	bodyOffset    = nonceOffset + len(nonce{})
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// These options are constant and valid, so the errors are nil.
var (
	// encoder sorts map keys, so that all voters restore a backup to the same bytes.
	encoder, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical, Time: cbor.TimeRFC3339Nano}.EncMode()
	// decoder lifts the default limit on array lengths, which a backup can exceed.
	decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
)

// nonce identifies the transaction that wrote a value.
type nonce [8]byte

func encodeValue(key string, writer nonce, value any) ([]byte, error) {
	body, err := encoder.Marshal(value)
	if err != nil {
		return nil, fmt.Errorf("encode catalog key %q: %w", key, err)
	}
	return frameBody(key, formatVersion, writer, body), nil
}

func frameBody(key string, format byte, writer nonce, body []byte) []byte {
	entry := Entry{Key: key, Value: slices.Concat(make([]byte, crc32.Size), []byte{format}, writer[:], body)}
	binary.LittleEndian.PutUint32(entry.Value, entry.computeChecksum())
	return entry.Value
}

func decodeValue(entry Entry, target any) error {
	if err := entry.VerifyChecksum(); err != nil {
		return err
	}
	if version := entry.Value[versionOffset]; version != formatVersion && version != fencedFormatVersion {
		return fmt.Errorf("catalog key %q: %w %d, expected at most %d", entry.Key, ErrUnknownFormat, version, fencedFormatVersion)
	}
	if err := decoder.Unmarshal(entry.Value[bodyOffset:], target); err != nil {
		return fmt.Errorf("decode catalog key %q: %w", entry.Key, err)
	}
	return nil
}

// VerifyChecksum returns ErrCorrupt if the key or the value was damaged.
func (e Entry) VerifyChecksum() error {
	if len(e.Value) < bodyOffset || binary.LittleEndian.Uint32(e.Value) != e.computeChecksum() {
		return fmt.Errorf("catalog key %q: %w", e.Key, ErrCorrupt)
	}
	return nil
}

func (e Entry) computeChecksum() uint32 {
	return crc32.Update(crc32.Checksum([]byte(e.Key), checksumTable), checksumTable, e.Value[versionOffset:])
}

func (e Entry) isWrittenBy(writer nonce) bool {
	return len(e.Value) >= bodyOffset && nonce(e.Value[nonceOffset:bodyOffset]) == writer
}
