package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	hashesPerPresenceCheck = 16384
	// strayCheckTimeout limits how long a silent node delays a replay that finds all its blocks.
	strayCheckTimeout = 5 * time.Second
)

// blockCheck finds out whether this cluster has the blocks of a manifest. Its methods fail while only a node that is down,
// or is not asked, can have one. A catalog restore follows the loss of disks, so that may be the last copy.
type blockCheck struct {
	pool  *pool.Client
	index *timeindex.Store
	// straysErr is the result of Config.CheckNoStrays before the first read. A block counts as absent only if it is nil.
	straysErr error
}

func (s *replayer) newBlockCheck(ctx context.Context) blockCheck {
	ctx, cancel := context.WithTimeout(ctx, strayCheckTimeout)
	defer cancel()
	check := blockCheck{pool: s.Pool, index: s.Index}
	if err := s.CheckNoStrays(ctx); err != nil {
		check.straysErr = fmt.Errorf("a volume that arrived after the backup may lack blocks: %w", err)
	}
	return check
}

// selectStoredRoots returns manifest without the snapshots whose root page this cluster lacks, or nil if it lacks the volume's.
func (c blockCheck) selectStoredRoots(ctx context.Context, manifest *registry.Manifest) (_ *registry.Manifest, isComplete bool, _ error) {
	if manifest == nil {
		return nil, false, nil
	}
	if isStored, err := c.isRootStored(ctx, manifest.Volume.Root); !isStored {
		return nil, false, err
	}
	remaining := registry.Manifest{Volume: manifest.Volume}
	for _, snapshot := range manifest.Snapshots {
		isStored, err := c.isRootStored(ctx, snapshot.Root)
		if err != nil {
			return nil, false, err
		}
		if isStored {
			remaining.Snapshots = append(remaining.Snapshots, snapshot)
		}
	}
	hasAllBlocks, err := c.hasAllBlocks(ctx, remaining)
	return &remaining, hasAllBlocks && len(remaining.Snapshots) == len(manifest.Snapshots) && !manifest.IsTruncated, err
}

func (c blockCheck) isRootStored(ctx context.Context, root block.Hash) (bool, error) {
	_, err := c.pool.Get(ctx, root, pool.GetOptions{AbsenceCheck: pool.AcceptAbsence})
	if errors.Is(err, pool.ErrNotFound) {
		return false, c.straysErr
	}
	return err == nil, err
}

func (c blockCheck) hasAllBlocks(ctx context.Context, manifest registry.Manifest) (bool, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var batch []block.Hash
	checkBatch := func() {
		if err := c.checkBlocksStored(ctx, batch); err != nil {
			cancel(err)
		}
		batch = nil
	}
	visitHash := func(hash block.Hash) {
		if batch = append(batch, hash); len(batch) == hashesPerPresenceCheck {
			checkBatch()
		}
	}
	walker := c.index.WithGetOptions(pool.GetOptions{AbsenceCheck: pool.AcceptAbsence}).NewWalker(c.pool, visitHash, visitHash)
	for _, root := range append([]block.Hash{manifest.Volume.Root}, listSnapshotRoots(slices.Clone(manifest.Snapshots))...) {
		walkErr := walker.Walk(ctx, root)
		checkBatch()
		switch err := cmp.Or(context.Cause(ctx), walkErr); {
		case errors.Is(err, pool.ErrNotFound):
			return false, c.straysErr
		case err != nil:
			return false, err
		}
	}
	return true, nil
}

// checkBlocksStored transfers only the blocks that no owner confirms. Generation 0 changes no stamp.
func (c blockCheck) checkBlocksStored(ctx context.Context, hashes []block.Hash) error {
	copyCounts, err := c.pool.RaiseStamps(ctx, hashes, 0)
	if err != nil {
		return err
	}
	var unconfirmed []block.Hash
	for index, copyCount := range copyCounts {
		if copyCount == 0 {
			unconfirmed = append(unconfirmed, hashes[index])
		}
	}
	return c.pool.GetManyEncoded(ctx, unconfirmed, pool.GetOptions{AbsenceCheck: pool.AcceptAbsence}, func(int, block.Encoded) {})
}
