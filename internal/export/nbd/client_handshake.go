package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// ErrOptionRefused reports that the server answered a handshake option with an error.
var ErrOptionRefused = errors.New("NBD server refused the option")

// negotiate selects exportName, with structured replies and block status if the server has them.
func (c *Client) negotiate(exportName string) error {
	var hello greeting
	if err := binary.Read(c.reader, wire, &hello); err != nil {
		return err
	}
	if hello.Magic != magicGreeting || hello.OptionMagic != magicOption || hello.Flags&handshakeFixedNewstyle == 0 {
		return fmt.Errorf("%w: greeting %x is not fixed newstyle", ErrProtocol, hello)
	}
	if err := binary.Write(c.socket, wire, uint32(handshakeFixedNewstyle)); err != nil {
		return err
	}
	ignoreReply := func(optionReply, []byte) {}
	err := c.exchangeOption(optionStructuredReply, nil, ignoreReply)
	if err == nil {
		query := appendString(wire.AppendUint32(appendString(nil, exportName), 1), allocationContext)
		err = c.exchangeOption(optionSetMetaContext, query, ignoreReply)
	}
	if err != nil && !errors.Is(err, ErrOptionRefused) {
		return err
	}
	err = c.exchangeOption(optionGo, wire.AppendUint16(appendString(nil, exportName), 0), func(reply optionReply, data []byte) {
		if reply == replyInfo && len(data) == 12 && wire.Uint16(data) == infoExport {
			c.size, c.exportFlags = wire.Uint64(data[2:]), wire.Uint16(data[10:])
		}
	})
	if err == nil && c.exportFlags&exportHasFlags == 0 {
		return fmt.Errorf("%w: server sent no export information", ErrProtocol)
	}
	return err
}

func appendOption(buffer []byte, code option, data []byte) []byte {
	return appendString(wire.AppendUint32(wire.AppendUint64(buffer, magicOption), uint32(code)), string(data))
}

// exchangeOption sends an option and visits its replies, except the final one.
func (c *Client) exchangeOption(code option, data []byte, visit func(optionReply, []byte)) error {
	if _, err := c.socket.Write(appendOption(nil, code, data)); err != nil {
		return err
	}
	for {
		reply, payload, err := readOptionReply(c.reader, code)
		switch {
		case err != nil || reply == replyAck:
			return err
		case reply&replyErrorBit != 0:
			return fmt.Errorf("%w %d with error %d: %s", ErrOptionRefused, code, reply&^replyErrorBit, payload)
		}
		visit(reply, payload)
	}
}

func readOptionReply(reader io.Reader, code option) (optionReply, []byte, error) {
	var header optionReplyHeader
	if err := binary.Read(reader, wire, &header); err != nil {
		return 0, nil, err
	}
	if header.Magic != magicOptionReply || header.Option != code || header.Length > maxOptionSize {
		return 0, nil, fmt.Errorf("%w: reply header %x does not answer option %d", ErrProtocol, header, code)
	}
	payload := make([]byte, header.Length)
	_, err := io.ReadFull(reader, payload)
	return header.Reply, payload, err
}
