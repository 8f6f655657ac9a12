package nbd

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
)

// ErrorCode is the error value of an NBD reply. A Client's errors wrap it.
type ErrorCode uint32

// The error values that the server sends.
const (
	ErrPermission ErrorCode = 1
	ErrIO         ErrorCode = 5
	ErrInvalid    ErrorCode = 22
	ErrNoSpace    ErrorCode = 28
	ErrShutdown   ErrorCode = 108
)

func (c ErrorCode) Error() string {
	switch c {
	case ErrPermission:
		return "operation not permitted"
	case ErrIO:
		return "input/output error"
	case ErrInvalid:
		return "invalid request"
	case ErrNoSpace:
		return "no space left on device"
	case ErrShutdown:
		return "server is shutting down"
	default:
		return fmt.Sprintf("NBD error %d", uint32(c))
	}
}

// replyError is an error reply with its message.
type replyError struct {
	code    ErrorCode
	message string
}

func (e *replyError) Error() string { return e.message }
func (e *replyError) Unwrap() error { return e.code }

func newReplyError(code ErrorCode, format string, arguments ...any) error {
	return &replyError{code: code, message: fmt.Sprintf(format, arguments...)}
}

// getErrorCode maps a validation or Backend error to its value on the wire.
func getErrorCode(err error) ErrorCode {
	if code, ok := errors.AsType[ErrorCode](err); ok {
		return code
	}
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT), errors.Is(err, syscall.EFBIG):
		return ErrNoSpace
	default:
		return ErrIO
	}
}

// sanitizeString makes text a protocol string: UTF-8 without NUL, at most maxStringSize bytes.
func sanitizeString(text string) string {
	text = strings.ReplaceAll(text, "\x00", "")
	return strings.ToValidUTF8(text[:min(len(text), maxStringSize)], "")
}
