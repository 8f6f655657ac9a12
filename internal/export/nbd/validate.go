package nbd

import (
	"errors"

	"github.com/varve-storage/varve/internal/export/blockio"
)

// acceptRequest returns the error reply that the protocol prescribes for r, or nil.
func (c *connection) acceptRequest(r *request) error {
	if err := c.validateHeader(r.requestHeader); err != nil {
		return err
	}
	switch err := c.queue.Accept(r.Request); {
	case err == nil:
		return nil
	case errors.Is(err, blockio.ErrReadOnly):
		return newReplyError(ErrPermission, "%v", err)
	case r.command == commandWrite || r.command == commandWriteZeroes:
		return newReplyError(ErrNoSpace, "%v", err)
	default:
		return newReplyError(ErrInvalid, "%v", err)
	}
}

func (c *connection) validateHeader(header requestHeader) error {
	allowedFlags := flagFUA
	switch header.command {
	case commandRead:
		if c.features.structuredReplies {
			allowedFlags |= flagDF
		}
	case commandWrite, commandTrim:
	case commandWriteZeroes:
		allowedFlags |= flagNoHole | flagFastZero
	case commandFlush:
		if header.offset != 0 || header.length != 0 {
			return newReplyError(ErrInvalid, "flush has offset %d and length %d, expected 0 for both", header.offset, header.length)
		}
	case commandBlockStatus:
		if !c.features.blockStatus {
			return newReplyError(ErrInvalid, "block status requires the metadata context %s", allocationContext)
		}
		if header.length == 0 {
			return newReplyError(ErrInvalid, "block status has length 0")
		}
		allowedFlags |= flagRequestOne
	default:
		return newReplyError(ErrInvalid, "command %d is not supported", header.command)
	}

	switch {
	case header.flags&^allowedFlags != 0:
		return newReplyError(ErrInvalid, "flags %#x are not valid for command %d", header.flags&^allowedFlags, header.command)
	case (header.command == commandRead || header.command == commandWrite) && header.length > MaxPayloadSize:
		return newReplyError(ErrInvalid, "length %d exceeds the limit of %d bytes", header.length, MaxPayloadSize)
	}
	return nil
}
