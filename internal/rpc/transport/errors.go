package transport

import (
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
)

var (
	// ErrUnreachable reports that no reply arrived. The peer may have executed the request.
	ErrUnreachable = errors.New("node is unreachable")
	// ErrWrongNode reports, in ListConnectErrors, that the address of a peer leads to another node.
	ErrWrongNode = errors.New("its address leads to another node")
	// ErrQueueFull reports that a request was not sent because the peer is not reading.
	ErrQueueFull = errors.New("send queue is full")
	// ErrTooLarge reports a message longer than MaxMessageSize.
	ErrTooLarge = NewError(0x00fe, "message exceeds the maximum size")
	// ErrUnknownMethod reports that the peer has no handler for a method.
	ErrUnknownMethod = NewError(0x00ff, "unknown method")

	errIdentityMismatch = NewError(0x00fd, "identity mismatch")
	errEndpointClosed   = errors.New("endpoint is closed")
)

// codedError is an error whose identity is a number, so that it survives the wire.
// Code 0 is an error of no particular kind.
type codedError struct {
	code    uint16
	message string
}

// NewError returns a sentinel error that errors.Is recognizes on the calling node.
// The code must be non-zero and unique in the program.
func NewError(code uint16, message string) error { return &codedError{code: code, message: message} }

func (e *codedError) Error() string { return e.message }

func (e *codedError) Is(target error) bool {
	other, ok := target.(*codedError)
	return ok && e.code != 0 && other.code == e.code
}

// flattenError reduces err to what the wire carries: its first code and its text.
func flattenError(err error) *codedError {
	flattened := &codedError{message: err.Error()}
	if coded, ok := errors.AsType[*codedError](err); ok {
		flattened.code = coded.code
	}
	return flattened
}

// decodeError returns the error of an error frame. A refusal by the identity check means
// that the expected process has not answered.
func decodeError(code uint16, text []byte) error {
	err := &codedError{code: code, message: string(text)}
	if errors.Is(err, errIdentityMismatch) {
		return fmt.Errorf("%w: %s", ErrUnreachable, text)
	}
	return err
}

// newUnreachableError keeps only the text of cause, so that callers do not
// mistake a dial timeout for the end of their own context.
func newUnreachableError(peer id.Node, cause error) error {
	return fmt.Errorf("%w: %s: %s", ErrUnreachable, peer, cause.Error())
}
