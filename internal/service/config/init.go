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
	if join.Credential, err = issueInitialCredential(authority, pki.RoleNode); err != nil {
		return Join{}, Cluster{}, err
	}
	if err := join.normalize(); err != nil {
		return Join{}, Cluster{}, err
	}
	cluster := Cluster{Name: options.Name, Endpoints: slices.Clone(join.Voters), Authority: &authority}
	cluster.Credential, err = issueInitialCredential(authority, pki.RoleAdministrator)
	return join, cluster, err
}

// InitCluster writes the result of NewCluster into directory. It never replaces
// a file: run again with the same options, it writes only what is missing.
func InitCluster(directory string, join Join, cluster Cluster) error {
	joinPath, clientPath := filepath.Join(directory, JoinFileName), filepath.Join(directory, ClientFileName)
	errConflict := fmt.Errorf("%s already holds the configuration of a different cluster; choose another --out directory", directory)

	existingJoin, joinErr := LoadJoin(joinPath)
	existingClient, clientErr := LoadClient(clientPath)
	for _, err := range []error{joinErr, clientErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	switch {
	case clientErr == nil:
		existing := existingClient.Clusters[0]
		if existing.Name != cluster.Name || !slices.Equal(existing.Endpoints, cluster.Endpoints) || existing.Authority == nil {
			return errConflict
		}
		cluster = existing
	case joinErr == nil:
		return errConflict
	default:
		if err := fileio.CreateDirectory(vfs.Default, directory); err != nil {
			return err
		}
		if err := (Client{Clusters: []Cluster{cluster}}).Save(clientPath); err != nil {
			return err
		}
	}
	if joinErr == nil {
		if existingJoin.PartitionCount != join.PartitionCount || !cluster.hasIssued(existingJoin.Credential) {
			return errConflict
		}
		return nil
	}
	// The authority in the directory may be that of an interrupted run.
	credential, err := issueInitialCredential(*cluster.Authority, pki.RoleNode)
	if err != nil {
		return err
	}
	join.Credential = credential
	return join.Save(joinPath)
}

func issueInitialCredential(authority pki.Authority, role pki.Role) (pki.Credential, error) {
	return authority.Issue(role, string(role), initialCredentialValidity)
}
