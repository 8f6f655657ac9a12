package handover

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// repairInterval is how often a node compares its records with those of one other. The copies of a part double in that time.
	repairInterval = 10 * time.Second
	// scrubInterval is how often it verifies its files and deletes the expired ones.
	scrubInterval = time.Hour
)

// SelectExpiredFunc returns those of moveIDs whose outcome or event the catalog has deleted.
type SelectExpiredFunc func(ctx context.Context, moveIDs []id.Move) ([]id.Move, error)

// Run keeps this node's records complete, intact and unexpired, until ctx ends.
func (s *Store) Run(ctx context.Context, selectExpired SelectExpiredFunc) error {
	failureLog := rate.Sometimes{Interval: scrubInterval}
	// Other nodes delete a record up to scrubInterval later, and this one must not copy it back.
	isExpired := map[id.Move]bool{}
	isSkipped := func(moveID id.Move) bool {
		if !isExpired[moveID] {
			expired, _ := selectExpired(ctx, []id.Move{moveID}) // An error selects none.
			isExpired[moveID] = len(expired) > 0
		}
		return isExpired[moveID]
	}
	for holderCount, scrubTime := copyCount, time.Now(); ; holderCount = 1 {
		var err error
		for _, holder := range s.selectNodes(holderCount, s.config.Self) {
			if fetchErr := s.fetchParts(ctx, holder, isSkipped); !errors.Is(fetchErr, transport.ErrUnreachable) && !errors.Is(fetchErr, transport.ErrUnknownMethod) {
				err = errors.Join(err, fetchErr)
			}
		}
		if time.Since(scrubTime) >= scrubInterval {
			clear(isExpired)
			scrubTime, err = time.Now(), errors.Join(err, s.scrubFiles(ctx, selectExpired))
		}
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { s.config.Logger.Warn("cannot repair this node's handover records", "error", err) })
		}
		if retry.Sleep(ctx, repairInterval) != nil {
			return nil
		}
	}
}

func (s *Store) scrubFiles(ctx context.Context, selectExpired SelectExpiredFunc) error {
	keysByMove := map[id.Move][]partKey{}
	var moveIDs []id.Move
	var err error
	for _, key := range s.files.listAllKeys() {
		if keysByMove[key.Move] == nil {
			moveIDs = append(moveIDs, key.Move)
		}
		keysByMove[key.Move] = append(keysByMove[key.Move], key)
		_, loadErr := s.files.loadPart(ctx, key)
		err = errors.Join(err, loadErr)
	}
	if len(moveIDs) == 0 {
		return nil
	}
	expired, selectErr := selectExpired(ctx, moveIDs)
	for _, moveID := range expired {
		err = errors.Join(err, s.deleteEarlierRecord(moveID))
		slices.SortFunc(keysByMove[moveID], func(a, b partKey) int { return cmp.Compare(a.Stage, b.Stage) }) // No earlier stage may remain alone.
		for _, key := range keysByMove[moveID] {
			err = errors.Join(err, s.files.deletePart(ctx, key))
		}
	}
	return errors.Join(err, selectErr)
}
