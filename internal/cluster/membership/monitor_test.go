package membership_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	detectionTime = 3250 * time.Millisecond
	subjectCount  = 20
)

func runWithSubjects(t *testing.T, test func(t *testing.T, observer *testAgent, subjects []*testAgent)) {
	synctest.Test(t, func(t *testing.T) {
		observer := startAgent(t, startMonitoredStore(t), "observer", "observer", t.TempDir())
		var subjects []*testAgent
		for index := range subjectCount {
			name := fmt.Sprint("n-", index)
			subjects = append(subjects, startAgent(t, observer.store.NewClient(), id.Node(name), name, t.TempDir()))
		}
		test(t, observer, subjects)
	})
}

func setUnavailableFor(agents []*testAgent, isUnavailable bool, duration time.Duration) {
	for _, agent := range agents {
		agent.store.SetUnavailable(isUnavailable)
	}
	time.Sleep(duration)
	synctest.Wait()
}

func (a *testAgent) countDownNodes() (count int) {
	for _, node := range a.GetSnapshot().ListNodes() {
		if !node.Up {
			count++
		}
	}
	return count
}

func TestFewFailuresDoNotExtendTheTimeout(t *testing.T) {
	runWithSubjects(t, func(t *testing.T, observer *testAgent, subjects []*testAgent) {
		setUnavailableFor(subjects[:4], true, detectionTime)
		require.Equal(t, 4, observer.countDownNodes())
	})
}

func TestManyFailuresAreDetectedAfterTheExtendedTimeout(t *testing.T) {
	runWithSubjects(t, func(t *testing.T, observer *testAgent, subjects []*testAgent) {
		setUnavailableFor(subjects, true, 25*time.Second)
		require.Zero(t, observer.countDownNodes())
		setUnavailableFor(subjects, true, 10*time.Second)
		require.Equal(t, subjectCount, observer.countDownNodes())
	})
}

func TestRepeatedStallsStopChangingTheViewAndDetectionRecovers(t *testing.T) {
	for _, stalledCount := range []int{1, subjectCount} {
		runWithSubjects(t, func(t *testing.T, observer *testAgent, subjects []*testAgent) {
			repeatStalls := func(count int) {
				for range count {
					setUnavailableFor(subjects[:stalledCount], true, 6*time.Second)
					setUnavailableFor(subjects[:stalledCount], false, 2*time.Second)
				}
			}
			repeatStalls(3)
			unchanged := observer.GetSnapshot()
			repeatStalls(20)
			require.Same(t, unchanged, observer.GetSnapshot())

			time.Sleep(40 * time.Second)
			require.Same(t, unchanged, observer.GetSnapshot())
			setUnavailableFor(subjects[:2], true, detectionTime)
			require.Equal(t, 2, observer.countDownNodes())
		})
	}
}

func TestRollingRestartDoesNotExtendTheTimeout(t *testing.T) {
	runWithSubjects(t, func(t *testing.T, observer *testAgent, subjects []*testAgent) {
		for index, subject := range subjects {
			subject.stop()
			synctest.Wait()
			require.Equal(t, 1, observer.countDownNodes())
			name := fmt.Sprint("n-", index)
			startAgent(t, observer.store.NewClient(), id.Node(name), name, t.TempDir())
		}
	})
}
