// Package blockio is the path of a request from a protocol server to a Backend. The NBD socket, kernel NBD
// and FUSE differ only in how they decode requests and encode replies.
//
// Invariants:
//   - The changes of a Queue reach the Backend in the order of Start, each as one call.
//   - A change is reported only after the Backend reported it durable, so a flush needs no work.
//   - The memory of a reply is reserved from the node's budget before it is allocated. No other request waits for that.
//   - A read that waits in the Backend keeps that memory from other reads only for a bounded time.
package blockio

import (
	"context"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Backend is the storage behind an export. The server passes it only non-empty ranges inside
// the export. An error that wraps syscall.ENOSPC keeps that code on the wire. syscall.ESHUTDOWN
// closes the connection, so that the client can repeat the request on another. Others become EIO.
type Backend interface {
	// GetSize returns the size in bytes. It may grow. It is called for each request.
	GetSize() uint64
	// IsReadOnly reports whether the server must refuse all changes.
	IsReadOnly() bool
	// ReserveWrite blocks like StartWrite, until the next StartWrite of client may have a payload of length
	// bytes. The server calls release once it has freed that payload, whether or not it has started the write.
	ReserveWrite(client *scheduling.Client, length int) (release func(), err error)
	// StartWrite sequences a write in call order. data is valid only during the call. It blocks
	// only for backpressure, after dispatching. done runs once, when the write is durable or
	// has failed, and does not block. A write that would follow a write or read issued after the close of
	// client fails with scheduling.ErrClientClosed.
	StartWrite(client *scheduling.Client, offset block.Offset, data []byte, done func(error))
	// StartZero is StartWrite for a range of zeros.
	StartZero(client *scheduling.Client, offset block.Offset, length uint64, done func(error))
	// Dispatch submits the writes that were started. The server calls it before it waits.
	Dispatch()
	// StartRead fills all of buffer, and waits for nothing.
	// Calls are concurrent. done runs once, possibly during the call, and does not block. The result
	// includes the started writes of closed clients, unless they have failed.
	StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error))
	// ListExtents visits consecutive extents from offset until visit returns false.
	// An extent that is not allocated reads as zeros.
	ListExtents(ctx context.Context, offset block.Offset, length uint64, visit func(length uint64, allocated bool) bool) error
}

// Read is StartRead for a caller that waits.
func Read(ctx context.Context, backend Backend, offset block.Offset, buffer []byte) error {
	result := make(chan error, 1)
	backend.StartRead(ctx, offset, buffer, func(err error) { result <- err })
	return <-result
}
