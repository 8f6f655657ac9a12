package voter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// accessUnreadablePage makes a page of record unreadable on voter 0, and calls access with a connection
// to that voter. It returns an error if the voter's process ends, and nil if only its member stops.
func accessUnreadablePage(t *testing.T, access func(ctx context.Context, connection *grpc.ClientConn, record *mvccpb.KeyValue)) error {
	c, disk := startClusterOnSmallDisk(t)
	c.waitUntilFollowing(0, 1, 2)
	pageBytes, records := os.Getpagesize(), catalog.NewCollection[[]byte](c.catalog, "padding")
	for index := range 16 { // Other records surround the middle one, so that no later commit rewrites its page.
		_, err := c.catalog.Transact(c.ctx, records.PutRecord(fmt.Sprint(index), bytes.Repeat([]byte{byte(index)}, 4*pageBytes)))
		require.NoError(t, err)
	}
	content := bytes.Repeat([]byte{8}, 4*pageBytes)
	tlsConfig, err := c.settings[0].Credential.NewClientConfig(pki.ServiceCatalogClient)
	require.NoError(t, err)
	connection, err := grpc.NewClient("passthrough:///"+c.settings[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return transport.DialTLS(ctx, address, tlsConfig)
		}))
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	listing, err := etcdserverpb.NewKVClient(connection).Range(c.ctx, &etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	require.NoError(t, err)
	record := listing.Kvs[slices.IndexFunc(listing.Kvs, func(pair *mvccpb.KeyValue) bool { return bytes.Contains(pair.Value, content) })]
	// The request commits the database.
	require.NoError(t, (&supervisor{Service: c.service}).downloadDatabase(c.ctx, c.settings[0].Address, appliedDatabasePath, t.TempDir()+"/copy"))
	c.createVolume("before") // Until the next change, etcd reads the records from its buffer.

	// A read of a mapped hole gives SIGBUS on a full tmpfs.
	file, err := os.OpenFile(datadir.ToBackendFileName(c.getReplicaPath(0)), os.O_RDWR, 0)
	require.NoError(t, err)
	database, err := io.ReadAll(io.LimitReader(file, 4<<20))
	require.NoError(t, err)
	offset := bytes.Index(database, content)
	require.Positive(t, offset)
	fillDisk(t, disk)
	err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64((offset/pageBytes+1)*pageBytes), int64(pageBytes))
	require.NoError(t, errors.Join(err, file.Close()))
	c.waitUntil("the disk is full again", func() bool {
		var usage unix.Statfs_t
		return unix.Statfs(disk, &usage) == nil && usage.Bfree == 0
	})

	go access(c.ctx, connection, record)
	var exit unix.Siginfo
	c.waitUntil("the member or its process stops", func() bool {
		_ = unix.Waitid(unix.P_PID, c.processes[0].Process.Pid, &exit, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
		r := c.fetchNodeReport(0)
		return exit.Signo != 0 || !r.isRunning() && r.StartFailure != ""
	})
	if exit.Signo != 0 {
		return fmt.Errorf("the node has exited with code %d", c.waitForExit(0))
	}
	c.createVolume("after")
	return nil
}

func TestUnreadableDatabasePageStopsOnlyTheMember(t *testing.T) {
	t.Parallel()
	for name, access := range map[string]func(context.Context, *grpc.ClientConn, *mvccpb.KeyValue){
		"read": func(ctx context.Context, connection *grpc.ClientConn, record *mvccpb.KeyValue) {
			_, _ = etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: record.Key})
		},
		"listing": func(ctx context.Context, connection *grpc.ClientConn, record *mvccpb.KeyValue) {
			_, _ = etcdserverpb.NewKVClient(connection).RangeStream(ctx, &etcdserverpb.RangeRequest{Key: record.Key})
		},
		"commit": func(ctx context.Context, connection *grpc.ClientConn, record *mvccpb.KeyValue) {
			deletion := &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: record.Key}}
			_, _ = etcdserverpb.NewKVClient(connection).Txn(ctx, &etcdserverpb.TxnRequest{
				Compare: []*etcdserverpb.Compare{{Key: record.Key, Target: etcdserverpb.Compare_VALUE}}, Success: []*etcdserverpb.RequestOp{{Request: deletion}},
			})
		},
		"watch": func(ctx context.Context, connection *grpc.ClientConn, record *mvccpb.KeyValue) {
			if stream, err := etcdserverpb.NewWatchClient(connection).Watch(ctx); err == nil {
				creation := &etcdserverpb.WatchCreateRequest{Key: record.Key, StartRevision: record.ModRevision}
				_ = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: creation}})
			}
		},
		"compaction": func(ctx context.Context, connection *grpc.ClientConn, record *mvccpb.KeyValue) {
			_, _ = etcdserverpb.NewKVClient(connection).Compact(ctx, &etcdserverpb.CompactionRequest{Revision: record.ModRevision})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, accessUnreadablePage(t, access))
		})
	}
}
