package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/device"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// exportDevice presents the NBD export of another system through the same driver and queue settings as a volume.
// For Ceph, run ceph-rbd.sh and `qemu-nbd --persistent --socket SOCKET --format raw --cache none --discard unmap rbd:rbd/bench`.
type exportDevice struct {
	givenDevice
	devices *device.Set
	client  *nbd.Client
}

func openExport(ctx context.Context, uri, _ string, _ int) (storage, error) {
	client, err := nbd.Dial(ctx, uri)
	if err != nil {
		return nil, err
	}
	devices := device.NewSet(device.Config{Owner: rand.Text(), IsBackendStopped: func(error) bool { return false }})
	path, err := devices.Attach(ctx, device.Key{}, exportBackend{client}, block.SectorSize512)
	return exportDevice{givenDevice(path), devices, client}, err
}

func (d exportDevice) close(context.Context) error {
	defer d.devices.Close()
	d.devices.Suspend(device.Key{})
	return errors.Join(d.devices.Prune(func(device.Key) (bool, error) { return true, nil }), d.client.Close())
}

// exportBackend is a blockio.Backend. Its client sets FUA on each change.
type exportBackend struct{ *nbd.Client }

func (exportBackend) ReserveWrite(*scheduling.Client, int) (release func(), err error) {
	return func() {}, nil
}

func (b exportBackend) StartWrite(_ *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	b.Client.StartWrite(offset, bytes.Clone(data), done)
}

func (b exportBackend) StartZero(_ *scheduling.Client, offset block.Offset, length uint64, done func(error)) {
	b.Client.StartZero(offset, length, done)
}

func (exportBackend) Dispatch() {}

func (b exportBackend) StartRead(_ context.Context, offset block.Offset, buffer []byte, done func(error)) {
	b.Client.StartRead(offset, buffer, done)
}

func (exportBackend) ListExtents(context.Context, block.Offset, uint64, func(uint64, bool) bool) error {
	return errors.ErrUnsupported // No kernel driver asks.
}
