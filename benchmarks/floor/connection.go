package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// connection is a blocking socket of an eventLoop. As a net.Conn, it lets crypto/tls use the buffers that the loop fills and drains.
type connection struct {
	net.Conn
	descriptor uintptr
	isInLoop   bool
	secured    *tls.Conn
	// unread is the part of input that TLS has not taken, and plaintext is what handleInput has not.
	input, unread, plaintext, output []byte
	handleInput                      func([]byte) (usedLength int)
}

func newConnection(descriptor uintptr) *connection {
	return &connection{descriptor: descriptor, input: make([]byte, 1<<20), plaintext: make([]byte, 0, 2*maxQueueDepth*requestSize)}
}

// startTLS uses a new certificate and verifies none, because both ends are children of the benchmark.
func (c *connection) startTLS(newEnd func(net.Conn, *tls.Config) *tls.Conn) error {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil) // The default source of randomness never fails.
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), publicKey, privateKey)
	if err != nil {
		return err
	}
	c.secured = newEnd(c, &tls.Config{
		InsecureSkipVerify: true, DynamicRecordSizingDisabled: true, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
	})
	return c.secured.Handshake()
}

func (c *connection) transferBytes(call uintptr, buffer []byte) (int, error) {
	for {
		length, _, errno := unix.RawSyscall(call, c.descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		switch {
		case errno == unix.EINTR:
		case errno != 0:
			return 0, errno
		case length == 0:
			return 0, io.EOF
		default:
			return int(length), nil
		}
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	if !c.isInLoop {
		return c.transferBytes(unix.SYS_READ, buffer)
	}
	if len(c.unread) == 0 {
		return 0, unix.EAGAIN // TLS can continue after a temporary error.
	}
	length := copy(buffer, c.unread)
	c.unread = c.unread[length:]
	return length, nil
}

func (c *connection) Write(data []byte) (int, error) {
	if c.output = append(c.output, data...); !c.isInLoop {
		return len(data), c.flushOutput()
	}
	return len(data), nil
}

func (c *connection) flushOutput() error {
	for remainder := c.output; len(remainder) > 0; {
		length, err := c.transferBytes(unix.SYS_WRITE, remainder)
		if err != nil {
			return err
		}
		remainder = remainder[length:]
	}
	c.output = c.output[:0]
	return nil
}

func (c *connection) sendEncrypted(data []byte) error {
	if _, err := c.secured.Write(data); err != nil {
		return err
	}
	return c.flushOutput()
}

func (c *connection) receiveInput() error {
	length, err := c.transferBytes(unix.SYS_READ, c.input)
	c.unread = c.input[:length]
	var source io.Reader = c
	if c.secured != nil {
		source = c.secured
	}
	for err == nil {
		length, err = source.Read(c.plaintext[len(c.plaintext):cap(c.plaintext)])
		c.plaintext = c.plaintext[:len(c.plaintext)+length]
	}
	if !errors.Is(err, unix.EAGAIN) {
		return err
	}
	c.plaintext = c.plaintext[:copy(c.plaintext, c.plaintext[c.handleInput(c.plaintext):])]
	return nil
}
