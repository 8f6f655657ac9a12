package voter

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/atomicfile"
)

// partition is the content of the file at nodeSettings.PartitionPath.
type partition struct {
	// Isolated lists processes whose members reach only each other, and whose catalog clients reach no voter.
	Isolated []id.Boot
	// WithoutRaft lists processes that exchange no Raft messages.
	WithoutRaft []id.Boot
	// OnlyRaft lists processes that accept no request of a voter but those of Raft.
	OnlyRaft []id.Boot
}

func (c *testCluster) setPartition(current partition) {
	encoded, err := json.Marshal(current)
	require.NoError(c.t, err)
	require.NoError(c.t, atomicfile.Write(c.settings[0].PartitionPath, encoded))
}

// partitionFilter closes each connection of the process boot that the partition at path blocks, at its next read or write.
type partitionFilter struct {
	boot id.Boot
	path string
}

func (f partitionFilter) wrapConnection(conn net.Conn, err error) (net.Conn, error) {
	if err != nil || f.path == "" {
		return conn, err
	}
	return &partitionedConn{Conn: conn, filter: f}, nil
}

type partitionedListener struct {
	net.Listener
	filter partitionFilter
}

func (l partitionedListener) Accept() (net.Conn, error) {
	conn, err := l.filter.wrapConnection(l.Listener.Accept())
	if accepted, isWrapped := conn.(*partitionedConn); isWrapped {
		accepted.isFromVoter = true
	}
	return conn, err
}

type partitionedConn struct {
	net.Conn
	filter       partitionFilter
	isFromVoter  bool
	received     []byte
	firstRequest atomic.Pointer[http.Request]
}

func (c *partitionedConn) isBlocked() bool {
	var current partition
	content, _ := os.ReadFile(c.filter.path)
	_ = json.Unmarshal(content, &current) // An absent file means no partition.
	request := c.firstRequest.Load()
	if request == nil {
		return !c.isFromVoter && slices.Contains(current.Isolated, c.filter.boot)
	}
	caller, _ := parseIdentity(request.Header)
	source, destination := caller.Process.Boot, c.filter.boot
	return slices.Contains(current.Isolated, source) != slices.Contains(current.Isolated, destination) ||
		!strings.HasPrefix(request.URL.Path, rafthttp.RaftPrefix) && slices.Contains(current.OnlyRaft, destination) ||
		strings.HasPrefix(request.URL.Path, rafthttp.RaftPrefix) && (slices.Contains(current.WithoutRaft, source) || slices.Contains(current.WithoutRaft, destination))
}

func (c *partitionedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.isFromVoter && c.firstRequest.Load() == nil {
		c.received = append(c.received, buffer[:byteCount]...)
		request, _ := http.ReadRequest(bufio.NewReader(bytes.NewReader(c.received))) // It is nil until the header is complete.
		c.firstRequest.Store(request)
	}
	if c.isBlocked() {
		_ = c.Close()
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (c *partitionedConn) Write(content []byte) (int, error) {
	if c.isBlocked() {
		_ = c.Close()
	}
	return c.Conn.Write(content)
}
