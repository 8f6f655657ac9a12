package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// JoinFileName is the name of the file that InitCluster writes for nodes.
	JoinFileName = "join.yaml"
	// ClientFileName is the name of the file that InitCluster writes for the administrator.
	ClientFileName = "config.yaml"
	// AuthorityFileName is the name of the client configuration with the authority's key that InitCluster writes.
	AuthorityFileName = "authority.yaml"

	initialCredentialValidity = 5 * 365 * 24 * time.Hour
)

// InitOptions describes a new cluster.
type InitOptions struct {
	Name   string
	Voters []string
	// PartitionCount is DefaultPartitionCount if zero.
	PartitionCount int
}

// NewCluster creates a certificate authority, and returns the nodes' and the
// administrator's configuration. It uses neither the disk nor the network.
func NewCluster(options InitOptions) (Join, Cluster, error) {
	if err := id.ValidateName(options.Name); err != nil {
		return Join{}, Cluster{}, err
	}
	authority, err := pki.NewAuthority(options.Name)
	if err != nil {
		return Join{}, Cluster{}, err
	}
	join := Join{FormatVersion: FormatVersion, Cluster: options.Name, Voters: options.Voters, PartitionCount: options.PartitionCount}
	if join.PartitionCount == 0 {
		join.PartitionCount = DefaultPartitionCount
	}
	cluster := Cluster{Name: options.Name, Authority: &authority}
	if join.Credential, err = cluster.issueInitialCredential(pki.RoleNode); err != nil {
		return Join{}, Cluster{}, err
	}
	if err := join.normalize(); err != nil {
		return Join{}, Cluster{}, err
	}
	cluster.Endpoints = slices.Clone(join.Voters)
	cluster.Credential, err = cluster.issueInitialCredential(pki.RoleAdministrator)
	return join, cluster, err
}

// InitCluster writes the result of NewCluster into directory. It never replaces
// a file: run again with the same options, it writes only what is missing.
func InitCluster(directory string, join Join, cluster Cluster) error {
	joinPath, clientPath, authorityPath := filepath.Join(directory, JoinFileName), filepath.Join(directory, ClientFileName), filepath.Join(directory, AuthorityFileName)
	existingJoin, joinErr := LoadJoin(joinPath)
	existingClient, clientErr := LoadClient(clientPath)
	existingAuthority, authorityErr := LoadClient(authorityPath)
	for _, err := range []error{joinErr, clientErr, authorityErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// The files in the directory may be those of an interrupted run, whose authority then stays.
	existing := slices.Concat(existingAuthority.Clusters, existingClient.Clusters)
	issuer := slices.Concat(existing, []Cluster{cluster})[0]
	if issuer.Name != cluster.Name || !slices.Equal(issuer.Endpoints, cluster.Endpoints) ||
		clientErr == nil && !issuer.hasIssued(existingClient.Clusters[0].Credential) ||
		joinErr == nil && (existingJoin.PartitionCount != join.PartitionCount || !issuer.hasIssued(existingJoin.Credential)) {
		return fmt.Errorf("%s already holds the configuration of a different cluster; choose another --out directory", directory)
	}
	var err error
	if len(existing) == 0 {
		if err := fileio.CreateDirectory(vfs.Default, directory); err != nil {
			return err
		}
		// The file has its own credential, so that it outlives a revocation of the one in daily use.
		if issuer.Credential, err = issuer.issueCredential(pki.RoleAdministrator, "authority", initialCredentialValidity); err == nil {
			err = Client{Clusters: []Cluster{issuer}}.Save(authorityPath)
		}
	} else if clientErr != nil {
		cluster.Credential, err = issuer.issueInitialCredential(pki.RoleAdministrator)
	}
	if cluster.Authority = nil; err == nil && clientErr != nil {
		err = Client{Clusters: []Cluster{cluster}}.Save(clientPath)
	}
	if err != nil || joinErr == nil {
		return err
	}
	if join.Credential, err = issuer.issueInitialCredential(pki.RoleNode); err != nil {
		return err
	}
	return join.Save(joinPath)
}

func (c Cluster) issueInitialCredential(role pki.Role) (pki.Credential, error) {
	return c.issueCredential(role, string(role), initialCredentialValidity)
}
