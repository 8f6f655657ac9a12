package config

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
)

// Client is the content of config.yaml: how to reach one or more clusters.
type Client struct {
	FormatVersion int       `json:"format_version"`
	Clusters      []Cluster `json:"clusters"`
}

// Cluster holds the endpoints of one cluster and a credential for it.
type Cluster struct {
	Name string `json:"name"`
	// Endpoints are the addresses of any nodes of the cluster.
	Endpoints  []string       `json:"endpoints"`
	Credential pki.Credential `json:"credential"`
	// Authority issues credentials. Only the administrator's file has it.
	Authority *pki.Authority `json:"authority,omitempty"`
}

// LoadClient reads and validates a client configuration.
func LoadClient(path string) (Client, error) {
	var client Client
	err := ReadFile(path, &client)
	if err == nil {
		err = client.normalize()
	}
	if err != nil {
		return Client{}, fmt.Errorf(
			"client configuration %s: %w; use the config.yaml that `varve cluster init` or `varve dev up` wrote", path, err)
	}
	return client, nil
}

// Save writes the client configuration to path.
func (c Client) Save(path string) error {
	c.FormatVersion = FormatVersion
	return WriteFile(path, c)
}

// SelectCluster returns the named cluster, or the first one if name is empty.
func (c Client) SelectCluster(name string) (Cluster, error) {
	var names []string
	for _, cluster := range c.Clusters {
		if name == "" || cluster.Name == name {
			return cluster, nil
		}
		names = append(names, cluster.Name)
	}
	return Cluster{}, fmt.Errorf("the configuration has no cluster %q; its administrator can add it with `varve credential issue`, or choose one of: %s", name, strings.Join(names, ", "))
}

func (c *Client) normalize() error {
	if len(c.Clusters) == 0 {
		return errors.New("clusters is empty")
	}
	for index := range c.Clusters {
		cluster := &c.Clusters[index]
		if err := cluster.normalize(); err != nil {
			return fmt.Errorf("clusters[%d]: %w", index, err)
		}
		if slices.ContainsFunc(c.Clusters[:index], func(other Cluster) bool { return other.Name == cluster.Name }) {
			return fmt.Errorf("clusters contains the name %q twice", cluster.Name)
		}
	}
	return nil
}

func (c *Cluster) normalize() (err error) {
	if err := id.ValidateName(c.Name); err != nil {
		return err
	}
	if c.Endpoints, err = normalizeAddresses("endpoints", c.Endpoints); err != nil {
		return err
	}
	if _, err := c.Credential.NewClientConfig(pki.ServiceAPI); err != nil {
		return fmt.Errorf("credential: %w", err)
	}
	return nil
}

// AddPeerCluster adds cluster without its authority key. If c already has it without that key,
// and with a credential of the same role and name, only that credential is replaced.
func (c *Client) AddPeerCluster(cluster Cluster) (isChanged bool, err error) {
	if known, err := c.SelectCluster(cluster.Name); err == nil {
		if !known.hasIssued(cluster.Credential) {
			return false, fmt.Errorf("the configuration already has a different cluster named %q; remove that entry first", cluster.Name)
		}
		previous, previousErr := known.Credential.GetIdentity()
		current, currentErr := cluster.Credential.GetIdentity()
		isRotated := previous.Role == current.Role && previous.Name == current.Name && previous.Serial != current.Serial
		if err := errors.Join(previousErr, currentErr); err != nil || known.Authority != nil || !isRotated {
			return false, err
		}
		c.Clusters[slices.IndexFunc(c.Clusters, func(entry Cluster) bool { return entry.Name == known.Name })].Credential = cluster.Credential
		return true, nil
	}
	cluster.Authority = nil
	c.Clusters = append(c.Clusters, cluster)
	return true, nil
}
