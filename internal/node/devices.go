package node

import (
	"context"

	"github.com/varve-storage/varve/internal/config"
	"github.com/varve-storage/varve/internal/device"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/nbd"
	"github.com/varve-storage/varve/internal/pki"
	"github.com/varve-storage/varve/internal/volume"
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
	return device.RemoveAll(device.Config{Owner: getDeviceOwner(identity, name)})
}

// getDeviceOwner does not depend on the data directory, so devices survive its replacement.
func getDeviceOwner(identity pki.Identity, name id.Node) string {
	return identity.Issuer + "/" + string(name)
}

func (p *process) newDeviceSet(metrics *nbd.Metrics) *device.Set {
	return device.NewSet(device.Config{
		Owner: getDeviceOwner(p.credential.Load().identity, p.self.Name), HolderSocket: p.options.DeviceHolderSocket,
		IsBackendStopped: volume.IsBackendStopped, Metrics: metrics, Logger: p.logger,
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
