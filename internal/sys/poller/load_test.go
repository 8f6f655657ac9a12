package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPollingRequiresMostlySerialOrFrequentRequests(t *testing.T) {
	policy := &busyPollPolicy{duration: time.Millisecond, countRunnableThreads: func() (int, error) { return 0, nil }}
	client := new(source)
	for overlapPeriod, expected := range map[int]time.Duration{1: 0, 4: 0, 6: policy.duration, 1000: policy.duration} {
		for index := range 600 {
			updateSerialScore(client, index%overlapPeriod != 0)
		}
		require.Equal(t, expected, policy.getDuration(0, maxLoadedWait), "one request in %d overlaps", overlapPeriod)
		require.Zero(t, (*busyPollPolicy)(nil).getDuration(0, maxLoadedWait))
	}
	for range maxSerialScore {
		updateSerialScore(new(source), true)
	}
	require.Zero(t, policy.getDuration(0, maxLoadedWait), "many clients")
	require.Equal(t, policy.duration, policy.getDuration(0, maxLoadedWait-1))
}

func TestPollingRequiresIdleCores(t *testing.T) {
	var sampleErr error
	threadCount := 2
	policy := &busyPollPolicy{duration: time.Millisecond, maxRunnableCount: 2, countRunnableThreads: func() (int, error) { return threadCount, sampleErr }}
	serialScore.Store(maxSerialScore)
	require.Equal(t, policy.duration, policy.getDuration(0, maxLoadedWait))
	threadCount = 3
	require.Equal(t, policy.duration, policy.getDuration(loadSampleInterval-1, maxLoadedWait))
	require.Zero(t, policy.getDuration(loadSampleInterval, maxLoadedWait))
	threadCount, sampleErr = 0, unix.EMFILE
	require.Zero(t, policy.getDuration(2*loadSampleInterval, maxLoadedWait))
	sampleErr = nil
	require.Equal(t, policy.duration, policy.getDuration(3*loadSampleInterval, maxLoadedWait))
	_, err := countRunnableThreads()
	require.NoError(t, err)
}

func TestFollowUpScoreTracksWhetherEventsFollow(t *testing.T) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(epoll)) }()
	policy := &busyPollPolicy{duration: time.Hour, countRunnableThreads: func() (int, error) { return 0, nil }}
	policy.hasIdleCores, policy.nextSampleTime = true, readMonotonic()+time.Hour
	serialScore.Store(maxSerialScore)

	w := worker{poller: &poller{sourceEpoll: epoll}, lastSource: new(source)}
	for range 3 * maxFollowUpScore {
		descriptor, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
		require.NoError(t, err)
		require.NoError(t, w.controlSource(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN))
		require.Len(t, w.waitForEvents(policy, readMonotonic()+testTimeout), 1)
		require.NoError(t, unix.Close(descriptor))
	}
	require.Equal(t, maxFollowUpScore, w.lastSource.followUpScore)
	policy.duration = time.Microsecond
	for range 3 * maxFollowUpScore {
		require.Empty(t, w.waitForEvents(policy, readMonotonic()+time.Millisecond))
	}
	require.Equal(t, -maxFollowUpScore, w.lastSource.followUpScore)
}
