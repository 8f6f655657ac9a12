package verify

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	sectorSize      = 512
	sectorsPerBlock = block.Size / sectorSize
	// sectorsPerRegion ends in the middle of a block, so that two connections write parts of one block.
	sectorsPerRegion = 64*sectorsPerBlock + sectorsPerBlock/2
	// growthSectorCount is the initial size of a volume and the step of a resize.
	growthSectorCount = 2 * sectorsPerRegion
	maxSectorCount    = 3 * growthSectorCount
)

// Token determines the bytes that a write stores in each of its sectors.
type Token int64

const (
	// corruptToken stands for bytes that no token produces in that sector.
	corruptToken Token = -1
	zeroToken    Token = 0
	// MaxSharedContentCount is the last token that produces the same block at every offset, so
	// that writes deduplicate. Greater tokens produce different bytes in every sector.
	MaxSharedContentCount = 1 << 20
	// tokenLimit keeps tokens exact in programs that read JSON numbers as floating point.
	tokenLimit = 1 << 53
)

// Run is a sequence of sectors with one token.
type Run struct {
	Token       Token `json:"token"`
	SectorCount int   `json:"count"`
}

func fillSector(buffer []byte, token Token, sector int) {
	clear(buffer)
	if token == zeroToken {
		return
	}
	if token <= MaxSharedContentCount {
		sector %= sectorsPerBlock
	}
	if token%2 == 0 { // Half of all content is compressible.
		buffer = buffer[:sectorSize/4]
	}
	binary.LittleEndian.PutUint64(buffer, uint64(token))
	generator := rand.NewPCG(uint64(token), uint64(sector))
	for word := range slices.Chunk(buffer[8:], 8) {
		binary.LittleEndian.PutUint64(word, generator.Uint64())
	}
}

func encodeContent(token Token, firstSector, sectorCount int) []byte {
	data := make([]byte, sectorCount*sectorSize)
	for index := range sectorCount {
		fillSector(data[index*sectorSize:][:sectorSize], token, firstSector+index)
	}
	return data
}

// decodeContent compares every byte of data with what the token in its sector produces.
func decodeContent(data []byte, firstSector int) (runs []Run) {
	expected := make([]byte, sectorSize)
	for index := range len(data) / sectorSize {
		actual := data[index*sectorSize:][:sectorSize]
		token := Token(binary.LittleEndian.Uint64(actual))
		if fillSector(expected, token, firstSector+index); !bytes.Equal(actual, expected) {
			token = corruptToken
		}
		if len(runs) == 0 || runs[len(runs)-1].Token != token {
			runs = append(runs, Run{Token: token})
		}
		runs[len(runs)-1].SectorCount++
	}
	return runs
}

// image is the content of consecutive sectors.
type image struct {
	firstSector int
	tokens      []Token
}

// newImage returns what operation read. The image of a whole volume continues with zeros to maxSectorCount.
func newImage(operation *Operation) image {
	var tokens []Token
	for _, run := range operation.Content {
		tokens = append(tokens, slices.Repeat([]Token{run.Token}, run.SectorCount)...)
	}
	if operation.Kind == KindScan || operation.Kind == KindView {
		tokens = append(tokens, make([]Token, maxSectorCount-len(tokens))...)
	}
	return image{firstSector: operation.Sector, tokens: tokens}
}

// splitByRegion returns the parts of the image that lie in one region each.
func (i image) splitByRegion() (parts []image) {
	for len(i.tokens) > 0 {
		count := min(len(i.tokens), sectorsPerRegion-i.firstSector%sectorsPerRegion)
		parts = append(parts, image{i.firstSector, i.tokens[:count]})
		i = image{i.firstSector + count, i.tokens[count:]}
	}
	return parts
}
