package catalog

import (
	"bytes"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

const (
	formatVersion = 1
	nonceSize     = 8
	headerSize    = 1 + nonceSize
)

// nonce identifies the transaction that wrote a value.
type nonce [nonceSize]byte

func encodeValue(writer nonce, value any) ([]byte, error) {
	buffer := bytes.NewBuffer(append([]byte{formatVersion}, writer[:]...))
	if err := cbor.MarshalToBuffer(value, buffer); err != nil {
		return nil, fmt.Errorf("encode catalog record of type %T: %w", value, err)
	}
	return buffer.Bytes(), nil
}

func decodeValue(entry Entry, target any) error {
	if len(entry.Value) < headerSize {
		return fmt.Errorf("catalog key %q: value of %d bytes is shorter than its header", entry.Key, len(entry.Value))
	}
	if entry.Value[0] != formatVersion {
		return fmt.Errorf("catalog key %q: %w %d, expected %d", entry.Key, ErrUnknownFormat, entry.Value[0], formatVersion)
	}
	if err := cbor.Unmarshal(entry.Value[headerSize:], target); err != nil {
		return fmt.Errorf("decode catalog key %q: %w", entry.Key, err)
	}
	return nil
}

func (e Entry) isWrittenBy(writer nonce) bool {
	return len(e.Value) >= headerSize && nonce(e.Value[1:headerSize]) == writer
}
