package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/varve-storage/varve/internal/sys/logoutput"
)

// newLogger returns a logger to standard error, whose reader can neither block nor end the process.
func (app *application) newLogger(level slog.Level) *slog.Logger {
	// Without a handler, Go exits on EPIPE from standard error. Child processes would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	directLogger := app.newLoggerWithOutput(app.stderr, level)
	app.logOutput = logoutput.NewWriter(app.stderr, func(lineCount int64) {
		directLogger.Error("dropped log lines while standard error was blocked", "line_count", lineCount)
	})
	return app.newLoggerWithOutput(app.logOutput, level)
}

func (app *application) newLoggerWithOutput(output io.Writer, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if app.jsonOutput {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
