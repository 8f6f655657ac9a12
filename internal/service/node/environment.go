package node

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/audit"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// Environment is everything outside the process that a node uses, except its join file.
// A simulation replaces it, to run many nodes in one process and in virtual time.
type Environment struct {
	FS vfs.FS
	// LockDirectory creates a directory of FS if necessary, and locks it until the result is closed.
	LockDirectory func(path string) (io.Closer, error)
	Clock         clock.Local
	Listen        func(address string) (net.Listener, error)
	Dial          transport.Dialer
	// ListenForNodes and DialNode provide the two ends of the data connections within the cluster. They
	// are separate because the TLS handshakes of those would take a third of a simulation's time.
	ListenForNodes func(*transport.Mux) net.Listener
	DialNode       func(ctx context.Context, address string, config *tls.Config) (net.Conn, error)
	// ListLockIDs identifies the directory lock and the port, as membership.AgentConfig.Locks requires.
	ListLockIDs func(dataDirectory, listenAddress string) []membership.LockID
	// FindMountPoint, if set, returns the mount point that contains a directory of FS.
	FindMountPoint func(path string) string
	// OpenVoters and ConnectCatalog provide the two ends of the catalog.
	OpenVoters     func(voter.Config) (Voters, error)
	ConnectCatalog func(catalog.ClientConfig) CatalogClient
	// OpenSocketDirectory and NewDeviceSet provide the two ways to export a volume.
	OpenSocketDirectory func(runtimeDirectory, dataDirectory string) (SocketDirectory, error)
	NewDeviceSet        func(device.Config) DeviceSet
	// NewAuditLog is separate from FS, because the library that rotates the files takes no vfs.FS.
	NewAuditLog func(directory string, logger *slog.Logger) *audit.Log

	// IsProcessShared means that other nodes run in this process, so its pauses are not this node's.
	IsProcessShared bool
	// MaxClusterVersion, unless zero, limits the node to the formats of an earlier release.
	MaxClusterVersion version.Cluster
	// PackBytes, LogFileBytes and CacheBytes, unless zero, replace the default sizes of pack files,
	// of log files, and of the block and index caches.
	PackBytes    uint64
	LogFileBytes int64
	CacheBytes   int
	// TailLimits, unless zero, replaces datapath.DefaultLimits.
	TailLimits datapath.Limits
	// WrapVolumePool, if set, returns the pool that volumes use.
	WrapVolumePool func(*pool.Client) destage.Pool
}

// Voters is the part of voter.Service that a node uses.
type Voters interface {
	Run(ctx context.Context, metadata *catalog.Catalog, members membership.View) error
	Ready() <-chan struct{}
	ListAddresses() []string
	GetCatalogID() id.Catalog
	RequestDiscovery()
	GetStatus(ctx context.Context) voter.Status
	AuthorizeCreation(ctx context.Context) error
	DeclareDestroyed(ctx context.Context, name id.Node, nodes *membership.Snapshot) error
	SetCredential(credential pki.Credential) error
}

// CatalogClient is the part of catalog.Client that a node uses.
type CatalogClient interface {
	catalog.Store
	ExtendTimeout(timeout time.Duration) time.Duration
	Close()
}

// SocketDirectory holds the NBD sockets of one node.
type SocketDirectory interface {
	// GetPath returns the same path after a restart.
	GetPath(attachment id.Attachment) string
	Listen(attachment id.Attachment) (net.Listener, error)
	// HasSocket reports whether the socket that Listen has created still exists.
	HasSocket(attachment id.Attachment) bool
	Remove() error
}

// DeviceSet is the part of device.Set that a node uses.
type DeviceSet interface {
	Attach(ctx context.Context, key device.Key, backend blockio.Backend, sectorSize block.SectorSize) (path string, err error)
	Suspend(key device.Key)
	FindUser(ctx context.Context, key device.Key) (string, error)
	Prune(hasEnded func(device.Key) (bool, error)) error
	Close()
}

// ListenForNodesOverTLS is the default of Environment.ListenForNodes.
func ListenForNodesOverTLS(mux *transport.Mux) net.Listener {
	return mux.Listen(pki.ServiceData, pki.RoleNode)
}

func newSystemEnvironment() *Environment {
	return &Environment{
		FS: vfs.Default, LockDirectory: lockDirectory, ListLockIDs: listLockIDs, FindMountPoint: findMountPoint, Clock: clock.System{},
		Listen: func(address string) (net.Listener, error) { return net.Listen("tcp", address) }, Dial: transport.DialTCP,
		ListenForNodes: ListenForNodesOverTLS, DialNode: transport.DialTLS,
		OpenVoters:          func(config voter.Config) (Voters, error) { return voter.Open(config) },
		ConnectCatalog:      func(config catalog.ClientConfig) CatalogClient { return catalog.Connect(config) },
		OpenSocketDirectory: createSocketDirectory, NewDeviceSet: newSystemDeviceSet, NewAuditLog: audit.NewLog,
	}
}
