package pool

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// absenceCheckTimeout keeps a check that needs the catalog from delaying the next round of a search.
const absenceCheckTimeout = 2 * time.Second

// ErrProbablyAbsent reports a block that only one or two unreachable holders, a missing disk or an unlisted node can have.
// It proves nothing, but most likely the block was collected or never put. Only GetOptions.AbsenceCheck causes this error.
var ErrProbablyAbsent = transport.NewError(0x0204, "no reachable holder has the block")

// UnknownError reports a block that a search has not found, and whose absence it cannot prove.
type UnknownError struct {
	Hash block.Hash
	// SilentHolders have not answered, and IncompleteHolders have a missing or unreadable disk.
	SilentHolders, IncompleteHolders []id.Node
	// UnlistedNodes are those of the UnlistedSource that are down.
	UnlistedNodes []id.Node
	// cause is only text, since the timeout of a round is not the caller's.
	cause string
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("get block %s: %s", e.Hash, e.DescribeWaits())
}

// DescribeWaits names what may have the block, with the remedies.
func (e *UnknownError) DescribeWaits() string {
	var waits []string
	if len(e.SilentHolders) > 0 {
		waits = append(waits, fmt.Sprintf("waiting for nodes %v: %s", e.SilentHolders, e.cause))
	}
	if len(e.IncompleteHolders) > 0 {
		waits = append(waits, fmt.Sprintf("a missing or unreadable disk may have it: "+
			"restart nodes %v with that disk or, if it is lost, with another one or without its --extra-disk", e.IncompleteHolders))
	}
	if len(e.UnlistedNodes) > 0 {
		waits = append(waits, fmt.Sprintf("nodes %v may have the last copy: start them, or declare them destroyed", e.UnlistedNodes))
	}
	return strings.Join(waits, "; ")
}

func (e *UnknownError) countHolders() int { return len(e.SilentHolders) + len(e.IncompleteHolders) }

// UnlistedSource returns the nodes outside table that may have the last copy of a block. A search asks those that are up.
type UnlistedSource func(table *placement.Table) (up, down []id.Node)

// SetUnlistedSource sets the function that searches call.
func (c *Client) SetUnlistedSource(list UnlistedSource) { c.listUnlisted.Store(&list) }

func (c *Client) listUnlistedNodes(table *placement.Table) (up, down []id.Node) {
	if list := c.listUnlisted.Load(); list != nil {
		return (*list)(table)
	}
	return nil, nil
}

// Locate makes one attempt to read a block from all its holders. It returns nil if the block is present and
// delivered, ErrNotFound if it is absent, and an *UnknownError otherwise. A get repeats this while the answer is unknown.
func (c *Client) Locate(ctx context.Context, hash block.Hash, timeout time.Duration, deliver func(content []byte)) error {
	if _, err := c.waitForRouting(ctx); err != nil {
		return err
	}
	s := c.newSearch([]block.Hash{hash}, []int{0}, func(_ int, _ block.Encoded, content []byte) { deliver(content) })
	s.roundTimeout = timeout
	return s.runAttempt(ctx)
}

// NewHoldersDownError is the result that Locate would have for a block that no running holder has, while holders are down.
func NewHoldersDownError(hash block.Hash, holders []id.Node) *UnknownError {
	return &UnknownError{Hash: hash, SilentHolders: holders, cause: "they are down, or their block store is unavailable"}
}

// concludeAttempt is the only place that decides that a block is absent. It describes the remaining block with the
// fewest holders left to ask. roundErr is the failure of the last round, after which nothing is proved.
func (s *search) concludeAttempt(roundErr error) error {
	var best *UnknownError
	for _, index := range s.remaining {
		unknown := &UnknownError{Hash: s.hashes[index], SilentHolders: listHoldersOf(s.unanswered, index)}
		unknown.IncompleteHolders = slices.DeleteFunc(listHoldersOf(s.incomplete, index), func(name id.Node) bool { return slices.Contains(unknown.SilentHolders, name) })
		if best == nil || unknown.countHolders() < best.countHolders() {
			best = unknown
		}
	}
	if best == nil {
		return nil
	}
	best.UnlistedNodes = s.unlistedDown
	if roundErr == nil && best.countHolders() == 0 && len(best.UnlistedNodes) == 0 {
		return fmt.Errorf("%w: %s", ErrNotFound, best.Hash)
	}
	if roundErr != nil {
		best.cause = roundErr.Error()
	}
	if roundErr != nil && best.countHolders() == 0 { // The holders of another block have ended the attempt before its second round.
		best.SilentHolders = slices.Sorted(maps.Keys(s.unanswered))[:1]
	}
	return best
}

func listHoldersOf(indexesByHolder map[id.Node][]int, index int) (holders []id.Node) {
	for holder, indexes := range indexesByHolder {
		if slices.Contains(indexes, index) {
			holders = append(holders, holder)
		}
	}
	slices.Sort(holders)
	return holders
}

// IsAbsent reports whether err is ErrNotFound or ErrProbablyAbsent.
func IsAbsent(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrProbablyAbsent)
}

// AcceptAbsence is the GetOptions.AbsenceCheck of a get that never waits for only one or two holders.
func AcceptAbsence(context.Context) bool { return true }

// CanEndWait runs AbsenceCheck, if it is set.
func (o GetOptions) CanEndWait(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, absenceCheckTimeout)
	defer cancel()
	return o.AbsenceCheck != nil && o.AbsenceCheck(ctx)
}

// endWait returns ErrProbablyAbsent if too few holders are silent to have all copies of the block and the caller accepts that, or nil.
func (o GetOptions) endWait(ctx context.Context, unknown *UnknownError) error {
	if len(unknown.SilentHolders) < placement.OwnerCount && ctx.Err() == nil && o.CanEndWait(ctx) {
		return fmt.Errorf("%w: %s", ErrProbablyAbsent, unknown.Error())
	}
	return nil
}
