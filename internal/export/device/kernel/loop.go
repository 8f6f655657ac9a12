package kernel

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	loopControlPath  = "/dev/loop-control"
	writeThroughMode = "write through"
)

// deleteLoopNode deletes the name of a removed loop device. It fails with EBUSY while the device is open.
func (d Device) deleteLoopNode() error {
	if err := d.callLoopControl(unix.LOOP_CTL_REMOVE); !errors.Is(err, unix.ENODEV) {
		return err
	}
	return nil
}

func (d Device) deleteLoopNodeWhenClosed(ctx context.Context) error {
	return retry.UntilSuccess(ctx, func() error {
		if label := d.readLabel(); label != "" && label != d.Label { // Another program has bound the device.
			return nil
		}
		return d.deleteLoopNode()
	})
}

func (d Device) callLoopControl(command uint) error {
	return useDescriptor(loopControlPath, os.O_RDWR, func(control int) error { return unix.IoctlSetInt(control, command, int(d.Index)) })
}

func controlLoop(request controlRequest) error {
	if request.Operation == operationCompleteSetup { // It does not open the device, so a detach does not take it for a user.
		if request.readAttribute("queue/write_cache") == writeThroughMode {
			return nil
		}
		return request.tuneLoopQueue()
	}
	if request.Operation == operationCreate {
		if err := request.callLoopControl(unix.LOOP_CTL_ADD); err != nil {
			return fmt.Errorf("LOOP_CTL_ADD: %w", err)
		}
	}
	return useDescriptor(request.GetPath(), os.O_RDWR, func(loop int) error {
		switch request.Operation {
		case operationCreate:
			return configureLoop(loop, request)
		case operationResize:
			status, err := unix.IoctlLoopGetStatus64(loop)
			if err != nil {
				return err
			}
			status.Sizelimit = request.SizeBytes
			return unix.IoctlLoopSetStatus64(loop, status)
		case operationRemove:
			// The cache mode outlives the binding, and another program may bind this device next.
			return errors.Join(request.tuneQueue("write_cache", "write back"), unix.IoctlSetInt(loop, unix.LOOP_CLR_FD, 0))
		default:
			return fmt.Errorf("a loop device has no operation %q", request.Operation)
		}
	})
}

func configureLoop(loop int, request controlRequest) error {
	file, err := unix.Openat(inheritedDescriptor, request.Label, unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open the FUSE file: %w", err)
	}
	config := unix.LoopConfig{
		Fd: uint32(file), Size: uint32(request.SectorSize), Info: unix.LoopInfo64{Sizelimit: request.SizeBytes, Flags: unix.LO_FLAGS_DIRECT_IO},
	}
	if request.ReadOnly {
		config.Info.Flags |= unix.LO_FLAGS_READ_ONLY
	}
	if err := errors.Join(unix.IoctlLoopConfigure(loop, &config), unix.Close(file)); err != nil {
		return fmt.Errorf("LOOP_CONFIGURE: %w", err)
	}
	return request.tuneLoopQueue()
}

// tuneLoopQueue writes the cache mode last, so that it marks a complete setup.
func (d Device) tuneLoopQueue() error {
	// A request completes on its submitter's core. Otherwise each reply would wake ksoftirqd on that of the event loop.
	affinityErr := d.tuneQueue("rq_affinity", "2")
	// Every acknowledged write is durable, and a flush would only stall the loop driver's worker.
	return errors.Join(affinityErr, d.disableQueueScheduling(), d.tuneQueue("write_cache", writeThroughMode))
}

func useDescriptor(path string, flags int, use func(descriptor int) error) error {
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return err
	}
	return errors.Join(use(int(file.Fd())), file.Close())
}
