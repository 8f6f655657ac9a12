package blockstore

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
)

func TestCompactLeavesToleratedGarbageOnBusyNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stopRequests := context.WithCancel(t.Context())
		config, blocks := makeConfig(vfs.NewMem()), makeBlocks(0, 500)
		config.Scheduler = schedulingtest.NewBusyScheduler(ctx)
		store := openStore(t, config)
		putBlocks(t, store, blocks, 1)
		measureGarbageAfterDrop := func(dropped []block.Block) uint64 {
			dropBlocks(t, store, dropped, 1)
			require.NoError(t, store.Compact(t.Context()))
			return store.GetUsage().GarbageBytes
		}
		require.Positive(t, measureGarbageAfterDrop(blocks[:10]))
		require.LessOrEqual(t, measureGarbageAfterDrop(blocks[10:250]), store.GetUsage().FileBytes/toleratedGarbageDivisor)
		hasCheapPack := func() bool {
			return slices.ContainsFunc(store.engine.index.listPackUsage(), packUsage.isCheapToRewrite)
		}
		droppedCount := 250
		for ; !hasCheapPack(); droppedCount++ {
			measureGarbageAfterDrop(blocks[droppedCount:][:1])
		}
		stopRequests()
		time.Sleep(time.Second)
		measureGarbageAfterDrop(nil)
		require.False(t, hasCheapPack())
		require.NoError(t, checkBlocks(store, blocks[droppedCount:], 1))
	})
}

func TestToleratedGarbageIsRelativeToRemainingData(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	for batch := range slices.Chunk(makeBlocks(0, 1000), 10) {
		putBlocks(t, store, batch, 1)
		dropBlocks(t, store, batch[1:], 1)
	}
	require.NoError(t, store.ReclaimSpace(t.Context()))
	usage := store.GetUsage()
	require.LessOrEqual(t, usage.GarbageBytes, usage.FileBytes/toleratedGarbageDivisor)
}

func TestScrubOnDiskReportsExactlyTheCorruptHashes(t *testing.T) {
	store, blocks := openStoreOnDisk(t, vfs.Default), makeBlocks(0, 500)
	var expected, reported []HashRange
	store.engine.config.OnLoss = func(loss HashRange) { reported = append(reported, loss) }
	putBlocks(t, store, blocks, 1)
	for index := 0; index < len(blocks); index += 25 {
		corruptRecord(t, store, blocks[index].Hash, recordHeaderSize+1)
		prefix := GetPrefix(blocks[index].Hash)
		expected = append(expected, HashRange{prefix, prefix})
	}
	result, err := store.Scrub(t.Context())
	require.NoError(t, err)
	require.Equal(t, ScrubResult{VerifiedCount: 480, CorruptCount: 20}, result)
	require.ElementsMatch(t, expected, reported)
}
