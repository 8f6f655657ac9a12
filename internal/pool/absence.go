package pool

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/transport"
)

// absenceCheckTimeout keeps a check that needs the catalog from delaying the next round of a search.
const absenceCheckTimeout = 2 * time.Second

// ErrProbablyAbsent reports a block that only one or two unreachable holders can have.
// Unless it has lost copies, it was collected or never put. Only WithAbsenceCheck causes this error.
var ErrProbablyAbsent = transport.NewError(0x0204, "no reachable holder has the block")

// IsAbsent reports whether err is ErrNotFound or ErrProbablyAbsent.
func IsAbsent(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrProbablyAbsent)
}

type absenceCheckKey struct{}

// WithAbsenceCheck makes gets return ErrProbablyAbsent instead of waiting, once canEndWait reports true.
// Readers of a root that no pin retains need it. canEndWait may run concurrently and repeatedly.
func WithAbsenceCheck(ctx context.Context, canEndWait func(context.Context) bool) context.Context {
	return context.WithValue(ctx, absenceCheckKey{}, canEndWait)
}

// CanEndWait runs the argument of WithAbsenceCheck, if there is one.
func CanEndWait(ctx context.Context) bool {
	canEndWait, exists := ctx.Value(absenceCheckKey{}).(func(context.Context) bool)
	ctx, cancel := context.WithTimeout(ctx, absenceCheckTimeout)
	defer cancel()
	return exists && canEndWait(ctx)
}
