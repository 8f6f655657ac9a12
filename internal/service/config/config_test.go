package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
)

var testVoters = []string{"n1", "N2:7400", "10.0.0.3:7401", "[::1]:7400", " n5:7400"}

func initTestCluster(directory, name string) error {
	join, cluster, err := NewCluster(InitOptions{Name: name, Voters: testVoters})
	if err != nil {
		return err
	}
	return InitCluster(directory, join, cluster)
}

func createTestFiles(t *testing.T) (cluster Cluster, joinPath, clientPath string) {
	directory := t.TempDir()
	require.NoError(t, initTestCluster(directory, "east"))
	clientPath = filepath.Join(directory, ClientFileName)
	client, err := LoadClient(clientPath)
	require.NoError(t, err)
	require.NoError(t, client.Clusters[0].LoadAuthority(clientPath))
	return client.Clusters[0], filepath.Join(directory, JoinFileName), clientPath
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestInitClusterKeepsAuthorityKeyInItsOwnFile(t *testing.T) {
	cluster, joinPath, clientPath := createTestFiles(t)
	require.Equal(t, []string{"n1:7400", "n2:7400", "10.0.0.3:7401", "[::1]:7400", "n5:7400"}, cluster.Endpoints)
	keyLine := strings.Split(cluster.Authority.Key, "\n")[2]
	authorityPath := filepath.Join(filepath.Dir(clientPath), AuthorityFileName)
	require.Contains(t, readText(t, authorityPath), keyLine)
	require.NotContains(t, readText(t, clientPath), keyLine)
	require.NotContains(t, readText(t, joinPath), keyLine)
	for _, path := range []string{joinPath, clientPath, authorityPath} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
}

func TestInitClusterNeverReplacesAnAuthority(t *testing.T) {
	cluster, joinPath, clientPath := createTestFiles(t)
	directory, original := filepath.Dir(joinPath), readText(t, clientPath)
	require.NoError(t, initTestCluster(directory, "east"))
	require.ErrorContains(t, initTestCluster(directory, "west"), "different cluster")

	require.NoError(t, os.Remove(joinPath))
	require.NoError(t, initTestCluster(directory, "east"))
	join, err := LoadJoin(joinPath)
	require.NoError(t, err)
	require.True(t, cluster.hasIssued(join.Credential))
	require.Equal(t, original, readText(t, clientPath))

	require.NoError(t, os.Remove(clientPath))
	require.NoError(t, initTestCluster(directory, "east"))
	client, err := LoadClient(clientPath)
	require.NoError(t, err)
	require.True(t, cluster.hasIssued(client.Clusters[0].Credential))

	require.NoError(t, os.Remove(clientPath))
	require.NoError(t, os.Remove(filepath.Join(directory, AuthorityFileName)))
	require.ErrorContains(t, initTestCluster(directory, "east"), "different cluster")
}

func TestNewClusterRejectsInvalidOptions(t *testing.T) {
	for message, options := range map[string]InitOptions{
		"invalid name":  {Name: "East", Voters: testVoters},
		"exactly 5":     {Name: "east", Voters: testVoters[:3]},
		"n1:7400 twice": {Name: "east", Voters: []string{"n1", "N1:7400"}},
		"wildcard":      {Name: "east", Voters: []string{"0.0.0.0:7400"}},
		"65535":         {Name: "east", Voters: []string{"n1:70000"}},
		"not HOST:PORT": {Name: "east", Voters: []string{"https://n1:7400"}},
		"power of two":  {Name: "east", Voters: testVoters, PartitionCount: 100},
	} {
		_, _, err := NewCluster(options)
		require.ErrorContains(t, err, message)
	}
}

func TestLoadClientReadsEditedFiles(t *testing.T) {
	cluster, joinPath, clientPath := createTestFiles(t)
	cluster.Authority = nil
	original := readText(t, clientPath)
	loadText := func(text string) (Client, error) {
		require.NoError(t, os.WriteFile(clientPath, []byte(text), 0o600))
		return LoadClient(clientPath)
	}
	client, err := loadText("\ufeff# comment\r\n" + strings.ReplaceAll(original, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, cluster, client.Clusters[0])
	_, err = client.SelectCluster("west")
	require.ErrorContains(t, err, "choose one of: east")

	for message, text := range map[string]string{
		"format_version is 2":      strings.Replace(original, "format_version: 1", "format_version: 2", 1),
		`unknown field "endpoint"`: strings.Replace(original, "endpoints:", "endpoint:", 1),
		"use the config.yaml":      readText(t, joinPath),
		"exceeds the limit":        strings.Repeat("#", maxFileSize+1),
	} {
		_, err := loadText(text)
		require.ErrorContains(t, err, message)
	}
}

func TestIssueAndRotateCredentials(t *testing.T) {
	cluster, joinPath, clientPath := createTestFiles(t)
	path := filepath.Join(t.TempDir(), "alice.yaml")
	issued, err := cluster.IssueClientFile(path, pki.RoleOperator, "alice", time.Hour)
	require.NoError(t, err)
	repeated, err := cluster.IssueClientFile(path, pki.RoleOperator, "alice", time.Hour)
	require.NoError(t, err)
	require.Equal(t, issued, repeated)
	_, err = cluster.IssueClientFile(clientPath, pki.RoleOperator, "alice", time.Hour)
	require.ErrorContains(t, err, "exists")

	for _, otherValidity := range []time.Duration{time.Minute, 24 * time.Hour} {
		_, err = cluster.IssueClientFile(path, pki.RoleOperator, "alice", otherValidity)
		require.ErrorContains(t, err, "credential rotate")
	}

	rotation, err := cluster.RotateClientFile(path, time.Hour)
	require.NoError(t, err)
	client, err := LoadClient(path)
	require.NoError(t, err)
	identity, err := client.Clusters[0].Credential.GetIdentity()
	require.NoError(t, err)
	require.Equal(t, pki.RoleOperator, identity.Role)
	require.NotEqual(t, rotation.PreviousSerial, identity.Serial)

	_, err = client.Clusters[0].RotateClientFile(path, time.Hour)
	require.ErrorContains(t, err, "no authority key")
	sameName, _, _ := createTestFiles(t)
	_, err = sameName.RotateJoinFile(joinPath, time.Hour)
	require.ErrorContains(t, err, "was not issued by")
}

func FuzzNormalizeAddress(f *testing.F) {
	for _, address := range testVoters {
		f.Add(address)
	}
	f.Fuzz(func(t *testing.T, address string) {
		normalized, err := NormalizeAddress(address)
		if err != nil {
			return
		}
		again, err := NormalizeAddress(normalized)
		require.NoError(t, err)
		require.Equal(t, normalized, again)
		require.NoError(t, id.ValidateName(string(DeriveNodeName(normalized))))
	})
}
