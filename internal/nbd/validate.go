package nbd

// validateRequest returns the error reply that the protocol prescribes for header, or nil.
func (c *connection) validateRequest(header requestHeader) error {
	allowedFlags, rangeErrorCode := flagFUA, ErrInvalid
	var modifies, hasPayload bool
	switch header.command {
	case commandRead:
		hasPayload = true
		if c.features.structuredReplies {
			allowedFlags |= flagDF
		}
	case commandWrite:
		modifies, hasPayload, rangeErrorCode = true, true, ErrNoSpace
	case commandTrim:
		modifies = true
	case commandWriteZeroes:
		modifies, rangeErrorCode = true, ErrNoSpace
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

	switch size := c.backend.GetSize(); {
	case header.flags&^allowedFlags != 0:
		return newReplyError(ErrInvalid, "flags %#x are not valid for command %d", header.flags&^allowedFlags, header.command)
	case modifies && c.backend.IsReadOnly():
		return newReplyError(ErrPermission, "the export is read-only")
	case hasPayload && header.length > MaxPayloadSize:
		return newReplyError(ErrInvalid, "length %d exceeds the limit of %d bytes", header.length, MaxPayloadSize)
	case header.offset > size || uint64(header.length) > size-header.offset:
		return newReplyError(rangeErrorCode, "offset %d plus length %d exceeds the export size %d", header.offset, header.length, size)
	}
	return nil
}
