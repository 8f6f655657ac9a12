package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	fullPoolAdvice    = "add nodes or disks, or run `varve cluster gc`"
	sparePackInterval = time.Second
	// maxListedVolumeCount bounds the volume names in one warning.
	maxListedVolumeCount = 10
)

func (p *process) openSpace() error {
	p.spaceAccount = space.NewAccount()
	p.space = space.NewService(space.Config{
		Account: p.spaceAccount, Endpoint: p.endpoint, Members: p.members, Tables: p.tables, Measure: p.measureSpace, Logger: p.logger,
	})
	return nil
}

func (p *process) startSpace() {
	p.startTask("space reports", p.space.Run)
	if p.self.IsClientOnly {
		return
	}
	p.startTask("spare packs", func(ctx context.Context) (err error) {
		for ; err == nil; err = retry.SleepAligned(ctx, sparePackInterval) {
			p.diskCache.ReleaseSpace()
			p.resizeSparePacks(p.logStore.GetUsage().FileBytes)
		}
		return err
	})
}

// measureSpace also passes the log its share of the disk.
func (p *process) measureSpace() *space.Measurement {
	shared, err := p.blocks.MeasureSharedSpace(uint64(p.logStore.GetUsage().FileBytes))
	if err != nil || p.self.IsClientOnly {
		return nil
	}
	return &space.Measurement{
		Free:        space.Amount{PoolBytes: int64(shared.PoolBytes), LogBytes: p.logStore.SetTargetSize(int64(shared.LogTargetBytes))},
		StoredBytes: int64(shared.FileBytes), HasTailReserve: shared.HasTailReserve,
	}
}

// reserveLogSpace is logstore.Config.ReserveSpace.
func (p *process) reserveLogSpace(fileBytes, addedBytes int64) error {
	// The log must work while the block store is unavailable.
	if shared, err := p.blocks.MeasureSharedSpace(uint64(fileBytes)); err == nil && uint64(fileBytes+addedBytes) > shared.LogLimitBytes {
		return fmt.Errorf("the disk is nearly full, which limits the log to %s: %w", units.FormatBytes(shared.LogLimitBytes), syscall.ENOSPC)
	}
	p.resizeSparePacks(fileBytes + addedBytes)
	return nil
}

func (p *process) resizeSparePacks(logBytes int64) {
	if err := p.blocks.ResizeSparePacks(uint64(logBytes)); err != nil && !errors.Is(err, blockstore.ErrUnavailable) {
		p.logger.Warn("cannot allocate spare packs", "error", err)
	}
}

func (p *process) reportSpace(result *report) {
	result.LogBytes = uint64(p.logStore.GetUsage().FileBytes)
	result.IsPoolFull = p.spaceAccount.GetLevel().IsFull()
	names := p.volumes.ListRefusedVolumes()
	if result.RefusedVolumeCount = len(names); len(names) > 0 && !result.IsPoolFull {
		result.Warnings = append(result.Warnings, fmt.Sprintf("the pool is nearly full, so writes are refused for %d volumes (%s); %s",
			len(names), strings.Join(names[:min(len(names), maxListedVolumeCount)], ", "), fullPoolAdvice))
	}
}

func (o *observation) addSpaceStatus(status *varvev1.ClusterStatus) {
	isPoolFull := false
	for _, node := range status.Nodes {
		report := o.reports[id.Node(node.Name)]
		node.LogBytes = report.LogBytes
		status.LogBytes += report.LogBytes
		isPoolFull = isPoolFull || report.IsPoolFull
		status.WritesRefused = status.WritesRefused || report.IsPoolFull || report.RefusedVolumeCount > 0
	}
	if isPoolFull {
		status.Warnings = slices.Insert(status.Warnings, 0, "the pool is full, so writes are refused; "+fullPoolAdvice)
	}
}
