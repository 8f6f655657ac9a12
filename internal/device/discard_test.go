package device

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/retry"
)

// discardBackend counts zeroings, and never applies or completes a write by itself.
type discardBackend struct {
	*nbdtest.Memory
	listDelay     time.Duration
	listError     error
	zeroCount     int
	completeWrite func(error)
}

func (b *discardBackend) StartWrite(_ block.Offset, _ []byte, done func(error)) {
	b.completeWrite = done
}

func (b *discardBackend) StartZero(offset block.Offset, length uint64, done func(error)) {
	b.zeroCount++
	b.Memory.StartZero(offset, length, done)
}

func (b *discardBackend) ListExtents(ctx context.Context, offset block.Offset, length uint64, visit func(uint64, bool) bool) error {
	return cmp.Or(retry.Sleep(ctx, b.listDelay), b.Memory.ListExtents(ctx, offset, length, visit), b.listError)
}

func TestDiscardIsSkippedOnlyIfItChangesNothing(t *testing.T) {
	data, ignoreResult := []byte{1}, func(error) {}
	for name, test := range map[string]struct {
		prepare   func(*discardFilter, *discardBackend)
		isSkipped bool
	}{
		"data after the range": {func(_ *discardFilter, b *discardBackend) { b.Memory.StartWrite(minCheckedLength, data, ignoreResult) }, true},
		"data in first block":  {func(_ *discardFilter, b *discardBackend) { b.Memory.StartWrite(0, data, ignoreResult) }, false},
		"data in last block":   {func(_ *discardFilter, b *discardBackend) { b.Memory.StartWrite(minCheckedLength-1, data, ignoreResult) }, false},
		"fenced writer":        {func(_ *discardFilter, b *discardBackend) { b.listError = errStopped }, false},
		"slow index":           {func(_ *discardFilter, b *discardBackend) { b.listDelay = time.Hour }, false},
		"write in flight":      {func(f *discardFilter, _ *discardBackend) { f.StartWrite(0, data, ignoreResult) }, false},
		"completed write": {func(f *discardFilter, b *discardBackend) {
			f.StartWrite(minCheckedLength, data, ignoreResult)
			b.completeWrite(nil)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				backend := &discardBackend{Memory: nbdtest.NewMemory(testSize)}
				filter := &discardFilter{Backend: backend, ctx: t.Context()}
				test.prepare(filter, backend)
				result := make(chan error, 1)
				filter.StartZero(0, minCheckedLength, func(err error) { result <- err })
				filter.Dispatch()
				require.NoError(t, <-result)
				require.Equal(t, test.isSkipped, backend.zeroCount == 0)
			})
		})
	}
}
