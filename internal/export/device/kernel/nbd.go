package kernel

import (
	"context"
	"errors"
	"fmt"
	"os/exec"

	"github.com/mdlayher/genetlink"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// Values from include/uapi/linux/nbd-netlink.h and nbd.h.
const (
	nbdFamilyName = "nbd"

	nbdCommandConnect     = 1
	nbdCommandDisconnect  = 2
	nbdCommandReconfigure = 3

	nbdAttributeIndex                 = 1
	nbdAttributeSizeBytes             = 2
	nbdAttributeBlockSizeBytes        = 3
	nbdAttributeTimeout               = 4
	nbdAttributeServerFlags           = 5
	nbdAttributeClientFlags           = 6
	nbdAttributeSockets               = 7
	nbdAttributeDeadConnectionTimeout = 8
	nbdAttributeBackendIdentifier     = 10
	nbdSocketItem                     = 1
	nbdSocketDescriptor               = 1

	nbdFlagHasFlags        = 1 << 0
	nbdFlagReadOnly        = 1 << 1
	nbdFlagSendTrim        = 1 << 5
	nbdFlagSendWriteZeroes = 1 << 6

	nbdClientFlagDestroyOnDisconnect = 1 << 0
)

const (
	// deadConnectionTimeoutSeconds is how long requests wait for a new socket: in effect without limit.
	deadConnectionTimeoutSeconds = 10 * 365 * 24 * 60 * 60
	// resendIntervalMilliseconds is the block layer's request timer, 30 s by default. Because the
	// driver's own timeout is 0, its expiry fails nothing: it only resends the requests of a replaced socket.
	resendIntervalMilliseconds = "2000"
	// resizeTimeoutSeconds is both the request timeout and the dead connection timeout during the resize of an unpartitioned device.
	resizeTimeoutSeconds = 20
)

// SelectDriver returns DriverNBD if the kernel has it or can load it, and otherwise DriverLoop.
func SelectDriver(ctx context.Context) Driver {
	hasNBD := func() bool { return useNBDFamily(func(*genetlink.Conn, genetlink.Family) error { return nil }) == nil }
	if hasNBD() || exec.CommandContext(ctx, "modprobe", "nbd").Run() == nil && hasNBD() {
		return DriverNBD
	}
	return DriverLoop
}

func useNBDFamily(use func(*genetlink.Conn, genetlink.Family) error) error {
	connection, err := genetlink.Dial(nil)
	if err != nil {
		return err
	}
	family, err := connection.GetFamily(nbdFamilyName)
	if err == nil {
		err = use(connection, family)
	}
	return errors.Join(err, connection.Close())
}

func newNBDAttributes(device Device) *netlink.AttributeEncoder {
	attributes := netlink.NewAttributeEncoder()
	attributes.Uint32(nbdAttributeIndex, device.Index)
	attributes.String(nbdAttributeBackendIdentifier, device.Label)
	return attributes
}

// addTimeouts also makes the driver replace the resend interval.
func addTimeouts(attributes *netlink.AttributeEncoder, requestTimeoutSeconds, reconnectTimeoutSeconds uint64) {
	attributes.Uint64(nbdAttributeTimeout, requestTimeoutSeconds)
	attributes.Uint64(nbdAttributeDeadConnectionTimeout, reconnectTimeoutSeconds)
}

func controlNBD(request controlRequest) error {
	attributes := newNBDAttributes(request.Device)
	switch request.Operation {
	case operationCreate:
		return createNBDDevice(request)
	case operationReconnect:
		// A resize may have been interrupted. Nothing under queue/ may be read to find out: the writer of an attribute holds the lock
		// of all of them while it waits for the requests in flight. Of the two timeouts of a resize, only this one fails a request.
		attributes.Uint64(nbdAttributeDeadConnectionTimeout, deadConnectionTimeoutSeconds)
		return passSocket(nbdCommandReconfigure, attributes)
	case operationCompleteSetup:
		return request.completeNBDSetup()
	case operationResize:
		// The driver accepts no socket while a resize waits for the requests in flight, so only a timeout can end those
		// of a dead server. It applies the timeouts of a message after the size, so the second message restores them.
		bounded := newNBDAttributes(request.Device)
		addTimeouts(bounded, resizeTimeoutSeconds, resizeTimeoutSeconds)
		if err := sendNBDCommand(nbdCommandReconfigure, bounded); err != nil {
			return err
		}
		addTimeouts(attributes, 0, deadConnectionTimeoutSeconds)
		attributes.Uint64(nbdAttributeSizeBytes, request.SizeBytes)
		return sendNBDCommand(nbdCommandReconfigure, attributes)
	case operationSetResendInterval:
		return request.writeResendInterval()
	case operationRemove:
		return sendNBDCommand(nbdCommandDisconnect, attributes)
	default:
		return fmt.Errorf("an NBD device has no operation %q", request.Operation)
	}
}

// queryDisconnected sends a reconfiguration that changes nothing. The driver
// answers EINVAL only if no configured device has this index and label.
func (d Device) queryDisconnected() (bool, error) {
	err := sendNBDCommand(nbdCommandReconfigure, newNBDAttributes(d))
	if errors.Is(err, unix.EINVAL) {
		return true, nil
	}
	return false, err
}

func createNBDDevice(request controlRequest) error {
	attributes, diskSizeBytes := newNBDAttributes(request.Device), request.SizeBytes
	if request.IsPartitioned {
		diskSizeBytes = DiskSizeBytes
	}
	// Every acknowledged write is durable, so the kernel is not asked for flush or FUA.
	flags := uint64(nbdFlagHasFlags | nbdFlagSendTrim | nbdFlagSendWriteZeroes)
	if request.ReadOnly {
		flags = nbdFlagHasFlags | nbdFlagReadOnly
	}
	attributes.Uint64(nbdAttributeServerFlags, flags)
	attributes.Uint64(nbdAttributeClientFlags, nbdClientFlagDestroyOnDisconnect)
	attributes.Uint64(nbdAttributeSizeBytes, diskSizeBytes)
	attributes.Uint64(nbdAttributeBlockSizeBytes, uint64(request.SectorSize))
	addTimeouts(attributes, 0, deadConnectionTimeoutSeconds)
	if err := passSocket(nbdCommandConnect, attributes); err != nil {
		return err
	}
	if err := request.tuneNBDQueue(); err != nil || !request.IsPartitioned {
		return err
	}
	return request.resizePartition()
}

// tuneNBDQueue writes the resend interval last, so that it marks a complete setup.
func (d Device) tuneNBDQueue() error {
	return errors.Join(d.disableQueueScheduling(), d.writeResendInterval())
}

func (d Device) completeNBDSetup() error {
	if d.readAttribute("queue/io_timeout") == resendIntervalMilliseconds {
		return nil
	}
	attributes := newNBDAttributes(d)
	addTimeouts(attributes, 0, deadConnectionTimeoutSeconds)
	if err := sendNBDCommand(nbdCommandReconfigure, attributes); err != nil {
		return err
	}
	return d.tuneNBDQueue()
}

func passSocket(command uint8, attributes *netlink.AttributeEncoder) error {
	attributes.Nested(nbdAttributeSockets, func(sockets *netlink.AttributeEncoder) error {
		sockets.Nested(nbdSocketItem, func(item *netlink.AttributeEncoder) error {
			item.Uint32(nbdSocketDescriptor, inheritedDescriptor)
			return nil
		})
		return nil
	})
	return sendNBDCommand(command, attributes)
}

func (d Device) writeResendInterval() error {
	// On some kernels even a write of the current value waits for the requests in flight.
	if d.readAttribute("queue/io_timeout") == resendIntervalMilliseconds {
		return nil
	}
	return d.tuneQueue("io_timeout", resendIntervalMilliseconds)
}

func sendNBDCommand(command uint8, attributes *netlink.AttributeEncoder) error {
	data, err := attributes.Encode()
	if err != nil {
		return err
	}
	return useNBDFamily(func(connection *genetlink.Conn, family genetlink.Family) error {
		message := genetlink.Message{Header: genetlink.Header{Command: command, Version: family.Version}, Data: data}
		_, err := connection.Execute(message, family.ID, netlink.Request|netlink.Acknowledge)
		return err
	})
}
