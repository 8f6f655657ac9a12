package datapath

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoWriteIsAdmittedBetweenAFenceAndTheReleaseOfResources(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	queue := admissionQueue{writerCore: &writerCore{ctx: ctx}}
	cancel(ErrFenced)
	_, err := queue.passGates(&ticket{nextGate: gateCount}, gateCount)
	require.ErrorIs(t, err, ErrFenced)
}
