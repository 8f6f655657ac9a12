package bench

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// Version counts the writes of a block from 1. Version 0 is the content before the run.
type Version uint32

// Content generates and recognizes the blocks of one volume. A block is its version followed
// by an AES-CTR key stream for its index and version, so verification stores no data.
type Content struct {
	cipher cipher.Block
}

// NewContent returns a generator with a random key.
func NewContent() Content {
	var key [16]byte
	_, _ = rand.Read(key[:])                // crypto/rand.Read never returns an error.
	blockCipher, _ := aes.NewCipher(key[:]) // It fails only for other key lengths.
	return Content{blockCipher}
}

// FillBlock overwrites the first block.Size bytes of buffer.
func (c Content) FillBlock(buffer []byte, index block.Index, version Version) {
	var counter [aes.BlockSize]byte // The last four bytes count within the block.
	binary.BigEndian.PutUint64(counter[:], uint64(index))
	binary.BigEndian.PutUint32(counter[8:], uint32(version))
	buffer = buffer[:block.Size]
	clear(buffer)
	cipher.NewCTR(c.cipher, counter[:]).XORKeyStream(buffer, buffer)
	binary.BigEndian.PutUint32(buffer, uint32(version))
}

// IdentifyBlock returns the version that the first block.Size bytes of data equal exactly,
// or 0 if FillBlock did not generate them for index.
func (c Content) IdentifyBlock(data []byte, index block.Index) Version {
	version := Version(binary.BigEndian.Uint32(data))
	expected := bufferpool.Get(block.Size)
	defer expected.Release()
	if c.FillBlock(expected.Bytes, index, version); !bytes.Equal(expected.Bytes, data[:block.Size]) {
		return 0
	}
	return version
}
