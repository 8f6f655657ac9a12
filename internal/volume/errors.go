package volume

import "github.com/varve-storage/varve/internal/transport"

// The errors of Manager. Each is returned wrapped in a message that names the cause and the next step.
var (
	ErrInvalidArgument    = transport.NewError(0x0501, "invalid argument")
	ErrNotFound           = transport.NewError(0x0502, "not found")
	ErrExists             = transport.NewError(0x0503, "name is in use")
	ErrAttached           = transport.NewError(0x0504, "volume is attached")
	ErrDeleted            = transport.NewError(0x0505, "volume is deleted")
	ErrTimeOutOfRange     = transport.NewError(0x0506, "time is out of range")
	ErrPreconditionFailed = transport.NewError(0x0507, "volume changed concurrently")
	ErrNodeUnavailable    = transport.NewError(0x0508, "node is unavailable")
	ErrMoving             = transport.NewError(0x0509, "volume is moving to another cluster")
	ErrHeld               = transport.NewError(0x050a, "history is on hold")
	ErrShortensRetention  = transport.NewError(0x050b, "only an administrator can shorten retention")
	ErrPoolFull           = transport.NewError(0x050c, "block pool is full")
)
