package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// MaxPayloadSize is the largest length of a read or a write in bytes.
const MaxPayloadSize = 32 << 20

// ErrProtocol reports a message that violates the NBD protocol. It ends the connection.
var ErrProtocol = errors.New("NBD protocol violation")

var wire = binary.BigEndian

// The constants of this file are defined by doc/proto.md of the NBD project.
const (
	magicGreeting        uint64 = 0x4e42444d41474943 // "NBDMAGIC"
	magicOption          uint64 = 0x49484156454f5054 // "IHAVEOPT"
	magicOptionReply     uint64 = 0x3e889045565a9
	magicRequest         uint32 = 0x25609513
	magicSimpleReply     uint32 = 0x67446698
	magicStructuredReply uint32 = 0x668e33ef

	requestHeaderSize = 28
	simpleReplySize   = 16
	chunkHeaderSize   = 20
	maxStringSize     = 4096
)

// Handshake flags. The client's flags have the same values.
const (
	handshakeFixedNewstyle = 1 << 0
	handshakeNoZeroes      = 1 << 1
)

type option uint32

const (
	optionExportName      option = 1
	optionAbort           option = 2
	optionList            option = 3
	optionInfo            option = 6
	optionGo              option = 7
	optionStructuredReply option = 8
	optionListMetaContext option = 9
	optionSetMetaContext  option = 10
)

type optionReply uint32

const (
	replyAck              optionReply = 1
	replyServer           optionReply = 2
	replyInfo             optionReply = 3
	replyMetaContext      optionReply = 4
	replyErrorBit         optionReply = 1 << 31
	replyErrorUnsupported             = replyErrorBit | 1
	replyErrorInvalid                 = replyErrorBit | 3
	replyErrorUnknown                 = replyErrorBit | 6
	replyErrorTooBig                  = replyErrorBit | 9
)

const (
	infoExport    uint16 = 0
	infoName      uint16 = 1
	infoBlockSize uint16 = 3
)

// Transmission flags.
const (
	exportHasFlags        uint16 = 1 << 0
	exportReadOnly        uint16 = 1 << 1
	exportSendFlush       uint16 = 1 << 2
	exportSendFUA         uint16 = 1 << 3
	exportSendTrim        uint16 = 1 << 5
	exportSendWriteZeroes uint16 = 1 << 6
	exportSendDF          uint16 = 1 << 7
	exportCanMultiConn    uint16 = 1 << 8
	exportSendFastZero    uint16 = 1 << 11
)

type command uint16

const (
	commandRead        command = 0
	commandWrite       command = 1
	commandDisconnect  command = 2
	commandFlush       command = 3
	commandTrim        command = 4
	commandWriteZeroes command = 6
	commandBlockStatus command = 7
)

// Command flags.
const (
	flagFUA        uint16 = 1 << 0
	flagNoHole     uint16 = 1 << 1
	flagDF         uint16 = 1 << 2
	flagRequestOne uint16 = 1 << 3
	flagFastZero   uint16 = 1 << 4
)

type chunkType uint16

const (
	chunkNone        chunkType = 0
	chunkOffsetData  chunkType = 1
	chunkOffsetHole  chunkType = 2
	chunkBlockStatus chunkType = 5
	chunkErrorBit    chunkType = 1 << 15
	chunkError                 = chunkErrorBit | 1

	chunkFlagDone uint16 = 1 << 0
)

// The base:allocation metadata context. The server chooses its ID.
const (
	allocationNamespace        = "base:"
	allocationContext          = "base:allocation"
	allocationContextID uint32 = 1
	stateHole           uint32 = 1 << 0
	stateZero           uint32 = 1 << 1
)

type greeting struct {
	Magic, OptionMagic uint64
	Flags              uint16
}

type optionHeader struct {
	Magic  uint64
	Option option
	Length uint32
}

type optionReplyHeader struct {
	Magic  uint64
	Option option
	Reply  optionReply
	Length uint32
}

type requestHeader struct {
	flags   uint16
	command command
	cookie  uint64
	offset  uint64
	length  uint32
}

func appendRequestHeader(buffer []byte, header requestHeader) []byte {
	buffer = wire.AppendUint32(buffer, magicRequest)
	buffer = wire.AppendUint16(buffer, header.flags)
	buffer = wire.AppendUint16(buffer, uint16(header.command))
	buffer = wire.AppendUint64(buffer, header.cookie)
	buffer = wire.AppendUint64(buffer, header.offset)
	return wire.AppendUint32(buffer, header.length)
}

// parseRequestHeader decodes the first requestHeaderSize bytes of data.
func parseRequestHeader(data []byte) (requestHeader, error) {
	if magic := wire.Uint32(data); magic != magicRequest {
		return requestHeader{}, fmt.Errorf("%w: request magic is %#x, expected %#x", ErrProtocol, magic, magicRequest)
	}
	return requestHeader{
		flags:   wire.Uint16(data[4:]),
		command: command(wire.Uint16(data[6:])),
		cookie:  wire.Uint64(data[8:]),
		offset:  wire.Uint64(data[16:]),
		length:  wire.Uint32(data[24:]),
	}, nil
}

func appendSimpleReply(buffer []byte, cookie uint64, code ErrorCode) []byte {
	buffer = wire.AppendUint32(buffer, magicSimpleReply)
	buffer = wire.AppendUint32(buffer, uint32(code))
	return wire.AppendUint64(buffer, cookie)
}

// appendFinalChunkHeader starts the only chunk of a structured reply.
func appendFinalChunkHeader(buffer []byte, cookie uint64, kind chunkType, length int) []byte {
	buffer = wire.AppendUint32(buffer, magicStructuredReply)
	buffer = wire.AppendUint16(buffer, chunkFlagDone)
	buffer = wire.AppendUint16(buffer, uint16(kind))
	buffer = wire.AppendUint64(buffer, cookie)
	return wire.AppendUint32(buffer, uint32(length))
}

// appendString appends text with a 32-bit length prefix.
func appendString(buffer []byte, text string) []byte {
	return append(wire.AppendUint32(buffer, uint32(len(text))), text...)
}

// cutString removes a string with a 32-bit length prefix from the front of data.
func cutString(data []byte) (text string, rest []byte, ok bool) {
	if len(data) < 4 {
		return "", nil, false
	}
	length, data := wire.Uint32(data), data[4:]
	if length > maxStringSize || int(length) > len(data) {
		return "", nil, false
	}
	return string(data[:length]), data[length:], true
}
