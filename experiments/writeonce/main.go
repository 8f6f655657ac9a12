// Command writeonce is a prototype of a design in which the logged copies of a block stay as the pool's copies, and the
// owners of its hash keep only a directory entry. journal/write-once.md has its figures and lists what it omits.
//
//	writeonce init DIRECTORY RETENTION         writes the configuration of five nodes on loopback ports
//	writeonce run DIRECTORY INDEX SPARE_MIB    runs one of them
//	benchmarks/compare.sh varve once=experiments/writeonce/driver.sh
//
// A node's HTTP port has /metrics, POST /volumes/SIZE, which returns an NBD URI, and GET /blocks/HASH.
//
// Invariants:
//   - A write is acknowledged only after three nodes have checked its hashes and synced it, and all earlier writes of its volume.
//   - A block leaves its volume's tail only after three nodes have synced its directory entry.
//   - A read returns content that matches its hash, or an error.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const clusterSize = 5

// clusterConfig is shared by all nodes.
type clusterConfig struct {
	Credential    pki.Credential     `json:"credential"`
	Retention     time.Duration      `json:"retention"`
	DataAddresses map[id.Node]string `json:"data_addresses"`
	HTTPAddresses map[id.Node]string `json:"http_addresses"`
}

func main() {
	err := errors.New("usage: writeonce init DIRECTORY RETENTION | run DIRECTORY INDEX SPARE_MIB")
	switch {
	case len(os.Args) == 4 && os.Args[1] == "init":
		err = writeClusterConfig(os.Args[2], os.Args[3])
	case len(os.Args) == 5 && os.Args[1] == "run":
		index, indexErr := strconv.ParseUint(os.Args[3], 10, 8)
		spareMiB, spareErr := strconv.ParseUint(os.Args[4], 10, 32)
		if indexErr == nil && spareErr == nil && index < clusterSize {
			err = runNode(os.Args[2], nodeIndex(index), int64(spareMiB<<20))
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}

func writeClusterConfig(directory, retentionText string) error {
	retention, parseErr := time.ParseDuration(retentionText)
	authority, err := pki.NewAuthority("writeonce")
	if err := errors.Join(parseErr, err); err != nil {
		return err
	}
	config := clusterConfig{Retention: retention, DataAddresses: map[id.Node]string{}, HTTPAddresses: map[id.Node]string{}}
	config.Credential, err = authority.Issue(pki.RoleNode, "node", 24*time.Hour)
	if err != nil {
		return err
	}
	for index := range nodeIndex(clusterSize) {
		for _, addresses := range []map[id.Node]string{config.DataAddresses, config.HTTPAddresses} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			defer func() { _ = listener.Close() }()
			addresses[index.getName()] = listener.Addr().String()
		}
	}
	content, err := json.Marshal(config)
	return errors.Join(err, os.WriteFile(filepath.Join(directory, "cluster.json"), content, 0o600))
}

// runNode returns only after a failure.
func runNode(directory string, self nodeIndex, spareBytes int64) error {
	scheduling.ConfigureProcess(0)
	var config clusterConfig
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	if err := errors.Join(err, json.Unmarshal(content, &config)); err != nil {
		return err
	}
	clientTLS, clientErr := config.Credential.NewClientConfig(pki.ServiceData)
	serverTLS, serverErr := config.Credential.NewServerConfig()
	dataListener, dataErr := net.Listen("tcp", config.DataAddresses[self.getName()])
	httpListener, httpErr := net.Listen("tcp", config.HTTPAddresses[self.getName()])
	if err := errors.Join(clientErr, serverErr, dataErr, httpErr); err != nil {
		return err
	}
	endpoint := transport.NewEndpoint(transport.Config{Self: self.getName(), Dial: func(ctx context.Context, peer id.Node) (net.Conn, error) {
		return transport.DialTLS(ctx, config.DataAddresses[peer], clientTLS)
	}})
	n, err := openNode(nodeConfig{
		self: self, nodeCount: clusterSize, endpoint: endpoint, fs: vfs.Default, path: filepath.Join(directory, fmt.Sprint(self)),
		spareBytes: spareBytes, segmentSize: 16 << 20, memberTimeout: 5 * time.Second, retention: config.Retention,
	})
	if err != nil {
		return err
	}
	failures := make(chan error, 3)
	listener := transport.NewMux(dataListener, serverTLS, nil).Listen(pki.ServiceData, pki.RoleNode)
	go func() { failures <- endpoint.Serve(listener) }()
	// A node that is still writing its spare files must not count as failed.
	for peer := range config.DataAddresses {
		_ = retry.UntilSuccess(context.Background(), func() error { // It fails only when its context ends.
			_, err := n.callNode(context.Background(), peer, locateMethod, make([]byte, block.HashSize))
			return err
		})
	}
	go func() { failures <- n.runBackgroundWork(context.Background()) }()
	go func() { failures <- http.Serve(httpListener, newHTTPHandler(n)) }()
	return <-failures
}
