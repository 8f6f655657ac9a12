package nbd

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// receiveReplies completes calls until the connection fails, and then fails the remaining ones.
func (c *Client) receiveReplies() {
	defer close(c.receiveDone)
	var err error
	for err == nil {
		err = c.receiveReply()
	}
	c.disconnect(err)
	c.mutex.Lock()
	unanswered, failure := slices.Collect(maps.Values(c.calls)), c.failure
	c.mutex.Unlock()
	for _, pending := range unanswered {
		pending.err = failure
		c.completeCall(pending)
	}
}

func (c *Client) completeCall(pending *call) {
	c.mutex.Lock()
	delete(c.calls, pending.cookie)
	c.mutex.Unlock()
	<-c.callSlots
	pending.finishStep()
}

// receiveReply reads one simple reply or one chunk. Both have the cookie at byte 8.
func (c *Client) receiveReply() error {
	header, err := consumeBytes(c.reader, simpleReplySize)
	if err != nil {
		return err
	}
	magic, cookie := wire.Uint32(header), wire.Uint64(header[8:])
	c.mutex.Lock()
	pending := c.calls[cookie]
	c.mutex.Unlock()
	switch {
	case pending != nil && magic == magicSimpleReply:
		return c.receiveSimpleReply(pending, ErrorCode(wire.Uint32(header[4:])))
	case pending != nil && magic == magicStructuredReply:
		return c.receiveChunk(pending, wire.Uint16(header[4:]), chunkType(wire.Uint16(header[6:])))
	default:
		return fmt.Errorf("%w: unexpected reply with magic %#x and cookie %d", ErrProtocol, magic, cookie)
	}
}

func (c *Client) receiveSimpleReply(pending *call, code ErrorCode) (err error) {
	if code != 0 {
		pending.err = code
	} else if pending.command == commandRead {
		if pending.receivedBytes, err = io.ReadFull(c.reader, pending.buffer); err != nil {
			return err
		}
	}
	return c.finishReply(pending)
}

// finishReply completes a call, unless the server claims success without the requested result.
func (c *Client) finishReply(pending *call) error {
	if pending.err == nil && pending.command == commandRead && pending.receivedBytes != len(pending.buffer) {
		return fmt.Errorf("%w: read of %d bytes returned %d", ErrProtocol, len(pending.buffer), pending.receivedBytes)
	}
	if pending.err == nil && pending.command == commandBlockStatus && len(*pending.extents) == 0 {
		return fmt.Errorf("%w: block status reply has no extent", ErrProtocol)
	}
	c.completeCall(pending)
	return nil
}

func (c *Client) receiveChunk(pending *call, flags uint16, kind chunkType) error {
	field, err := consumeBytes(c.reader, 4)
	if err != nil {
		return err
	}
	switch length := wire.Uint32(field); {
	case kind == chunkOffsetData && length > 8:
		err = c.receiveData(pending, length-8)
	case length > MaxPayloadSize:
		err = fmt.Errorf("%w: chunk of type %d has length %d", ErrProtocol, kind, length)
	default:
		payload := make([]byte, length)
		if _, err = io.ReadFull(c.reader, payload); err == nil {
			err = pending.applyChunk(kind, payload)
		}
	}
	if err != nil || flags&chunkFlagDone == 0 {
		return err
	}
	return c.finishReply(pending)
}

func (c *Client) receiveData(pending *call, length uint32) error {
	field, err := consumeBytes(c.reader, 8)
	if err != nil {
		return err
	}
	destination, err := pending.claimRange(wire.Uint64(field), length)
	if err != nil {
		return err
	}
	_, err = io.ReadFull(c.reader, destination)
	return err
}

// claimRange returns the part of a read's buffer that a content chunk describes.
func (c *call) claimRange(offset uint64, length uint32) ([]byte, error) {
	start := offset - c.offset
	if c.command != commandRead || offset < c.offset || length > c.length || start > uint64(c.length-length) {
		return nil, fmt.Errorf("%w: chunk at offset %d with length %d is outside the request", ErrProtocol, offset, length)
	}
	c.receivedBytes += int(length)
	return c.buffer[start:][:length], nil
}

// applyChunk handles every chunk type except data.
func (c *call) applyChunk(kind chunkType, payload []byte) error {
	switch {
	case kind == chunkNone && len(payload) == 0:
		return nil
	case kind == chunkOffsetHole && len(payload) == 12:
		hole, err := c.claimRange(wire.Uint64(payload), wire.Uint32(payload[8:]))
		clear(hole)
		return err
	case kind == chunkBlockStatus && c.command == commandBlockStatus && len(payload)%extentDescriptorSize == 4:
		for descriptor := range slices.Chunk(payload[4:], extentDescriptorSize) {
			extent := Extent{Length: uint64(wire.Uint32(descriptor)), Allocated: wire.Uint32(descriptor[4:])&stateHole == 0}
			if extent.Length == 0 {
				return fmt.Errorf("%w: extent has length 0", ErrProtocol)
			}
			*c.extents = append(*c.extents, extent)
		}
		return nil
	case kind&chunkErrorBit != 0 && len(payload) >= 6 && int(wire.Uint16(payload[4:])) <= len(payload)-6:
		c.err = fmt.Errorf("%w: %s", ErrorCode(wire.Uint32(payload)), payload[6:][:wire.Uint16(payload[4:])])
		return nil
	default:
		return fmt.Errorf("%w: chunk of type %d and length %d answers command %d", ErrProtocol, kind, len(payload), c.command)
	}
}
