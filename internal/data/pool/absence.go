package pool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/rpc/transport"
)

// absenceCheckTimeout keeps a check that needs the catalog from delaying the next round of a search.
const absenceCheckTimeout = 2 * time.Second

// ErrProbablyAbsent reports a block that only one or two unreachable holders can have.
// Unless it has lost copies, it was collected or never put. Only GetOptions.AbsenceCheck and ConvertIncompleteSearch cause this error.
var ErrProbablyAbsent = transport.NewError(0x0204, "no reachable holder has the block")

// IsAbsent reports whether err is ErrNotFound or ErrProbablyAbsent.
func IsAbsent(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrProbablyAbsent)
}

// ConvertIncompleteSearch replaces an err with ErrUnreadableDisk by ErrProbablyAbsent, as if that holder were down.
func ConvertIncompleteSearch(err error) error {
	if errors.Is(err, ErrUnreadableDisk) {
		return fmt.Errorf("%w: %s", ErrProbablyAbsent, err.Error())
	}
	return err
}

// AcceptAbsence is the GetOptions.AbsenceCheck of a get that never waits for only one or two holders.
func AcceptAbsence(context.Context) bool { return true }

// CanEndWait runs AbsenceCheck, if it is set.
func (o GetOptions) CanEndWait(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, absenceCheckTimeout)
	defer cancel()
	return o.AbsenceCheck != nil && o.AbsenceCheck(ctx)
}
