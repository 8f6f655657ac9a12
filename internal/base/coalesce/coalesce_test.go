package coalesce

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallersShareOnlyALaterSuccessfulRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reader Reader[int]
		readCount, errSecond := 0, errors.New("the second read fails")
		read := func(context.Context) (int, error) {
			time.Sleep(time.Second)
			if readCount++; readCount == 2 {
				return 0, errSecond
			}
			return readCount, nil
		}
		var calls sync.WaitGroup
		calls.Go(func() { _, _ = reader.Read(t.Context(), read) })
		synctest.Wait()
		for range 100 {
			calls.Go(func() {
				if number, err := reader.Read(t.Context(), read); !errors.Is(err, errSecond) {
					assert.Equal(t, 3, number)
				}
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := reader.Read(ctx, read)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		calls.Wait()
		require.Equal(t, 3, readCount)
	})
}
