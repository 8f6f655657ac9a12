package config

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// MinEndpointCount is the number of a file's addresses that must remain in the cluster to survive the loss of two machines.
const MinEndpointCount = 3

// GetCacheName returns the name of the endpoint cache of c, which differs by user and authority.
func (c Cluster) GetCacheName() string {
	return fmt.Sprintf(".varve-endpoints-%d-%.8x", os.Getuid(), sha256.Sum256([]byte(c.Credential.Authority)))
}

// GetCachePath returns the file in which a client keeps the endpoints of c: beside configPath, or in
// the user's cache directory if that directory is read-only. It is empty if neither exists.
func (c Cluster) GetCachePath(configPath string) string {
	name := c.GetCacheName()
	info, err := os.Stat(configPath)
	if directory := filepath.Dir(configPath); err == nil && info.Mode().IsRegular() && unix.Access(directory, unix.W_OK) == nil {
		return filepath.Join(directory, name)
	}
	directory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(directory, "varve", name)
}

// RefreshFiles replaces this cluster's addresses in the client configurations and join files at paths
// with the first VoterCount of addresses. It follows symbolic links, and writes nothing if a file is invalid.
func (c Cluster) RefreshFiles(paths, addresses []string) (err error) {
	saves := make([]func() error, len(paths))
	for index, path := range paths {
		if saves[index], err = c.prepareRefresh(path, addresses); err != nil {
			return err
		}
	}
	for _, save := range saves {
		err = errors.Join(err, save())
	}
	return err
}

func (c Cluster) prepareRefresh(path string, addresses []string) (save func() error, err error) {
	if len(addresses) < VoterCount {
		return nil, fmt.Errorf("cluster %q reports %d addresses, expected at least %d; add a node", c.Name, len(addresses), VoterCount)
	}
	if addresses, err = normalizeAddresses("endpoints", addresses[:VoterCount]); err != nil {
		return nil, err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	join, joinErr := LoadJoin(path)
	client, clientErr := LoadClient(path)
	index := slices.IndexFunc(client.Clusters, func(other Cluster) bool { return other.Name == c.Name && c.hasIssued(other.Credential) })
	switch {
	case joinErr != nil && clientErr != nil:
		return nil, errors.Join(clientErr, joinErr)
	case joinErr == nil && c.hasIssued(join.Credential):
		join.Voters = addresses
		return func() error { return join.Save(path) }, nil
	case index >= 0:
		client.Clusters[index].Endpoints = addresses
		return func() error { return client.Save(path) }, nil
	}
	return nil, fmt.Errorf("%s has no credential of cluster %q; select its cluster with --config and --cluster", path, c.Name)
}
