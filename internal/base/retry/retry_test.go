package retry_test

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/retry"
)

func TestUntilSuccessStopsAtPermanentError(t *testing.T) {
	results := []error{io.EOF, io.EOF, retry.Permanent(io.ErrClosedPipe), nil}
	err := retry.UntilSuccess(t.Context(), func() (result error) {
		result, results = results[0], results[1:]
		return result
	})
	require.Equal(t, io.ErrClosedPipe, err)
	require.Len(t, results, 1)
}

func TestUntilSuccessReportsLastErrorWhenContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	err := retry.UntilSuccess(ctx, func() error {
		cancel()
		return io.EOF
	})
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, io.EOF)
}
