package config

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/pki"
)

func TestRepeatedPairingReplacesOnlyACredentialOfAPairing(t *testing.T) {
	authority, err := pki.NewAuthority("b")
	require.NoError(t, err)
	newEntry := func(role pki.Role, name string, key *pki.Authority) Cluster {
		credential, err := authority.Issue(role, name, time.Hour)
		require.NoError(t, err)
		return Cluster{Name: "b", Credential: credential, Authority: key}
	}
	issued := newEntry(pki.RolePaired, "a@1", nil)
	for index, known := range []Cluster{
		newEntry(pki.RoleAdministrator, "administrator", nil), newEntry(pki.RolePaired, "a@1", nil),
		newEntry(pki.RoleAdministrator, "administrator", &authority), newEntry(pki.RoleAdministrator, "bob", nil), newEntry(pki.RoleOperator, "alice", nil),
	} {
		configuration, expected, isFromPairing := Client{Clusters: []Cluster{known}}, known, index < 2
		if isFromPairing {
			expected.Credential = issued.Credential
		}
		change, err := configuration.AddPeerCluster(issued)
		require.NoError(t, err)
		require.Equal(t, isFromPairing, change.IsChanged)
		require.Equal(t, index == 0, change.AdministratorSerial != "")
		require.Equal(t, []Cluster{expected}, configuration.Clusters)
	}
}

func TestAuthorityKeyIsLoadedOnlyForItsCluster(t *testing.T) {
	_, _, clientPath := createTestFiles(t)
	_, _, otherPath := createTestFiles(t)
	configuration, err := LoadClient(clientPath)
	require.NoError(t, err)
	cluster := configuration.Clusters[0]
	require.ErrorContains(t, cluster.LoadAuthority(otherPath), "has the authority key")
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(clientPath), AuthorityFileName)))
	require.ErrorContains(t, cluster.LoadAuthority(clientPath), AuthorityFileName)
	require.NoError(t, initTestCluster(filepath.Dir(clientPath), "east"))
	require.NoFileExists(t, filepath.Join(filepath.Dir(clientPath), AuthorityFileName))
}
