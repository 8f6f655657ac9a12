package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
)

const (
	maxOptionSize         = 64 << 10
	exportNamePaddingSize = 124
)

var errHandshakeAborted = errors.New("client aborted the handshake")

// features is the outcome of a handshake.
type features struct {
	structuredReplies bool
	blockStatus       bool
}

// handshake is the server's side of the fixed newstyle negotiation.
type handshake struct {
	backend    blockio.Backend
	exportName string

	features    features
	clientFlags uint32
	option      option // the option being answered
	replies     []byte // the replies to option
	complete    bool
}

// negotiate answers options until the client enters the transmission phase.
func (h *handshake) negotiate(reader io.Reader, writer io.Writer) (features, error) {
	const supportedFlags = handshakeFixedNewstyle | handshakeNoZeroes
	if err := binary.Write(writer, wire, greeting{magicGreeting, magicOption, supportedFlags}); err != nil {
		return features{}, err
	}
	if err := binary.Read(reader, wire, &h.clientFlags); err != nil {
		return features{}, err
	}
	if h.clientFlags&^supportedFlags != 0 {
		return features{}, fmt.Errorf("%w: unknown client flags in %#x", ErrProtocol, h.clientFlags)
	}
	for !h.complete {
		h.replies = h.replies[:0]
		if err := h.readOption(reader); err != nil {
			return features{}, err
		}
		if _, err := writer.Write(h.replies); err != nil {
			return features{}, err
		}
		if h.option == optionAbort {
			return features{}, errHandshakeAborted
		}
	}
	return h.features, nil
}

// readOption reads one option and prepares its replies.
func (h *handshake) readOption(reader io.Reader) error {
	var header optionHeader
	if err := binary.Read(reader, wire, &header); err != nil {
		return err
	}
	if header.Magic != magicOption {
		return fmt.Errorf("%w: option magic is %#x, expected %#x", ErrProtocol, header.Magic, magicOption)
	}
	h.option = header.Option
	if header.Length > maxOptionSize {
		if h.option == optionExportName { // This option has no error reply.
			return fmt.Errorf("%w: export name has %d bytes", ErrProtocol, header.Length)
		}
		h.addError(replyErrorTooBig, "option length %d exceeds the limit of %d bytes", header.Length, maxOptionSize)
		_, err := io.CopyN(io.Discard, reader, int64(header.Length))
		return err
	}
	data := make([]byte, header.Length)
	if _, err := io.ReadFull(reader, data); err != nil {
		return err
	}
	return h.handleOption(data)
}

func (h *handshake) handleOption(data []byte) error {
	if (h.option == optionList || h.option == optionStructuredReply) && len(data) > 0 {
		h.addError(replyErrorInvalid, "option %d takes no data, received %d bytes", h.option, len(data))
		return nil
	}
	switch h.option {
	case optionExportName:
		return h.handleExportName(string(data))
	case optionAbort:
		h.addReply(replyAck, nil)
	case optionList:
		h.addReply(replyServer, appendString(nil, h.exportName))
		h.addReply(replyAck, nil)
	case optionInfo, optionGo:
		h.handleInfo(data)
	case optionStructuredReply:
		h.features.structuredReplies = true
		h.addReply(replyAck, nil)
	case optionListMetaContext, optionSetMetaContext:
		h.handleMetaContext(data)
	default:
		h.addError(replyErrorUnsupported, "option %d is not supported", h.option)
	}
	return nil
}

func (h *handshake) handleExportName(name string) error {
	if !h.isExportName(name) {
		return fmt.Errorf("%w: export %.64q does not exist", ErrProtocol, name)
	}
	h.replies = h.appendSizeAndFlags(h.replies)
	if h.clientFlags&handshakeNoZeroes == 0 {
		h.replies = append(h.replies, make([]byte, exportNamePaddingSize)...)
	}
	h.complete = true
	return nil
}

// handleInfo sends every item of information, requested or not. The protocol permits that, and
// a client that ignores the block sizes works too, because they equal the protocol's defaults.
func (h *handshake) handleInfo(data []byte) {
	name, requests, ok := cutString(data)
	if !ok || len(requests) < 2 || len(requests) != 2+2*int(wire.Uint16(requests)) {
		h.addError(replyErrorInvalid, "name length and request count do not match the option length %d", len(data))
		return
	}
	if !h.checkExportName(name) {
		return
	}
	h.addReply(replyInfo, h.appendSizeAndFlags(wire.AppendUint16(nil, infoExport)))
	h.addReply(replyInfo, append(wire.AppendUint16(nil, infoName), h.exportName...))
	blockSizes := wire.AppendUint16(nil, infoBlockSize)
	for _, size := range []uint32{1, block.Size, MaxPayloadSize} { // minimum, preferred, maximum
		blockSizes = wire.AppendUint32(blockSizes, size)
	}
	h.addReply(replyInfo, blockSizes)
	h.addReply(replyAck, nil)
	h.complete = h.option == optionGo
}

func (h *handshake) handleMetaContext(data []byte) {
	isList := h.option == optionListMetaContext
	if !isList {
		h.features.blockStatus = false // A selection replaces the previous one even if it fails.
	}
	if !isList && !h.features.structuredReplies {
		h.addError(replyErrorInvalid, "metadata contexts require structured replies")
		return
	}
	name, queries, ok := parseMetaContextOption(data)
	if !ok {
		h.addError(replyErrorInvalid, "name and query lengths do not match the option length %d", len(data))
		return
	}
	if !h.checkExportName(name) {
		return
	}
	matched := isList && len(queries) == 0
	for _, query := range queries {
		matched = matched || query == allocationContext || (isList && query == allocationNamespace)
	}
	if matched {
		var contextID uint32 // It is reserved in a listing.
		if !isList {
			contextID, h.features.blockStatus = allocationContextID, true
		}
		h.addReply(replyMetaContext, append(wire.AppendUint32(nil, contextID), allocationContext...))
	}
	h.addReply(replyAck, nil)
}

func parseMetaContextOption(data []byte) (exportName string, queries []string, ok bool) {
	exportName, data, ok = cutString(data)
	if !ok || len(data) < 4 {
		return "", nil, false
	}
	queryCount, data := wire.Uint32(data), data[4:]
	for range queryCount {
		var query string
		if query, data, ok = cutString(data); !ok {
			return "", nil, false
		}
		queries = append(queries, query)
	}
	return exportName, queries, len(data) == 0
}

func (h *handshake) isExportName(name string) bool { return name == "" || name == h.exportName }

// checkExportName adds an error reply and returns false if name does not select the export.
func (h *handshake) checkExportName(name string) bool {
	if !h.isExportName(name) {
		h.addError(replyErrorUnknown, "export %.64q does not exist; this socket serves %q", name, h.exportName)
		return false
	}
	return true
}

func (h *handshake) appendSizeAndFlags(buffer []byte) []byte {
	flags := exportHasFlags | exportSendFlush | exportSendFUA | exportCanMultiConn
	if h.backend.IsReadOnly() {
		flags |= exportReadOnly
	} else {
		flags |= exportSendTrim | exportSendWriteZeroes | exportSendFastZero
	}
	if h.features.structuredReplies {
		flags |= exportSendDF
	}
	return wire.AppendUint16(wire.AppendUint64(buffer, h.backend.GetSize()), flags)
}

func (h *handshake) addReply(reply optionReply, data []byte) {
	h.replies = wire.AppendUint64(h.replies, magicOptionReply)
	h.replies = wire.AppendUint32(h.replies, uint32(h.option))
	h.replies = wire.AppendUint32(h.replies, uint32(reply))
	h.replies = appendString(h.replies, string(data))
}

func (h *handshake) addError(reply optionReply, format string, arguments ...any) {
	h.addReply(reply, []byte(sanitizeString(fmt.Sprintf(format, arguments...))))
}
