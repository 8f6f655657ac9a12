package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device"
	"github.com/varve-storage/varve/internal/export/device/kernel"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// RemoveDevices removes the block devices of a node that is not running. Their waiting requests fail.
func RemoveDevices(joinPath string, name id.Node) error {
	join, err := config.LoadJoin(joinPath)
	if err != nil {
		return err
	}
	identity, err := join.Credential.GetIdentity()
	if err != nil {
		return err
	}
	return device.RemoveAll(device.Config{Owner: getDeviceOwner(identity.Issuer, name)})
}

// RemoveDevicesOfDirectory is RemoveDevices for the node that owns dataDirectory. It fails if that node is running.
func RemoveDevicesOfDirectory(dataDirectory, holderSocket string, logger *slog.Logger) error {
	stored, err := loadIdentities(vfs.Default, dataDirectory, logger)
	if err != nil {
		return err
	}
	if len(stored) == 0 {
		return fmt.Errorf("%s is not the data directory of a node; pass the --data-dir of `varve node run`", dataDirectory)
	}
	lock, err := lockDirectory(dataDirectory)
	if err != nil {
		return fmt.Errorf("data directory %s: %w", dataDirectory, err)
	}
	err = device.RemoveAll(device.Config{Owner: getDeviceOwner(stored[0].Issuer, stored[0].Node), HolderSocket: holderSocket, Logger: logger})
	return errors.Join(err, lock.Close())
}

// getDeviceOwner does not depend on the data directory, so devices survive its replacement.
func getDeviceOwner(issuer string, name id.Node) string {
	return issuer + "/" + string(name)
}

func newSystemDeviceSet(config device.Config) DeviceSet {
	if err := kernel.DeclareIOFlusher(); err != nil {
		config.Logger.Debug("memory reclaim in this process may wait for its own block devices", "error", err)
	}
	return device.NewSet(config)
}

func (p *process) newDeviceSet() DeviceSet {
	return p.environment.NewDeviceSet(device.Config{
		Owner: getDeviceOwner(p.credential.Load().identity.Issuer, p.self.Name), HolderSocket: p.options.DeviceHolderSocket,
		IsBackendStopped: volume.IsBackendStopped, GetMetrics: func(key device.Key) *blockio.Metrics { return p.exporter.getMetrics(key.Attachment) },
		Memory: p.memory, Logger: p.logger,
	})
}

func getDeviceKey(export volume.Export) device.Key {
	return device.Key{Volume: export.Volume, Attachment: export.Attachment}
}

// FindDeviceUser implements volume.Exporter.
func (e *exporter) FindDeviceUser(ctx context.Context, export volume.Export) (string, error) {
	return e.devices.FindUser(ctx, getDeviceKey(export))
}

// PruneDevices implements volume.Exporter.
func (e *exporter) PruneDevices(hasEnded func(id.Volume, id.Attachment) (bool, error)) error {
	return e.devices.Prune(func(key device.Key) (bool, error) { return hasEnded(key.Volume, key.Attachment) })
}
