package harness

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
)

const (
	// WorkloadSize is the number of bytes at the start of a volume that a Workload changes.
	WorkloadSize = 8 << 20

	workloadDepth = 16
	// workloadRate limits the requests per second, and thereby the disk use of a test.
	workloadRate = 3000
)

// recordedWrite is one request of a Workload. Its times are wall clock readings, which are
// cluster time when all voters run on this machine.
type recordedWrite struct {
	offset, length           int
	data                     []byte // nil for trim and write-zeroes
	issuedAt, acknowledgedAt time.Time
}

// Workload sends pipelined, overlapping writes, trims and write-zeroes on one connection to
// a volume that reads as zeros, and records them. The volume's content at any instant must
// equal the result of a prefix of these requests.
type Workload struct {
	client  *nbd.Client
	stop    context.CancelFunc
	stopped chan struct{}

	mutex             sync.Mutex
	writes            []recordedWrite
	acknowledgedCount int
	firstError        error
}

// StartWorkload starts a workload. It runs until Stop or the first failed request.
func StartWorkload(t testing.TB, attachment Attachment, seed uint64) *Workload {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	w := &Workload{client: attachment.Dial(t), stop: stop, stopped: make(chan struct{})}
	go w.sendRequests(ctx, rand.New(rand.NewPCG(seed, 0)))
	return w
}

func (w *Workload) sendRequests(ctx context.Context, random *rand.Rand) {
	defer close(w.stopped)
	var pending sync.WaitGroup
	defer pending.Wait()
	source := GenerateBytes(WorkloadSize)
	slots, limiter := semaphore.NewWeighted(workloadDepth), rate.NewLimiter(workloadRate, workloadDepth)
	for index := 0; limiter.Wait(ctx) == nil && slots.Acquire(ctx, 1) == nil; index++ {
		write := drawWrite(random, source)
		w.mutex.Lock()
		write.issuedAt = time.Now().Round(0)
		w.writes = append(w.writes, write)
		w.mutex.Unlock()
		pending.Add(1)
		done := func(err error) {
			w.recordReply(index, err)
			slots.Release(1)
			pending.Done()
		}
		switch offset := block.Offset(write.offset); {
		case write.data != nil:
			w.client.StartWrite(offset, write.data, done)
		case index%2 == 0:
			w.client.StartZero(offset, uint64(write.length), done)
		default:
			w.client.StartTrim(offset, uint64(write.length), done)
		}
	}
}

func drawWrite(random *rand.Rand, source []byte) recordedWrite {
	length, alignment := block.Size*(1+random.IntN(4)), block.Size
	switch choice := random.IntN(100); {
	case choice == 0: // It spans several log records.
		length, alignment = 256<<10+random.IntN(512<<10), 1
	case choice < 20:
		length, alignment = 1+random.IntN(2*block.Size), 1
	}
	// Squaring favors low offsets, so that requests in flight overlap.
	position := random.Float64()
	write := recordedWrite{offset: int(position*position*float64(WorkloadSize-length)) / alignment * alignment, length: length}
	if random.IntN(10) > 0 {
		write.data = source[random.IntN(len(source)-length):][:length]
	}
	return write
}

func (w *Workload) recordReply(index int, err error) {
	now := time.Now().Round(0)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.firstError = cmp.Or(w.firstError, err)
		w.stop()
		return
	}
	w.writes[index].acknowledgedAt = now
	w.acknowledgedCount++
}

// WaitForWrites waits until count more requests are acknowledged, and requires that none has failed.
func (w *Workload) WaitForWrites(t testing.TB, count int) {
	t.Helper()
	getCount := func() int {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		require.NoError(t, w.firstError)
		return w.acknowledgedCount
	}
	target := getCount() + count
	WaitUntil(t, "the workload's requests are acknowledged", func() bool { return getCount() >= target })
}

// Stop waits for the requests in flight, and returns the error of the first failed request.
func (w *Workload) Stop(t testing.TB) error {
	t.Helper()
	w.stop()
	select {
	case <-w.stopped:
	case <-time.After(Timeout):
		t.Fatal("timeout while waiting for the workload's requests in flight")
	}
	return w.firstError
}

// RequirePrefix requires that attachment holds exactly the result of a prefix of the requests:
// all that were acknowledged before instant, and none that was issued after it.
func (w *Workload) RequirePrefix(t testing.TB, attachment Attachment, instant time.Time) {
	t.Helper()
	actual := attachment.ReadBytes(t, 0, WorkloadSize)
	w.mutex.Lock()
	writes := slices.Clone(w.writes)
	w.mutex.Unlock()
	require.NoError(t, checkPrefix(writes, actual, instant))
}

func checkPrefix(writes []recordedWrite, actual []byte, instant time.Time) error {
	var minLength, maxLength int
	for index, write := range writes {
		if !write.acknowledgedAt.IsZero() && write.acknowledgedAt.Before(instant) {
			minLength = index + 1
		}
		if !write.issuedAt.After(instant) {
			maxLength = index + 1
		}
	}
	if findPrefix(writes[:maxLength], actual, minLength) >= 0 {
		return nil
	}
	return fmt.Errorf("the content at %s must be a prefix of %d to %d requests; the matching prefix has length %d (-1 if none)",
		FormatTime(instant), minLength, maxLength, findPrefix(writes, actual, 0))
}

// findPrefix returns the length of the shortest prefix of at least minLength writes that results in actual, or -1.
func findPrefix(writes []recordedWrite, actual []byte, minLength int) int {
	model := make([]byte, len(actual))
	for length := 0; ; length++ {
		if length >= minLength && bytes.Equal(model, actual) {
			return length
		}
		if length == len(writes) {
			return -1
		}
		destination := model[writes[length].offset:][:writes[length].length]
		clear(destination[copy(destination, writes[length].data):])
	}
}
