package config

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/units"
)

const maxCredentialValidity = 3650 * units.Day

// Rotation is the result of replacing a credential.
type Rotation struct {
	Credential     pki.Credential
	PreviousSerial string
}

// IssueClientFile writes a client configuration with a new credential and
// without the authority's key. If path has a credential of this cluster with the same role and
// name, it renews that one if it has expired, and fails if it expires soon or
// later than requested. Otherwise it returns that one.
//
// A file that has credentials of the same name for other clusters gains this cluster.
func (c Cluster) IssueClientFile(path string, role pki.Role, name string, validity time.Duration) (pki.Credential, error) {
	existing, err := LoadClient(path)
	entry, selectErr := existing.SelectCluster(c.Name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && selectErr != nil && existing.belongsTo(name) {
		credential, err := c.issueCredential(role, name, validity)
		if err != nil {
			return pki.Credential{}, err
		}
		existing.Clusters = append(existing.Clusters, Cluster{Name: c.Name, Endpoints: c.Endpoints, Credential: credential})
		return credential, existing.Save(path)
	}
	if identity, err := entry.Credential.GetIdentity(); err == nil && identity.Role == role && identity.Name == name && c.hasIssued(entry.Credential) {
		return c.reissueCredential(path, entry.Credential, identity, validity)
	}
	return pki.Credential{}, fmt.Errorf("%s exists and holds no %s credential named %q; choose another --out file", path, role, name)
}

func (c Client) belongsTo(name string) bool {
	identity, err := c.Clusters[0].Credential.GetIdentity()
	return err == nil && identity.Name == name
}

func (c Cluster) reissueCredential(path string, existing pki.Credential, identity pki.Identity, validity time.Duration) (pki.Credential, error) {
	remaining := time.Until(identity.NotAfter)
	if remaining < 0 {
		rotation, err := c.RotateClientFile(path, validity)
		return rotation.Credential, err
	}
	if remaining > validity || remaining < validity/2 && identity.ExpiresSoon(time.Now()) {
		return pki.Credential{}, fmt.Errorf("%s has a credential that expires at %s, not after %s; run `varve credential rotate --client %[1]s --validity %[3]s`",
			path, identity.NotAfter.Format(time.RFC3339), units.FormatDuration(validity))
	}
	return existing, nil
}

// RotateClientFile replaces this cluster's credential in the client configuration at path.
func (c Cluster) RotateClientFile(path string, validity time.Duration) (Rotation, error) {
	client, err := LoadClient(path)
	if err != nil {
		return Rotation{}, err
	}
	index := slices.IndexFunc(client.Clusters, func(cluster Cluster) bool { return cluster.Name == c.Name })
	if index < 0 {
		return Rotation{}, fmt.Errorf("%s has no credential for cluster %q; select its cluster with --cluster", path, c.Name)
	}
	rotation, err := c.rotateCredential(&client.Clusters[index].Credential, validity)
	if err != nil {
		return Rotation{}, err
	}
	return rotation, client.Save(path)
}

// RotateJoinFile replaces the node credential in the join file at path.
func (c Cluster) RotateJoinFile(path string, validity time.Duration) (Rotation, error) {
	join, err := LoadJoin(path)
	if err != nil {
		return Rotation{}, err
	}
	rotation, err := c.rotateCredential(&join.Credential, validity)
	if err != nil {
		return Rotation{}, err
	}
	return rotation, join.Save(path)
}

func (c Cluster) rotateCredential(credential *pki.Credential, validity time.Duration) (Rotation, error) {
	identity, err := credential.GetIdentity()
	if err != nil {
		return Rotation{}, err
	}
	if !c.hasIssued(*credential) {
		return Rotation{}, fmt.Errorf("credential %q was not issued by the authority of cluster %q; check --config and --cluster", identity.Name, c.Name)
	}
	*credential, err = c.issueCredential(identity.Role, identity.Name, validity)
	return Rotation{Credential: *credential, PreviousSerial: identity.Serial}, err
}

// IssuePeerCredential returns the credential with which the named cluster reaches c for moves.
func (c Cluster) IssuePeerCredential(peerName string) (pki.Credential, error) {
	return c.issueCredential(pki.RolePeer, peerName, initialCredentialValidity)
}

func (c Cluster) issueCredential(role pki.Role, name string, validity time.Duration) (pki.Credential, error) {
	if c.Authority == nil {
		return pki.Credential{}, fmt.Errorf(
			"the configuration of cluster %q has no authority key; use the authority.yaml that `varve cluster init` wrote", c.Name)
	}
	if validity < time.Second || validity > maxCredentialValidity {
		return pki.Credential{}, fmt.Errorf("validity %s is not between 1s and %s",
			units.FormatDuration(validity), units.FormatDuration(maxCredentialValidity))
	}
	return c.Authority.Issue(role, name, validity)
}

func (c Cluster) hasIssued(credential pki.Credential) bool {
	return credential.IsSignedBy(c.Credential.Authority)
}
