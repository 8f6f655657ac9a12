// Package block defines blocks, their names and their stored encoding.
//
// Invariants:
//   - A block's name is the SHA-256 of its uncompressed content, whatever its encoding.
//   - The zero Hash stands for the all-zero data block, which is never stored.
//   - Decoding never produces more than MaxPageSize bytes.
package block

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

const (
	// Size is the length of a data block in bytes.
	Size = 4096
	// MaxPageSize is the largest length of an index page in bytes.
	MaxPageSize = 64 << 10
	// HashSize is the length of a Hash in bytes.
	HashSize = sha256.Size
)

// Hash is the name of a block.
type Hash [HashSize]byte

// Index is the position of a data block in a volume, in units of Size.
type Index uint64

// Offset is a position in a volume in bytes.
type Offset uint64

// Block is encoded content with its name.
type Block struct {
	Hash    Hash
	Encoded Encoded
}

var zeroContent [Size]byte

// Offset returns the position of the block's first byte.
func (i Index) Offset() Offset { return Offset(i) * Size }

// Index returns the block that contains the byte at o.
func (o Offset) Index() Index { return Index(o / Size) }

// New hashes and encodes content. The result does not alias content.
func New(content []byte) Block {
	return Block{Hash: ComputeHash(content), Encoded: AppendEncoded(nil, content)}
}

// ComputeHash returns the name of content.
func ComputeHash(content []byte) Hash { return sha256.Sum256(content) }

// IsZeroContent reports whether content is the all-zero data block.
func IsZeroContent(content []byte) bool { return bytes.Equal(content, zeroContent[:]) }

// ParseHash parses 64 hexadecimal digits in either letter case.
func ParseHash(text string) (Hash, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != HashSize {
		return Hash{}, fmt.Errorf("hash %q is not %d hexadecimal digits", text, 2*HashSize)
	}
	return Hash(decoded), nil
}

// IsZero reports whether h is the zero Hash.
func (h Hash) IsZero() bool { return h == Hash{} }

// Compare orders hashes as big-endian numbers.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}
