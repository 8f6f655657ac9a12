//go:build defects

package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
)

func TestSeededDefects(t *testing.T) {
	t.Run(string(defect.HydrateWithoutStamp), func(t *testing.T) {
		defect.Enable(t, defect.HydrateWithoutStamp)
		require.Positive(t, countStaleCopies(t))
	})
	t.Run(string(defect.JoinLaterMove), func(t *testing.T) {
		defect.Enable(t, defect.JoinLaterMove)
		require.ErrorIs(t, readAfterMovingBackTwice(t, 3*time.Second), context.DeadlineExceeded)
	})
}
