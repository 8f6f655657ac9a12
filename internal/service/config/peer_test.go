package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/pki"
)

func TestRepeatedPairingReplacesOnlyACopiedCredential(t *testing.T) {
	authority, err := pki.NewAuthority("b")
	require.NoError(t, err)
	newEntry := func(role pki.Role, name string, key *pki.Authority) Cluster {
		credential, err := authority.Issue(role, name, time.Hour)
		require.NoError(t, err)
		return Cluster{Name: "b", Credential: credential, Authority: key}
	}
	rotated := newEntry(pki.RoleAdministrator, "alice", &authority)
	for index, known := range []Cluster{
		newEntry(pki.RoleAdministrator, "alice", nil), newEntry(pki.RoleAdministrator, "alice", &authority), newEntry(pki.RoleAdministrator, "bob", nil), newEntry(pki.RoleOperator, "alice", nil),
	} {
		configuration, expected, isCopy := Client{Clusters: []Cluster{known}}, known, index == 0
		if isCopy {
			expected.Credential = rotated.Credential
		}
		isChanged, err := configuration.AddPeerCluster(rotated)
		require.NoError(t, err)
		require.Equal(t, isCopy, isChanged)
		require.Equal(t, []Cluster{expected}, configuration.Clusters)
	}
}
