package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/config"
)

const (
	processFileName = "process.yaml"
	logFileName     = "output.log"

	pollInterval       = 20 * time.Millisecond
	terminationTimeout = 15 * time.Second
	processFlagExiting = 0x4 // PF_EXITING
)

var readBootID = sync.OnceValues(func() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
})

type processState int

const (
	stateExited  processState = iota // It holds no file, lock or port. It may be a zombie.
	stateExiting                     // It runs no more code, but may still hold resources.
	stateRunning                     // It may be paused.
)

// process identifies one process for all time. It is the content of process.yaml.
// The zero value is a process that never started.
type process struct {
	FormatVersion int    `json:"format_version"`
	PID           int    `json:"pid"`
	StartTicks    uint64 `json:"start_ticks"`
	BootID        string `json:"boot_id"`
}

// loadProcess returns the process that was last started in directory.
func loadProcess(directory string) (process, error) {
	var p process
	path := filepath.Join(directory, processFileName)
	if err := config.ReadFile(path, &p); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return process{}, fmt.Errorf("read %s: %w", path, err)
	}
	return p, nil
}

// startProcess runs the launcher's executable in a new session, and records it and its output in directory.
func startProcess(directory string, launcher Launcher, arguments []string) (_ process, err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return process{}, err
	}
	output, err := os.OpenFile(filepath.Join(directory, logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return process{}, err
	}
	defer func() { err = errors.Join(err, output.Close()) }()

	command := exec.Command(launcher.Executable, arguments...)
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !launcher.Detach {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	var started process
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig fires when the parent thread exits.
		defer runtime.UnlockOSThread()
		err := command.Start()
		if err == nil {
			defer func() { _ = command.Wait() }() // The log has the cause of an exit.
			started, err = recordProcess(directory, command.Process)
		}
		result <- err
	}()
	err = <-result
	return started, err
}

// recordProcess saves the identity of child. If that fails it kills child, which nothing could stop later.
func recordProcess(directory string, child *os.Process) (process, error) {
	p, _, err := inspectProcess(child.Pid)
	if err == nil {
		err = config.WriteFile(filepath.Join(directory, processFileName), p)
	}
	if err != nil {
		return process{}, errors.Join(err, child.Kill())
	}
	return p, nil
}

// inspectProcess describes the process that has pid now.
func inspectProcess(pid int) (process, procfs.ProcStat, error) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return process{}, procfs.ProcStat{}, err
	}
	stat, statErr := entry.Stat()
	bootID, bootErr := readBootID()
	return process{FormatVersion: config.FormatVersion, PID: pid, StartTicks: stat.Starttime, BootID: bootID}, stat, errors.Join(statErr, bootErr)
}

func (p process) getState() processState {
	current, stat, err := inspectProcess(p.PID)
	isZombie := stat.State == "Z" || stat.State == "X"
	switch {
	case err != nil || current != p || (isZombie && stat.NumThreads <= 1):
		return stateExited
	case isZombie || stat.Flags&processFlagExiting != 0: // The main thread can exit before the others.
		return stateExiting
	default:
		return stateRunning
	}
}

// sendSignal does nothing if the process has exited.
func (p process) sendSignal(signal syscall.Signal) error {
	// The handle is a pidfd. Opening it before the identity check excludes PID reuse in between.
	handle, err := os.FindProcess(p.PID)
	if err != nil {
		return err
	}
	if p.getState() == stateRunning {
		if err = handle.Signal(signal); errors.Is(err, os.ErrProcessDone) {
			err = nil
		}
	}
	return errors.Join(err, handle.Release())
}

func (p process) waitForExit(ctx context.Context) error {
	for p.getState() != stateExited {
		if err := retry.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("process %d has not exited: %w", p.PID, err)
		}
	}
	return nil
}

func (p process) killAndWait(ctx context.Context) error {
	if err := p.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	return p.waitForExit(ctx)
}

// terminateAndWait sends SIGTERM, also to a paused process, and SIGKILL after timeout or when ctx ends.
func (p process) terminateAndWait(ctx context.Context, timeout time.Duration) error {
	if err := errors.Join(p.sendSignal(syscall.SIGTERM), p.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	terminationCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if p.waitForExit(terminationCtx) == nil {
		return nil
	}
	return p.killAndWait(ctx)
}

// readLogTail returns the last lines that the processes in directory printed.
func readLogTail(directory string) (_ string, err error) {
	const maxBytes, maxLines = 4096, 5
	file, err := os.Open(filepath.Join(directory, logFileName))
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	tail := make([]byte, min(info.Size(), maxBytes))
	_, err = file.ReadAt(tail, info.Size()-int64(len(tail)))
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return strings.Join(lines[max(len(lines)-maxLines, 0):], "\n"), err
}
