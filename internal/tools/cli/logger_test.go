package cli

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoggerSurvivesItsReader(t *testing.T) {
	const childVariable = "VARVE_TEST_LOGGER_CHILD"
	if os.Getenv(childVariable) != "" {
		logger := (&application{stderr: os.Stderr}).newLogger(slog.LevelInfo)
		for range 50_000 {
			logger.Info("a line that helps to fill the pipe")
		}
		return
	}
	for _, isReaderClosed := range []bool{false, true} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
		if isReaderClosed {
			require.NoError(t, reader.Close())
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		t.Cleanup(cancel)
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
		if err := child.Run(); err != nil {
			t.Errorf("isReaderClosed=%t: %v", isReaderClosed, err)
		}
	}
}
