package device

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/device/holder"
	"github.com/varve-storage/varve/internal/export/device/kernel"
)

// holderSocketTimeout is how long a running holder may take to listen again after its socket was deleted.
const holderSocketTimeout = 10 * time.Second

func formatHolderArguments(socketPath string) []string {
	return []string{"device", "hold", "--socket", socketPath, "--exit-when-empty"}
}

func (s *Set) getHolderConfig() holder.Config {
	config := holder.Config{SocketPath: s.config.HolderSocket, Logger: s.config.Logger}
	if config.SocketPath == "" {
		config.SocketPath = filepath.Join(stateDirectory, s.ownerID+".sock")
		config.StartHolder = func() error { return kernel.StartDetached(formatHolderArguments(config.SocketPath)...) }
	}
	return config
}

// findHolderProcess returns the holder that a Set has started for socketPath, if it runs.
func findHolderProcess(socketPath string) (_ procfs.Proc, exists bool) {
	processes, _ := procfs.AllProcs() // Without /proc, no holder could have been started.
	for _, process := range processes {
		arguments, _ := process.CmdLine()
		if len(arguments) == 0 || !slices.Equal(arguments[1:], formatHolderArguments(socketPath)) {
			continue
		}
		if status, err := process.NewStatus(); err == nil && status.UIDs[1] == uint64(os.Geteuid()) {
			return process, true
		}
	}
	return procfs.Proc{}, false
}

// waitForHolderSocket keeps a missing socket from counting as a missing holder. A holder of an earlier release never listens
// again. It is killed, because its FUSE connections would otherwise make the requests of their devices wait without end.
func (s *Set) waitForHolderSocket() {
	socketPath, deadline := s.getHolderConfig().SocketPath, time.Now().Add(holderSocketTimeout)
	errMissing := errors.New("the holder's socket is missing")
	_ = retry.UntilSuccess(s.ctx, func() error { // It fails only after Close.
		if !holder.IsSocketMissing(socketPath) {
			return nil
		}
		process, isRunning := findHolderProcess(socketPath)
		switch isLate := time.Now().After(deadline); {
		case !isRunning && (isLate || s.config.HolderSocket == ""): // A service manager's holder may be in another PID namespace.
			return nil
		case isLate && !isRunnable(process):
			deadline = time.Now().Add(holderSocketTimeout)
		case isLate:
			s.config.Logger.Error("killing the device holder, because its socket was deleted", "path", socketPath, "pid", process.PID)
			_ = unix.Kill(process.PID, unix.SIGKILL) // The next attempt checks the result.
		}
		return errMissing
	})
}

// isRunnable reports false for a process that is paused or blocked in the kernel.
func isRunnable(process procfs.Proc) bool {
	stat, err := process.Stat()
	return err == nil && (stat.State == "S" || stat.State == "R")
}
