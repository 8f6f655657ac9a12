// Package holder keeps named file descriptors open across restarts of a process.
//
// A Store in that process and a holder process each have a copy of every descriptor. When
// either one restarts, the other sends it the copies.
//
// Invariants:
//   - A descriptor stays open until Store.Remove, or until both processes are gone at once.
//   - The holder never uses a descriptor, so a holder of any release serves a Store of any later one.
package holder

import (
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

const (
	network         = "unixpacket"
	protocolVersion = 1
	maxMessageSize  = 256
	noDescriptor    = -1
)

type messageKind byte

const (
	kindAdd messageKind = iota + 1
	kindRemove
	// kindEndOfList follows the kindAdd messages with which the holder opens a connection.
	kindEndOfList
)

// message is one packet: the version, the kind and the name. Only kindAdd has a descriptor.
type message struct {
	kind       messageKind
	name       string
	descriptor int
}

func sendMessage(socket *net.UnixConn, m message) error {
	var rights []byte
	if m.kind == kindAdd {
		rights = unix.UnixRights(m.descriptor)
	}
	_, _, err := socket.WriteMsgUnix(append([]byte{protocolVersion, byte(m.kind)}, m.name...), rights, nil)
	return err
}

func receiveMessage(socket *net.UnixConn) (message, error) {
	data, control := make([]byte, maxMessageSize), make([]byte, unix.CmsgLen(4))
	length, controlLength, _, _, err := socket.ReadMsgUnix(data, control)
	if err != nil {
		return message{}, err
	}
	m := message{kind: messageKind(data[1]), descriptor: parseDescriptor(control[:controlLength])}
	if length < 2 || data[0] != protocolVersion || (m.kind == kindAdd) != (m.descriptor != noDescriptor) {
		err := fmt.Errorf("message %q with descriptor %d is not valid in version %d of the holder protocol", data[:length], m.descriptor, protocolVersion)
		if m.descriptor != noDescriptor {
			err = errors.Join(err, unix.Close(m.descriptor))
		}
		return message{}, err
	}
	m.name = string(data[2:length])
	return m, nil
}

func parseDescriptor(control []byte) int {
	if messages, err := unix.ParseSocketControlMessage(control); err == nil && len(messages) == 1 {
		if descriptors, err := unix.ParseUnixRights(&messages[0]); err == nil && len(descriptors) == 1 {
			return descriptors[0]
		}
	}
	return noDescriptor
}

// table owns descriptors by name.
type table map[string]int

func (t table) applyMessage(m message) {
	if previous, exists := t[m.name]; exists {
		_ = unix.Close(previous) // Linux releases the descriptor even if close fails.
		delete(t, m.name)
	}
	if m.kind == kindAdd {
		t[m.name] = m.descriptor
	}
}

func (t table) sendAll(socket *net.UnixConn) error {
	for name, descriptor := range t {
		if err := sendMessage(socket, message{kind: kindAdd, name: name, descriptor: descriptor}); err != nil {
			return err
		}
	}
	return nil
}

func (t table) closeAll() {
	for name := range t {
		t.applyMessage(message{kind: kindRemove, name: name})
	}
}
