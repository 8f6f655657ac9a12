package simulation

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/node"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/audit"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/test/simulation/simnet"
)

const (
	// packBytes is small, so that packs are sealed and compacted within a run.
	packBytes      = 1 << 20
	connectTimeout = 2500 * time.Millisecond
)

// newEnvironment returns the environment of m.process.
func (m *machine) newEnvironment() *node.Environment {
	disk, stack, locks := m.disk, m.process.stack, []membership.LockID{m.kernelBoot}
	disk.SetInterceptor(m.process.newInterceptor(m))
	catalogClient := m.cluster.catalog.newClient(stack)
	environment := &node.Environment{
		FS: disk, Clock: &m.clock, Listen: stack.Listen, Dial: stack.Dial,
		ListenForNodes: node.ListenForNodesOverTLS, DialNode: transport.Dialer(stack.Dial).DialTLS,
		LockDirectory:  func(path string) (io.Closer, error) { return io.NopCloser(nil), fileio.CreateDirectory(disk, path) },
		ListLockIDs:    func(string, string) []membership.LockID { return locks },
		OpenVoters:     func(config voter.Config) (node.Voters, error) { return newVoterService(catalogClient, config), nil },
		ConnectCatalog: func(catalog.ClientConfig) node.CatalogClient { return catalogClient },
		OpenSocketDirectory: func(string, string) (node.SocketDirectory, error) {
			return socketDirectory{stack: stack, host: m.host}, nil
		},
		NewDeviceSet: func(device.Config) node.DeviceSet { return emptyDeviceSet{} },
		NewAuditLog:  func(_ string, logger *slog.Logger) *audit.Log { return audit.NewLog("", logger) },

		IsProcessShared: true, MaxClusterVersion: m.maxVersion, PackBytes: packBytes, LogFileBytes: logstore.MinFileSize, CacheBytes: m.cluster.cacheBytes,
		TailLimits: m.cluster.tailLimits, WrapVolumePool: m.cluster.wrapPool,
	}
	if !m.cluster.usesTLSForData {
		m.omitDataTLS(environment)
	}
	return environment
}

// omitDataTLS names the service after the cluster, so that nodes of the other one are refused, as with TLS.
func (m *machine) omitDataTLS(environment *node.Environment) {
	stack, suffix := m.process.stack, simnet.ServiceSeparator+m.cluster.name
	listener, err := stack.Listen(m.address + suffix)
	m.cluster.requireNoError(err, "listen for nodes")
	environment.ListenForNodes = func(*transport.Mux) net.Listener { return listener }
	environment.DialNode = func(ctx context.Context, address string, _ *tls.Config) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		return stack.Dial(ctx, address+suffix)
	}
}

type socketDirectory struct {
	stack *simnet.Stack
	host  simnet.Host
}

func (d socketDirectory) GetPath(attachment id.Attachment) string {
	return fmt.Sprintf("/%s/%s.sock", d.host, attachment)
}

func (d socketDirectory) Listen(attachment id.Attachment) (net.Listener, error) {
	return d.stack.Listen(d.GetPath(attachment))
}

func (socketDirectory) HasSocket(id.Attachment) bool { return true }
func (socketDirectory) Remove() error                { return nil }

// emptyDeviceSet is that of a machine without block devices.
type emptyDeviceSet struct{}

func (emptyDeviceSet) Attach(context.Context, device.Key, blockio.Backend, block.SectorSize) (string, error) {
	return "", errors.ErrUnsupported
}
func (emptyDeviceSet) Suspend(device.Key)                                   {}
func (emptyDeviceSet) FindUser(context.Context, device.Key) (string, error) { return "", nil }
func (emptyDeviceSet) Prune(func(device.Key) (bool, error)) error           { return nil }
func (emptyDeviceSet) Close()                                               {}

// processLogHandler discards what the goroutines of a crashed process log.
type processLogHandler struct {
	slog.Handler
	process *process
}

func (h processLogHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return !h.process.isDetached.Load() && h.Handler.Enabled(ctx, level)
}

func (h processLogHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return processLogHandler{h.Handler.WithAttrs(attributes), h.process}
}
