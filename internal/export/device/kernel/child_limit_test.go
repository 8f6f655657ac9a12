package kernel

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TestMain makes a child of runChild write a byte to its first file, and wait for the end of its second.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "device" {
		m.Run()
		return
	}
	_, _ = unix.Write(inheritedDescriptor, []byte{0})
	_, _ = io.ReadAll(os.NewFile(inheritedDescriptor+1, "exit signal"))
}

func TestChildrenAreLimitedButBlockedOnesStopNoOthers(t *testing.T) {
	t.Parallel()
	startReader, startWriter, err := os.Pipe()
	require.NoError(t, err)
	exitReader, exitWriter, err := os.Pipe()
	require.NoError(t, err)
	var children errgroup.Group
	startChildren := func(o operation) {
		for range childSlotCount + 1 {
			children.Go(func() error {
				_, err := runChild(t.Context(), controlRequest{Operation: o}, startWriter, exitReader)
				return err
			})
		}
	}
	waitForStarts := func(childCount int, timeout time.Duration) error {
		require.NoError(t, startReader.SetReadDeadline(time.Now().Add(timeout)))
		_, err := io.ReadFull(startReader, make([]byte, childCount))
		return err
	}

	startChildren(operationReconnect)
	require.NoError(t, waitForStarts(childSlotCount, time.Minute))
	startChildren(operationSetResendInterval)
	require.NoError(t, waitForStarts(childSlotCount+1, time.Minute))
	require.ErrorIs(t, waitForStarts(1, 200*time.Millisecond), os.ErrDeadlineExceeded)

	require.NoError(t, exitWriter.Close())
	require.NoError(t, children.Wait())
	require.NoError(t, waitForStarts(1, time.Minute))
}
