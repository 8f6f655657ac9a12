package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/service/config"
)

const evictionInterval = 100 * time.Millisecond

// evictIndexes runs until ctx ends. Merges and restarts remove files meanwhile, so it ignores errors.
func (a *agedCluster) evictIndexes(ctx context.Context) {
	status, _ := a.environment.GetStatus()
	for retry.Sleep(ctx, evictionInterval) == nil {
		for _, node := range status.Nodes {
			paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "*", "*", "*.segment"))
			for _, path := range paths {
				if file, err := os.Open(path); err == nil {
					_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
					_ = file.Close()
				}
			}
		}
	}
}

// createGarbage overwrites a small volume that keeps no history. Each fill has also left the replaced index pages in every pack.
func (a *agedCluster) createGarbage(ctx context.Context) error {
	name := fmt.Sprintf("overwritten-%x", rand.Uint32())
	uri, err := a.createVolume(ctx, name, blocksPerWrite*block.Size, 0, "--retention", minRetention.String())
	if err != nil {
		return err
	}
	return a.useExport(ctx, name, uri, func(export *nbd.Client) error {
		return errors.Join(a.writeBlocks(ctx, export, rand.Uint64(), blocksPerWrite), a.writeBlocks(ctx, export, rand.Uint64(), blocksPerWrite), retry.Sleep(ctx, minRetention))
	})
}

func (a *agedCluster) purgeSmallVolume(ctx context.Context) error {
	name := fmt.Sprintf("purged-%x", rand.Uint32())
	if err := a.writeVolume(ctx, name, 0, rand.Uint64(), blocksPerWrite); err != nil {
		return err
	}
	return errors.Join(a.runCommand(ctx, nil, "volume", "delete", name), a.runCommand(ctx, nil, "volume", "purge", name))
}

func (a *agedCluster) missWrites(ctx context.Context) error {
	if err := a.stopLastNodes(ctx, 1, syscall.SIGTERM); err != nil {
		return err
	}
	return a.writeVolume(ctx, fmt.Sprintf("missed-%x", rand.Uint32()), 0, rand.Uint64(), missedBlockCount)
}

func (a *agedCluster) crashDuringRecovery(ctx context.Context) error {
	if err := errors.Join(a.startLastNodes(ctx, 3), retry.Sleep(ctx, secondCrashDelay), a.stopLastNodes(ctx, 1, syscall.SIGKILL)); err != nil {
		return err
	}
	return a.startLastNodes(ctx, 1)
}

func (a *agedCluster) emptyDisk(ctx context.Context) error {
	nodes, err := a.listLastNodes(1)
	if err := errors.Join(err, a.stopLastNodes(ctx, 1, syscall.SIGKILL)); err != nil {
		return err
	}
	return os.RemoveAll(nodes[0].DataDirectory)
}

// missSweep collects the usual share of garbage while the last node is down. As in a real store, newer blocks follow the garbage.
func (a *agedCluster) missSweep(ctx context.Context) error {
	name, blockCount := fmt.Sprintf("discarded-%x", rand.Uint32()), (a.countFilledBlocks()/garbageDivisor/blocksPerWrite+1)*blocksPerWrite
	uri, err := a.createVolume(ctx, name, blockCount*block.Size, 0, "--retention", minRetention.String())
	if err != nil {
		return err
	}
	err = a.useExport(ctx, name, uri, func(export *nbd.Client) error {
		err := a.writeBlocks(ctx, export, rand.Uint64(), blockCount)
		for first := uint64(0); first < blockCount && err == nil; first += missedBlockCount {
			err = export.Trim(ctx, block.Offset(first*block.Size), min(missedBlockCount, blockCount-first)*block.Size)
		}
		return err
	})
	return errors.Join(err, a.writeVolume(ctx, "after-"+name, 0, rand.Uint64(), missedBlockCount), retry.Sleep(ctx, minRetention),
		a.runCommand(ctx, nil, "node", "maintenance", string(getNodeName(a.nodeCount-1))),
		a.stopLastNodes(ctx, 1, syscall.SIGTERM), runClusterCommand("gc")(a, ctx))
}

func (a *agedCluster) crashAllNodes(ctx context.Context) error {
	return a.stopLastNodes(ctx, a.nodeCount, syscall.SIGKILL)
}

func (a *agedCluster) startAllNodes(ctx context.Context) error {
	return a.startLastNodes(ctx, a.nodeCount)
}

// removeLastNodes deletes the data of count stopped nodes, and declares them destroyed.
func (a *agedCluster) removeLastNodes(ctx context.Context, count int) error {
	nodes, err := a.listLastNodes(count)
	arguments := []string{"node", "remove", "--destroyed"}
	for _, node := range nodes {
		arguments, err = append(arguments, string(node.Name)), errors.Join(err, os.RemoveAll(node.DataDirectory))
	}
	if a.nodeCount -= count; err != nil {
		return err
	}
	// The removal is refused until the others have noticed that the nodes are down.
	return retry.UntilSuccess(ctx, func() error { return a.runCommand(ctx, nil, arguments...) })
}

func (a *agedCluster) startAllButDestroyedNode(ctx context.Context) error {
	if err := a.startNodeRange(ctx, 0, a.nodeCount-1); err != nil {
		return err
	}
	return a.removeLastNodes(ctx, 1)
}

func (a *agedCluster) loseZone(ctx context.Context) error {
	count := a.nodeCount / a.zoneCount
	if a.zoneCount < 3 || a.nodeCount-count < config.VoterCount {
		return fmt.Errorf("--zones %d must be at least 3, and --nodes %d must leave %d nodes", a.zoneCount, a.nodeCount, config.VoterCount)
	}
	if err := a.stopLastNodes(ctx, count, syscall.SIGKILL); err != nil {
		return err
	}
	return a.removeLastNodes(ctx, count)
}
