package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/varve-storage/varve/internal/base/pki"
)

// LoadAuthority sets c.Authority from the AuthorityFileName beside configPath, unless the configuration of c has that key itself.
func (c *Cluster) LoadAuthority(configPath string) error {
	if c.Authority != nil {
		return nil
	}
	path := filepath.Join(filepath.Dir(configPath), AuthorityFileName)
	file, err := LoadClient(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, cluster := range file.Clusters {
		if cluster.Name == c.Name && cluster.Authority != nil && c.Credential.IsSignedBy(cluster.Authority.Certificate) {
			c.Authority = cluster.Authority
			return nil
		}
	}
	return fmt.Errorf("neither %s nor %s has the authority key of cluster %q; put that cluster's %s there, or pass it as the configuration",
		configPath, path, c.Name, AuthorityFileName)
}

// IssuePairedEntry returns the entry for c in the client configuration of its peer. Its credential cannot destroy history.
func (c Cluster) IssuePairedEntry(peer Cluster) (Cluster, error) {
	credential, err := c.issueCredential(pki.RolePaired, pki.FormatPairedName(peer.Name, peer.Credential.Authority), initialCredentialValidity)
	return Cluster{Name: c.Name, Endpoints: c.Endpoints, Credential: credential}, err
}
