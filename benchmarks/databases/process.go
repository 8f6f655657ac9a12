package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// serverUserID is the user nobody. PostgreSQL and MariaDB refuse to run as root.
	serverUserID = 65534
	pollInterval = 10 * time.Millisecond
	pollTimeout  = 10 * time.Minute
)

// pollUntilSuccess has a constant interval, because its duration is part of some figures.
func pollUntilSuccess(ctx context.Context, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if retry.Sleep(ctx, pollInterval) != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

func runProgram(ctx context.Context, name string, arguments ...string) (string, error) {
	return runCommand(exec.CommandContext(ctx, name, arguments...))
}

func runCommand(command *exec.Cmd) (string, error) {
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func newDatabaseCommand(ctx context.Context, directory workDirectory, arguments []string) *exec.Cmd {
	program := arguments[0]
	if paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + program); len(paths) > 0 {
		program = paths[len(paths)-1]
	}
	command := exec.CommandContext(ctx, program, arguments[1:]...)
	command.Dir = string(directory)
	command.Env = append(os.Environ(), "TMPDIR=/tmp") // serverUserID may have no access to the TMPDIR of root.
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: serverUserID, Gid: serverUserID}, Setpgid: true}
	return command
}

// server is the process of a database.
type server struct {
	process *os.Process
	// lifetime ends when the process exits. Its cause has the end of the output.
	lifetime context.Context
}

func startServer(directory workDirectory, arguments []string) (*server, error) {
	const maxReportedBytes = 2000
	for _, name := range []string{socketName, peerSocketName} { // etcd does not replace those of a killed server.
		if err := os.RemoveAll(filepath.Join(string(directory), name)); err != nil {
			return nil, err
		}
	}
	var output strings.Builder
	command := newDatabaseCommand(context.Background(), directory, arguments)
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancelCause(context.Background())
	go func() {
		_ = command.Wait() // ProcessState has the result.
		cancel(fmt.Errorf("%s ended with %s: %s", arguments[0], command.ProcessState, output.String()[max(0, output.Len()-maxReportedBytes):]))
	}()
	return &server{process: command.Process, lifetime: lifetime}, nil
}

// pollUntilSuccess also ends when the server exits.
func (s *server) pollUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	serverCtx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	return pollUntilSuccess(serverCtx, func() error { return attempt(serverCtx) })
}

// stop signals the process group, which includes a child that rewrites the log of Redis.
func (s *server) stop(ctx context.Context, signal syscall.Signal) error {
	if s.lifetime.Err() == nil {
		_ = syscall.Kill(-s.process.Pid, signal) // It fails only if the group has just ended.
	}
	select {
	case <-s.lifetime.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
