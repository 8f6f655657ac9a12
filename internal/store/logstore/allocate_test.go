package logstore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
)

func TestCongestedLogGrowsWithoutFiller(t *testing.T) {
	const recordCount = id.Sequence(6 * MinFileSize / MaxSmallBodySize)
	for _, isCongested := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			disk, scheduler := vfs.NewCrashableMem(), scheduling.NewScheduler(nil)
			disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
			store := openWithConfig(t, Config{
				FS: disk, Directory: testDirectory, Boot: firstBoot, PreallocatedBytes: 1, Scheduler: scheduler, allocateSpace: allocateZeros,
			}, testSegment)
			if isCongested {
				schedulingtest.StartBurst(t.Context(), scheduler)
			}
			for sequence := range recordCount {
				store.appendRange(testSegment, sequence+1, sequence+2, MaxSmallBodySize)
				synctest.Wait()
			}
			require.Equal(t, isCongested, store.committer.small.file.record.IsUnwritten)
			restarted := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), firstBoot+1)
			require.Equal(t, intactState.Integrity, restarted.sealAndVerify(testSegment).Integrity)
			restarted.requireRecords(testSegment, recordCount)
		})
	}
}
