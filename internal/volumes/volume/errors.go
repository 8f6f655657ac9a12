package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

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
	ErrLocked             = transport.NewError(0x050d, "the cluster is locked")
	ErrDeviceInUse        = transport.NewError(0x0520, "block device is in use")
	ErrDeviceUnavailable  = transport.NewError(0x0521, "cannot provide a block device")
	ErrDataLost           = writelog.ErrDataLost

	errNoWriter = transport.NewError(0x0510, "node does not run the writer")
	// errFlushDeferred is datapath.ErrDeferred.
	errFlushDeferred = transport.NewError(0x0540, "destage is deferred")
)

// translateError replaces an error of a lower layer with one of Manager. Commands defer it.
func translateError(err *error) {
	switch cause := *err; {
	case errors.Is(cause, pool.ErrFull):
		*err = fmt.Errorf("%w, including its reserve; add nodes or disks, or run `varve cluster gc`", ErrPoolFull)
	case isFenced(cause), errors.Is(cause, catalog.ErrPinMissing), errors.Is(cause, catalog.ErrConflict):
		*err = fmt.Errorf("%w: %s; run the command again", ErrPreconditionFailed, cause.Error())
	}
}

// ignoreFullPool is for operations that are complete even if the log tail waits for space.
func ignoreFullPool(err error) error {
	if translateError(&err); errors.Is(err, ErrPoolFull) {
		return nil
	}
	return err
}

// IsBackendStopped reports whether a Backend failed a request with err only because it was closed or fenced.
func IsBackendStopped(err error) bool {
	return isFenced(err) || errors.Is(err, datapath.ErrClosed) || errors.Is(err, context.Canceled)
}

// isFenced reports whether err means that the volume has a newer epoch or no record.
func isFenced(err error) bool {
	return errors.Is(err, datapath.ErrFenced) || errors.Is(err, writelog.ErrFenced) || errors.Is(err, catalog.ErrNotFound)
}
