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
	// Authority issues credentials. The file AuthorityFileName has it, and so do the files of local clusters and earlier releases.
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

// Save writes the client configuration to path. A comment states each role, for readers and for the Helm chart.
func (c Client) Save(path string) error {
	c.FormatVersion = FormatVersion
	var comments []string
	for _, cluster := range c.Clusters {
		if identity, err := cluster.Credential.GetIdentity(); err == nil {
			comments = append(comments, fmt.Sprintf("Role %q in cluster %q", identity.Role, cluster.Name))
		}
	}
	return WriteFile(path, c, comments...)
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

// PeerChange is the result of AddPeerCluster.
type PeerChange struct {
	IsChanged bool
	// AdministratorSerial identifies a replaced copy of the peer's administrator credential, which earlier releases stored.
	AdministratorSerial string
}

// AddPeerCluster adds the result of IssuePairedEntry. If c has that cluster already, it only replaces a credential that a pairing has stored.
func (c *Client) AddPeerCluster(entry Cluster) (change PeerChange, _ error) {
	index := slices.IndexFunc(c.Clusters, func(known Cluster) bool { return known.Name == entry.Name })
	if index < 0 {
		c.Clusters = append(c.Clusters, entry)
		return PeerChange{IsChanged: true}, nil
	}
	known := &c.Clusters[index]
	if !known.hasIssued(entry.Credential) {
		return change, fmt.Errorf("the configuration already has a different cluster named %q; remove that entry first", entry.Name)
	}
	identity, err := known.Credential.GetIdentity()
	if err != nil || known.Authority != nil {
		return change, err
	}
	if identity.Role == pki.RoleAdministrator && identity.Name == string(pki.RoleAdministrator) {
		change.AdministratorSerial = identity.Serial
	}
	if change.IsChanged = change.AdministratorSerial != "" || identity.Role == pki.RolePaired; change.IsChanged {
		known.Credential = entry.Credential
	}
	return change, nil
}
