package csi

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// commitLoop appends and syncs random records, as the log of a database does.
type commitLoop struct {
	running     sync.WaitGroup
	isStopped   atomic.Bool
	commitCount atomic.Int64
	// These fields are valid after stopLoop.
	committed    []byte
	longestPause time.Duration
	err          error
}

func startCommitLoop(mount *podMount) *commitLoop {
	loop := &commitLoop{}
	loop.running.Go(func() {
		defer loop.isStopped.Store(true)
		for !loop.isStopped.Load() && mount.t.Context().Err() == nil {
			record, start := harness.GenerateBytes(4096), time.Now()
			if loop.err = mount.writeAndSync(record, len(loop.committed)); loop.err != nil {
				return
			}
			loop.committed, loop.longestPause = append(loop.committed, record...), max(loop.longestPause, time.Since(start))
			loop.commitCount.Add(1)
			time.Sleep(2 * time.Millisecond) // The volume must not fill up.
		}
	})
	loop.waitForCommits(mount.t)
	return loop
}

func (l *commitLoop) waitForCommits(t testing.TB) {
	t.Helper()
	expected := l.commitCount.Load() + 20
	harness.WaitUntil(t, "the workload commits", func() bool { return l.isStopped.Load() || l.commitCount.Load() >= expected })
	if l.isStopped.Load() {
		require.NoError(t, l.stopLoop())
	}
}

func (l *commitLoop) stopLoop() error {
	l.isStopped.Store(true)
	l.running.Wait()
	return l.err
}

func retryWhileAttached(t testing.TB, call func() error) {
	t.Helper()
	retryCall(t, codes.FailedPrecondition, call)
}

func retryWhileBusy(t testing.TB, call func() error) {
	t.Helper()
	retryCall(t, codes.Aborted, call)
}

// retryCall repeats call, as an orchestrator does, while it fails with code.
func retryCall(t testing.TB, code codes.Code, call func() error) {
	t.Helper()
	var err error
	harness.WaitUntil(t, "the call returns another code than "+code.String(), func() bool {
		err = call()
		return status.Code(err) != code
	})
	require.NoError(t, err)
}

// A paused process sends neither replies nor TCP resets, like a machine without power.
func TestTakeoverFromDownNodeKeepsEveryCommit(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"Killed": syscall.SIGKILL, "Paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			first, second := startDriver(t, cluster, "a-0"), startDriver(t, cluster, "a-1")
			oldMount := first.mountVolume(t, first.provisionVolume(t, newCreateRequest("database", "ext4")))
			loop := startCommitLoop(oldMount)

			cluster.SignalNodes(t, signal, "a-0")
			recoverNode := sync.OnceFunc(func() {
				if signal == syscall.SIGKILL {
					cluster.StartNode(t, "a-0")
				} else {
					cluster.SignalNodes(t, syscall.SIGCONT, "a-0")
				}
			})
			defer recoverNode()
			start := time.Now()
			newMount := second.newMount(t, oldMount.testVolume)
			retryWhileAttached(t, newMount.stageVolume)
			require.NoError(t, newMount.publishVolume(false))
			t.Logf("mounted elsewhere %s after the fault", time.Since(start))

			recoverNode()
			harness.WaitUntil(t, "the old writer fails", loop.isStopped.Load)
			require.Error(t, loop.stopLoop())
			newMount.requireData(loop.committed)
			oldMount.unmountVolume()
			require.Equal(t, "a-1", cluster.ShowVolume(t, newMount.id).AttachedNode)
			data := newMount.writeRandomData()
			newMount.unmountVolume()
			first.requireVolumeData(t, newMount.testVolume, data)
		})
	}
}

func TestSecondPodCannotTakeVolumeFromHealthyWriter(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first, second := startDriver(t, cluster, "a-0"), startDriver(t, cluster, "a-1", "--takeover-delay", "1s")
	mount := first.mountVolume(t, first.provisionVolume(t, newCreateRequest("database", "ext4")))
	loop := startCommitLoop(mount)
	epoch := cluster.AttachVolume(t, mount.id, "--node", "a-0").Epoch
	first.stopProcess(syscall.SIGKILL) // The writer does not depend on its driver.

	contender := second.newMount(t, mount.testVolume)
	err := contender.stageVolume()
	requireCode(t, codes.FailedPrecondition, err)
	require.ErrorContains(t, err, "a-0")
	contender.unmountVolume()

	loop.waitForCommits(t)
	require.NoError(t, loop.stopLoop())
	require.Equal(t, epoch, cluster.AttachVolume(t, mount.id, "--node", "a-0").Epoch)
}

func TestVolumeOfDeadNodeCanBeDeleted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver := startDriver(t, cluster, "a-1")
	volume := driver.provisionVolume(t, newCreateRequest("orphan", rawBlock))
	cluster.AttachVolume(t, volume.id, "--node", "a-0")
	cluster.KillNodes(t, "a-0")
	retryWhileAttached(t, func() error {
		_, err := driver.DeleteVolume(harness.NewContext(t), &spec.DeleteVolumeRequest{VolumeId: volume.id})
		return err
	})
	requireCode(t, codes.NotFound, driver.newMount(t, volume).stageVolume())
}

func TestMountSurvivesRestartsOfDriverAndNode(t *testing.T) {
	cluster := startCluster(t)
	driver := startDriver(t, cluster, "a-0")
	mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest("database", "ext4")))
	restartDriver := func(signal syscall.Signal) {
		driver.stopProcess(signal)
		driver.startProcess(t)
	}
	restartNode := func(signal syscall.Signal) {
		cluster.SignalNodes(t, signal, "a-0")
		harness.WaitUntil(t, "the node has exited", func() bool { return !cluster.GetNode(t, "a-0").Running })
		cluster.StartNode(t, "a-0")
	}
	for process, restart := range map[string]func(syscall.Signal){"driver": restartDriver, "node": restartNode} {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
			loop := startCommitLoop(mount)
			restart(signal)
			loop.waitForCommits(t)
			require.NoError(t, mount.stageVolume())
			require.NoError(t, mount.publishVolume(false))
			require.NoError(t, loop.stopLoop())
			t.Logf("%s %s: the longest commit took %s", process, signal, loop.longestPause)
			mount.unmountVolume()
			mount = driver.mountVolume(t, mount.testVolume)
			mount.requireData(loop.committed)
		}
	}
	mount.unmountVolume()
}
