package cli

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// cancelingWriter discards its input and cancels a context, as a signal during the output does.
type cancelingWriter context.CancelFunc

func (cancel cancelingWriter) Write(data []byte) (int, error) {
	cancel()
	return len(data), nil
}

func TestRestoreSucceedsIfInterruptedAfterItsReport(t *testing.T) {
	runner := startTestCluster(t)
	runner.requireSuccess("volume create data --size 1Mi")
	runner.requireSuccess("snapshot create data daily")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var stderr bytes.Buffer
	exitStatus := Run(ctx, runner.splitArguments("volume restore data --to daily --force"), cancelingWriter(cancel), &stderr)
	require.Equal(t, ExitSuccess, exitStatus, stderr.String())
	require.Contains(t, runner.requireSuccess("volume restore data --abort"), "No restore of these volumes is unfinished")
}
