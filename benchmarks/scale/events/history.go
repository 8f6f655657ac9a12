package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
)

const (
	historyRowFormat = "%7v %12v %10v %11v %12v %14v\n"
	repetitionCount  = 7
	// shuffledRunLength is the number of blocks of a write in the history. Short runs fragment the time index.
	shuffledRunLength = 16
)

func newHistoryCommand(o *options) *cobra.Command {
	var passCounts []int
	var blockCount uint64
	command := &cobra.Command{
		Use: "history [flags] BINARY", Short: "Time reads, attach, restore and expiry on volumes with histories of several lengths", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, _ []string) error {
			if blockCount == 0 || blockCount%blocksPerWrite != 0 || len(passCounts) == 0 || slices.Min(passCounts) < 1 {
				return fmt.Errorf("--blocks %d must be a positive multiple of %d, and --passes %v positive", blockCount, blocksPerWrite, passCounts)
			}
			return runOnCluster(command, o, []string{"--gc-interval", "24h"}, func(ctx context.Context, c *cluster, output io.Writer) error {
				return measureHistories(ctx, c, blockCount, passCounts, output)
			})
		},
	}
	command.Flags().IntSliceVar(&passCounts, "passes", []int{1, 100}, "times that each volume is overwritten")
	command.Flags().Uint64Var(&blockCount, "blocks", 1<<16, "blocks of each volume")
	return command
}

// historyVolume has the content of tag passCount, and had that of each lower tag before.
type historyVolume struct {
	name       string
	passCount  int
	blockCount uint64
	// startTime and endTime enclose the first pass.
	startTime, endTime time.Time
	// The results have one element per repetition.
	readP99s, attachTimes, restoreTimes, expiryTimes, expiryPackMegabytes []float64
}

// measureHistories alternates between the volumes, and prints medians.
func measureHistories(ctx context.Context, c *cluster, blockCount uint64, passCounts []int, output io.Writer) error {
	var volumes []*historyVolume
	for index, passCount := range passCounts {
		v := &historyVolume{name: fmt.Sprint("history-", index), passCount: passCount, blockCount: blockCount}
		if err := v.writeHistory(ctx, c); err != nil {
			return err
		}
		volumes = append(volumes, v)
	}
	for repetition := range repetitionCount {
		for _, v := range volumes {
			if err := v.measureOnce(ctx, c, repetition); err != nil {
				return fmt.Errorf("volume %s: %w", v.name, err)
			}
		}
	}
	fmt.Fprintf(output, historyRowFormat, "passes", "read p99 ms", "attach ms", "restore ms", "expiry ms", "expiry pack MB")
	for _, v := range volumes {
		fmt.Fprintf(output, historyRowFormat, v.passCount, formatMedian(v.readP99s), formatMedian(v.attachTimes), formatMedian(v.restoreTimes),
			formatMedian(v.expiryTimes), formatMedian(v.expiryPackMegabytes))
	}
	return nil
}

func formatMedian(values []float64) string {
	return fmt.Sprintf("%.2f", slices.Sorted(slices.Values(values))[len(values)/2])
}

// getTag keeps the blocks of the volumes distinct.
func (v *historyVolume) getTag(pass int) uint64 { return uint64(v.passCount)<<32 | uint64(pass) }

func (v *historyVolume) writeHistory(ctx context.Context, c *cluster) error {
	uri, err := c.createVolume(ctx, v.name, v.blockCount*block.Size, 0)
	if err != nil {
		return err
	}
	return c.useExport(ctx, v.name, uri, func(export *nbd.Client) error {
		v.startTime = time.Now()
		for pass := 1; pass <= v.passCount; pass++ {
			var writes errgroup.Group
			writes.SetLimit(8 * fillDepth)
			for _, run := range rand.Perm(int(v.blockCount / shuffledRunLength)) {
				writes.Go(func() error {
					data, first := make([]byte, shuffledRunLength*block.Size), uint64(run)*shuffledRunLength
					for index := range uint64(shuffledRunLength) {
						c.fillVolumeBlock(data[index*block.Size:], v.getTag(pass), first+index)
					}
					return export.Write(ctx, block.Offset(first*block.Size), data)
				})
			}
			if err := writes.Wait(); err != nil {
				return err
			}
			if pass == 1 {
				v.endTime = time.Now()
			}
		}
		return nil
	})
}

// measureOnce attaches on another node each time, expires a further slice of the first pass, and undoes its restore.
func (v *historyVolume) measureOnce(ctx context.Context, c *cluster, repetition int) error {
	recordTime := func(results *[]float64, run func() error) error {
		startTime := time.Now()
		err := run()
		*results = append(*results, time.Since(startTime).Seconds()*1e3)
		return err
	}
	formatTime := func(instant time.Time) string { return instant.Format(time.RFC3339Nano) }
	var uri string
	err := recordTime(&v.attachTimes, func() (err error) {
		uri, err = c.attachVolume(ctx, v.name, 1+repetition%(c.nodeCount-1))
		return err
	})
	if err != nil {
		return err
	}
	err = c.useExport(ctx, v.name, uri, func(export *nbd.Client) error {
		latencies, err := c.checkBlocks(ctx, export, v.getTag(v.passCount), v.blockCount, checkedReadCount)
		v.readP99s = append(v.readP99s, float64(latencies.ComputePercentiles().P99)/1e3)
		before, sampleError := c.takeSample(ctx)
		if err := errors.Join(err, sampleError); err != nil {
			return err
		}
		expiryEnd := v.startTime.Add(v.endTime.Sub(v.startTime) * time.Duration(repetition+1) / (2 * repetitionCount))
		err = recordTime(&v.expiryTimes, func() error {
			return c.runCommand(ctx, nil, "volume", "expire", v.name, "--from", formatTime(v.startTime), "--to", formatTime(expiryEnd))
		})
		after, sampleError := c.takeSample(ctx)
		v.expiryPackMegabytes = append(v.expiryPackMegabytes, after.sumIncrease(before, metricPackWrites)/megabyte)
		return errors.Join(err, sampleError)
	})
	if err != nil {
		return err
	}
	undoTime := time.Now()
	err = recordTime(&v.restoreTimes, func() error {
		return c.runCommand(ctx, nil, "volume", "restore", v.name, "--to", formatTime(v.endTime))
	})
	return errors.Join(err, c.runCommand(ctx, nil, "volume", "restore", v.name, "--to", formatTime(undoTime)))
}
