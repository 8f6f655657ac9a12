package main

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"path/filepath"
	"syscall"
)

const (
	payloadSize = 256
	// The names of sockets have the form of a host and port, which etcd requires.
	socketName, peerSocketName = "socket:0", "peer:0"
)

// workDirectory holds the server's socket and the mount point. It is the server's current directory.
type workDirectory string

func (d workDirectory) getSocketPath() string { return filepath.Join(string(d), socketName) }
func (d workDirectory) getMountPath() string  { return filepath.Join(string(d), "mount") }
func (d workDirectory) getDataPath() string   { return filepath.Join(d.getMountPath(), "data") }

// store is a table of rows in a running database. It is safe for concurrent use.
type store interface {
	// checkReady fails until the server has completed its recovery.
	checkReady(ctx context.Context) error
	// insertRows adds the rows from first to end, exclusive. The first call starts at 0.
	insertRows(ctx context.Context, first, end int) error
	// commitTransaction changes rows durably.
	commitTransaction(ctx context.Context, selectRow func() int) error
	// scanRows counts the rows, and the transactions that have changed them.
	scanRows(ctx context.Context) (rowCount, commitCount int64, err error)
	Close() error
}

// database describes a server that syncs every commit.
type database struct {
	clientCount int
	// fixedRate is in commits per second, and about 40% of what release 0.1.0 reaches on one machine.
	fixedRate float64
	// isInMemory means that the server reads all data at its start, and none later.
	isInMemory              bool
	stopSignal, crashSignal syscall.Signal
	// listCommands returns the arguments that initialize the empty data directory, if any, and those of the server.
	listCommands func(workDirectory) (initialize, serve []string)
	openStore    func(directory workDirectory, clientCount int) (store, error)
}

var databases = map[string]database{
	"postgres": {
		clientCount: 8, fixedRate: 1000, stopSignal: syscall.SIGINT, crashSignal: syscall.SIGQUIT, openStore: openPostgres,
		listCommands: func(d workDirectory) (initialize, serve []string) {
			return []string{"initdb", "--data-checksums", "--locale=C", "--auth=trust", "--username=postgres", d.getDataPath()},
				[]string{"postgres", "-D", d.getDataPath(), "-k", string(d), "--listen_addresses=", "--shared_buffers=32MB", "--restart_after_crash=off"}
		},
	},
	"mariadb": {
		clientCount: 8, fixedRate: 200, stopSignal: syscall.SIGTERM, crashSignal: syscall.SIGKILL, openStore: openMariaDB,
		listCommands: func(d workDirectory) (initialize, serve []string) {
			return []string{"mariadb-install-db", "--no-defaults", "--datadir=" + d.getDataPath(), "--auth-root-authentication-method=normal", "--skip-name-resolve"},
				[]string{
					"mariadbd", "--no-defaults", "--datadir=" + d.getDataPath(), "--socket=" + d.getSocketPath(), "--skip-networking",
					"--innodb-flush-method=O_DIRECT", "--innodb-buffer-pool-size=32M", "--innodb-flush-log-at-trx-commit=1",
				}
		},
	},
	"etcd": {
		clientCount: 8, fixedRate: 700, isInMemory: true, stopSignal: syscall.SIGTERM, crashSignal: syscall.SIGKILL, openStore: openEtcd,
		listCommands: func(d workDirectory) (initialize, serve []string) {
			const clientURL, peerURL = "unix://" + socketName, "unix://" + peerSocketName
			return nil, []string{
				"etcd", "--data-dir=" + d.getDataPath(), "--listen-client-urls=" + clientURL, "--advertise-client-urls=" + clientURL,
				"--listen-peer-urls=" + peerURL, "--initial-advertise-peer-urls=" + peerURL, "--initial-cluster=default=" + peerURL,
			}
		},
	},
	"redis": {
		clientCount: 32, fixedRate: 2000, isInMemory: true, stopSignal: syscall.SIGTERM, crashSignal: syscall.SIGKILL, openStore: openRedis,
		listCommands: func(d workDirectory) (initialize, serve []string) {
			return nil, []string{
				"redis-server", "--dir", d.getDataPath(), "--unixsocket", d.getSocketPath(), "--port", "0",
				"--appendonly", "yes", "--appendfsync", "always", "--save", "",
			}
		},
	},
}

// generatePayload returns new random text, which compresses to no less than three quarters.
func generatePayload() string {
	raw := make([]byte, 0, base64.StdEncoding.DecodedLen(payloadSize))
	for len(raw) < cap(raw) {
		raw = binary.LittleEndian.AppendUint64(raw, rand.Uint64())
	}
	return base64.StdEncoding.EncodeToString(raw)
}

// selectSkewedRow gives half of the accesses to an eighth of the rows, and a tenth to a thousandth.
func selectSkewedRow(rowCount int) int {
	const scatteringPrime = 2_147_483_647
	return int(math.Pow(rand.Float64(), 3)*float64(rowCount)) * scatteringPrime % rowCount
}
