package kernel

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
)

// inheritedDescriptor is the first element of exec.Cmd.ExtraFiles in the child.
const inheritedDescriptor = 3

type operation string

const (
	operationCreate    operation = "create"
	operationReconnect operation = "reconnect"
	operationDrain     operation = "drain"
	operationResize    operation = "resize"
	operationInspect   operation = "inspect"
	operationReplay    operation = "replay"
	operationRemove    operation = "remove"
	// operationDeleteWhenClosed is for a removed loop device. The kernel does the same for an NBD device.
	operationDeleteWhenClosed operation = "delete-when-closed"
	// operationSetResendInterval is for an NBD device.
	operationSetResendInterval operation = "set-resend-interval"
	operationCompleteSetup     operation = "complete-setup"
	// operationQueryDisconnected is for an NBD device. It prints a boolean.
	operationQueryDisconnected operation = "query-disconnected"
	// operationQueryBacking is for controlRequest.LoopPaths, and has no Device.
	operationQueryBacking operation = "query-backing"
	// operationScanMachine prints a machineScan. Its Device only names the caller in an error.
	operationScanMachine operation = "scan-machine"
)

// controlRequest is the input of the child process, which is always the same binary as its parent.
type controlRequest struct {
	Device
	Operation  operation
	SizeBytes  uint64
	ReadOnly   bool
	FileSystem FileSystem
	LoopPaths  []string    `json:",omitempty"`
	Stack      deviceStack `json:",omitzero"`
}

func (r controlRequest) formatArguments() []string {
	encoded, _ := json.Marshal(r) // Strings, integers and booleans cannot fail.
	return []string{"device", "control", string(encoded)}
}

// Create makes the device. source is a connected socket for DriverNBD, and for DriverLoop
// a directory that has a file named after the label. Its server must be running.
func (d Device) Create(ctx context.Context, source *os.File, sizeBytes uint64, readOnly bool) error {
	_, err := runChild(ctx, controlRequest{Device: d, Operation: operationCreate, SizeBytes: sizeBytes, ReadOnly: readOnly}, source)
	return err
}

// Reconnect offers socket to an NBD device. The kernel takes it only once it has seen the old one close.
// It waits for no change of a queue attribute. CompleteSetup must follow.
func (d Device) Reconnect(ctx context.Context, socket *os.File) error {
	_, err := runChild(ctx, controlRequest{Device: d, Operation: operationReconnect}, socket)
	return err
}

// IsDisconnected reports whether an NBD device was removed. It keeps its label until its last close, but accepts no socket.
func (d Device) IsDisconnected(ctx context.Context) (bool, error) {
	output, err := runChild(ctx, controlRequest{Device: d, Operation: operationQueryDisconnected})
	return output == "true", err
}

// DrainRequests waits for the requests in flight, if the kernel's Resize would. Unlike Resize, it does not block Reconnect.
func (d Device) DrainRequests(ctx context.Context) error {
	_, err := runChild(ctx, controlRequest{Device: d, Operation: operationDrain})
	return err
}

// Resize sets the size of the device, which may be in use. If CanResizeBlockReconnect, the server must answer requests
// until the call returns, also after ctx ends. Those that it does not answer fail after twice resizeTimeoutSeconds.
func (d Device) Resize(ctx context.Context, sizeBytes uint64) error {
	_, err := runChild(ctx, controlRequest{Device: d, Operation: operationResize, SizeBytes: sizeBytes})
	return err
}

// CompleteSetup applies the queue settings and timeouts that an interrupted Create or Resize has left out, and otherwise
// changes nothing. It may wait for the requests in flight, but does not block Reconnect.
func (d Device) CompleteSetup(ctx context.Context) error {
	_, err := runChild(ctx, controlRequest{Device: d, Operation: operationCompleteSetup})
	return err
}

// RestoreResendInterval must follow the Resize of an NBD device. It may wait for the requests in flight, but does not block Reconnect.
func (d Device) RestoreResendInterval(ctx context.Context) error {
	_, err := runChild(ctx, controlRequest{Device: d, Operation: operationSetResendInterval})
	return err
}

// Remove disconnects the device, if it exists. Its name stays taken while it is open.
// The FUSE connection of a loop device must have been closed.
func (d Device) Remove(ctx context.Context) error {
	if _, err := runChild(ctx, controlRequest{Device: d, Operation: operationRemove}); err != nil || d.Driver == DriverNBD {
		return err
	}
	if err := d.deleteLoopNode(); !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return StartDetached(controlRequest{Device: d, Operation: operationDeleteWhenClosed}.formatArguments()...)
}

// StartDetached starts the binary of this process in a new session, where it outlives this process.
func StartDetached(arguments ...string) error {
	command := newSelfCommand(context.Background(), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	go func() { _ = command.Wait() }() // This only reaps the process.
	return nil
}

// newSelfCommand returns a command that runs the binary of this process, even after an upgrade replaced its file.
func newSelfCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "/proc/self/exe", arguments...)
	command.Args[0], command.Dir = os.Args[0], "/"
	return command
}

// runChild does not wait for the child after ctx ends, because the child may wait for the next server. The exception is in Resize.
func runChild(ctx context.Context, request controlRequest, files ...*os.File) (string, error) {
	releaseSlot, err := request.Operation.acquireChildSlot(ctx)
	if err != nil {
		return "", err
	}
	defer releaseSlot()
	var stdout, stderr strings.Builder
	command := newSelfCommand(ctx, request.formatArguments()...)
	command.Stdout, command.Stderr, command.ExtraFiles = &stdout, &stderr, files
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, exited := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // Pdeathsig fires when the parent thread exits.
		defer runtime.UnlockOSThread()
		started <- command.Start()
		exited <- command.Wait()
	}()
	err = <-started
	if err == nil && request.Operation == operationResize && request.CanResizeBlockReconnect() {
		err = <-exited
	} else if err == nil {
		select {
		case err = <-exited:
		case <-ctx.Done():
			return "", context.Cause(ctx)
		}
	}
	if err == nil {
		return stdout.String(), nil
	}
	if stderr.Len() > 0 {
		err = errors.New(strings.TrimSpace(strings.TrimPrefix(stderr.String(), "varve:")))
	}
	return "", fmt.Errorf("%s %s: %w", request.Operation, request.GetPath(), err)
}

// RunControl is the child process. The binary must call it for the arguments "device control REQUEST".
func RunControl(ctx context.Context, encodedRequest string, stdout io.Writer) error {
	var request controlRequest
	if err := json.Unmarshal([]byte(encodedRequest), &request); err != nil {
		return fmt.Errorf("decode the request: %w", err)
	}
	isMissing := request.Operation != operationCreate && !request.Exists()
	switch {
	case request.Operation == operationDeleteWhenClosed:
		return request.deleteLoopNodeWhenClosed(ctx)
	case request.Operation == operationQueryBacking:
		return queryBackingNumbers(request.LoopPaths, stdout)
	case request.Operation == operationScanMachine:
		scan, err := scanMachine(ctx)
		return errors.Join(err, json.NewEncoder(stdout).Encode(scan))
	case request.Operation == operationQueryDisconnected:
		isDisconnected, err := request.queryDisconnected()
		fmt.Fprint(stdout, isDisconnected)
		return err
	case isMissing && (request.Operation == operationRemove || request.Operation == operationInspect):
		return nil
	case isMissing:
		return fmt.Errorf("device has label %q, expected %q", request.readLabel(), request.Label)
	case request.Operation == operationInspect:
		result, err := request.inspectDevice(request.Stack)
		if err != nil && !request.Exists() { // A concurrent detach has removed it.
			return nil
		}
		return errors.Join(err, json.NewEncoder(stdout).Encode(result))
	case request.Operation == operationReplay:
		output, err := request.replayJournal()
		fmt.Fprint(stdout, output)
		return err
	case request.Operation == operationDrain: // Setting a queue limit freezes the queue.
		return request.tuneQueue("max_sectors_kb", request.readAttribute("queue/max_sectors_kb"))
	case request.Operation == operationResize && request.IsPartitioned:
		return request.resizePartition()
	case request.Driver == DriverNBD:
		return controlNBD(request)
	default:
		return controlLoop(request)
	}
}
