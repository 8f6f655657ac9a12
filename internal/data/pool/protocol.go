package pool

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

var (
	putMethod           = transport.Method{Code: 0x0201, Lane: transport.LaneBulk, Name: "pool.put", ReservesMemory: true}
	getMethod           = transport.Method{Code: 0x0202, Lane: transport.LaneRead, Name: "pool.get", Match: transport.MatchDirectory}
	backgroundGetMethod = transport.Method{Code: 0x0203, Lane: transport.LaneBulk, Name: "pool.background_get"}
	searchMethod        = transport.Method{Code: 0x0204, Lane: transport.LaneRead, Name: "pool.search"}
	verifyMethod        = transport.Method{Code: 0x0205, Lane: transport.LaneBulk, Name: "pool.verify"}
	tableMethod         = transport.Method{Code: 0x0206, Lane: transport.LaneRead, Name: "pool.table"}
	raiseStampsMethod   = transport.Method{Code: 0x0207, Lane: transport.LaneBulk, Name: "pool.raise_stamps"}
	pacedPutMethod      = transport.Method{Code: 0x0208, Lane: transport.LaneBulk, Name: "pool.paced_put", ReservesMemory: true}
)

var (
	// ErrStaleTable reports a request made under an older placement table than the server's.
	ErrStaleTable = transport.NewError(0x0201, "placement table is stale")
	errNodeFull   = transport.NewError(0x0202, "node is full")
	// ErrInvalidBlock reports a put of a block whose encoding does not match its hash.
	ErrInvalidBlock = transport.NewError(0x0203, "put of an invalid block")
	errMalformed    = errors.New("malformed pool message")
)

const (
	// MaxHashesPerGet keeps a reply of index pages within transport.MaxMessageSize.
	MaxHashesPerGet = 96

	lengthSize    = 4
	putHeaderSize = 8 + 8 + 1
)

// putHeader is what all blocks of one put message have in common.
type putHeader struct {
	version    id.TableVersion
	generation id.Generation
	reserve    blockstore.Reserve
}

func getPutSize(added block.Block) int { return block.HashSize + lengthSize + len(added.Encoded) }

// encodePut returns the parts of a message. They alias the encodings of blocks.
func encodePut(header putHeader, blocks []block.Block) [][]byte {
	fields := make([]byte, 0, putHeaderSize+len(blocks)*(block.HashSize+lengthSize))
	fields = binary.LittleEndian.AppendUint64(fields, uint64(header.version))
	fields = binary.LittleEndian.AppendUint64(fields, uint64(header.generation))
	fields = append(fields, byte(header.reserve))
	parts := append(make([][]byte, 0, 1+2*len(blocks)), fields)
	for _, added := range blocks {
		fields = append(fields[len(fields):], added.Hash[:]...)
		fields = binary.LittleEndian.AppendUint32(fields, uint32(len(added.Encoded)))
		parts = append(parts, fields, added.Encoded)
	}
	return parts
}

// decodePut returns blocks that alias message.
func decodePut(message []byte) (putHeader, []block.Block, error) {
	if len(message) < putHeaderSize || blockstore.Reserve(message[putHeaderSize-1]) > blockstore.BackgroundReserve {
		return putHeader{}, nil, fmt.Errorf("%w: invalid put header", errMalformed)
	}
	header := putHeader{
		version:    id.TableVersion(binary.LittleEndian.Uint64(message)),
		generation: id.Generation(binary.LittleEndian.Uint64(message[8:])),
		reserve:    blockstore.Reserve(message[putHeaderSize-1]),
	}
	blocks := make([]block.Block, 0, len(message)/block.Size+1)
	for message = message[putHeaderSize:]; len(message) > 0; {
		encoded, rest, err := cutEncoded(message[min(block.HashSize, len(message)):])
		if err != nil {
			return putHeader{}, nil, err
		}
		blocks, message = append(blocks, block.Block{Hash: block.Hash(message), Encoded: encoded}), rest
	}
	return header, blocks, nil
}

// cutEncoded splits off one length-prefixed encoding. In a reply, an empty one
// means that the node has no copy.
func cutEncoded(message []byte) (encoded block.Encoded, rest []byte, err error) {
	if len(message) < lengthSize {
		return nil, nil, fmt.Errorf("%w: truncated block length", errMalformed)
	}
	length, rest := binary.LittleEndian.Uint32(message), message[lengthSize:]
	if uint64(length) > uint64(len(rest)) {
		return nil, nil, fmt.Errorf("%w: block length %d exceeds the remaining %d bytes", errMalformed, length, len(rest))
	}
	return block.Encoded(rest[:length:length]), rest[length:], nil
}

// hashList is the body of a get: concatenated hashes.
type hashList []byte

func encodeHashes(hashes []block.Hash) hashList {
	list := make(hashList, 0, len(hashes)*block.HashSize)
	for _, hash := range hashes {
		list = append(list, hash[:]...)
	}
	return list
}

func (l hashList) validateLength() error {
	if len(l) == 0 || len(l)%block.HashSize != 0 || len(l) > MaxHashesPerGet*block.HashSize {
		return fmt.Errorf("%w: %d bytes are not 1 to %d hashes", errMalformed, len(l), MaxHashesPerGet)
	}
	return nil
}

type searchRequest struct {
	Version id.TableVersion
	Hashes  hashList
	// AcceptsFailedRead permits failedReadMarker. An earlier release would take the omitted copies for absent.
	AcceptsFailedRead bool `cbor:",omitempty"`
}
