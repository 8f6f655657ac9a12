// Package formats opens clusters that earlier releases stored. A fixture in testdata never changes after its release.
package formats

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/config"
	"github.com/varve-storage/varve/internal/pki"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const (
	clusterName = "fixture"
	nodeCount   = config.VoterCount
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// storedCluster has one data directory for each node, named after it.
type storedCluster struct {
	harness.Cluster
	runtimeDirectory string
}

func getNodeName(index int) string { return fmt.Sprintf("node-%d", index) }

// getAddress is constant, because the catalog stores the addresses of its voters.
func getAddress(index int) string { return fmt.Sprintf("127.254.86.1:%d", 7860+index) }

// newStoredCluster returns a cluster with new credentials and no data.
func newStoredCluster(t *testing.T) *storedCluster {
	lockAddresses(t)
	runtimeDirectory, err := os.MkdirTemp("/tmp", "varve-test-sockets-") // TMPDIR can be too long for a socket path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(runtimeDirectory)) })
	c := &storedCluster{Cluster: harness.Cluster{Directory: t.TempDir()}, runtimeDirectory: runtimeDirectory}
	c.Environment = []string{"VARVE_CONFIG=" + filepath.Join(c.Directory, config.ClientFileName)}

	options := config.InitOptions{Name: clusterName, PartitionCount: 16}
	for index := range nodeCount {
		options.Voters = append(options.Voters, getAddress(index))
	}
	join, client, err := config.NewCluster(options)
	require.NoError(t, err)
	client.Authority = newAuthority(t)
	join.Credential, err = client.Authority.Issue(pki.RoleNode, "node", 365*24*time.Hour)
	require.NoError(t, err)
	client.Credential, err = client.Authority.Issue(pki.RoleAdministrator, "administrator", 365*24*time.Hour)
	require.NoError(t, err)
	require.NoError(t, config.InitCluster(c.Directory, join, client))
	return c
}

// lockAddresses excludes other runs of these tests on this machine, by binding one further port.
func lockAddresses(t *testing.T) {
	harness.WaitUntil(t, "no other test uses "+getAddress(nodeCount), func() bool {
		listener, err := net.Listen("tcp", getAddress(nodeCount))
		if err == nil {
			t.Cleanup(func() { require.NoError(t, listener.Close()) })
		}
		return err == nil
	})
}

// newAuthority returns a new key under a constant name. Data directories store only
// that name, so a fixture has no private key and nothing that expires.
func newAuthority(t *testing.T) *pki.Authority {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject:  pkix.Name{Organization: []string{clusterName}, CommonName: "Varve fixture authority"},
		NotAfter: time.Now().AddDate(1, 0, 0), KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true,
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	return &pki.Authority{
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})),
		Key:         string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})),
	}
}

func (c *storedCluster) getDataDirectory(index int) string {
	return filepath.Join(c.Directory, getNodeName(index))
}

func (c *storedCluster) getNodeArguments(index int) []string {
	return []string{
		"node", "run", "--join", filepath.Join(c.Directory, config.JoinFileName), "--name", getNodeName(index), "--advertise", getAddress(index),
		"--data-dir", c.getDataDirectory(index), "--runtime-dir", c.runtimeDirectory, "--metrics-address", getMetricsAddress(index), "--log-level", "warn",
	}
}

func getMetricsAddress(index int) string { return getAddress(nodeCount + 1 + index) }

// startNodes waits until the cluster is healthy. The result crashes all nodes, which the end of the test also does.
func (c *storedCluster) startNodes(t *testing.T) (killNodes func()) {
	var commands []*exec.Cmd
	killNodes = sync.OnceFunc(func() {
		for _, command := range commands {
			_ = command.Process.Kill() // The process may have exited.
		}
		for _, command := range commands {
			_ = command.Wait() // It reports the signal.
		}
	})
	t.Cleanup(killNodes)
	for index := range nodeCount {
		command := c.NewCommand(t.Context(), t, c.getNodeArguments(index)...)
		command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	c.WaitUntilHealthy(t)
	return killNodes
}
