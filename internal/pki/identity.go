// Package pki issues a cluster's certificates and builds its TLS configurations.
//
// Invariants:
//   - Every connection uses TLS 1.3, and both sides present a certificate.
//   - A certificate's subject states its cluster, role and name.
//   - Only certificates with RoleNode can authenticate a server.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// Role determines which calls the holder of a certificate may make.
type Role string

// The roles that a certificate can carry.
const (
	RoleAdministrator Role = "administrator"
	RoleOperator      Role = "operator"
	RoleCSI           Role = "csi"
	RoleReadOnly      Role = "read-only"
	RoleNode          Role = "node"
	RolePeer          Role = "peer"
)

// Service is the TLS server name of one of the protocols on a node's port.
// Certificates name services instead of hosts, so one join file serves all machines.
type Service string

const serviceDomain = ".varve.internal"

// The services of a node.
const (
	ServiceData          Service = "data" + serviceDomain
	ServiceAPI           Service = "api" + serviceDomain
	ServiceCatalogPeer   Service = "catalog-peer" + serviceDomain
	ServiceCatalogClient Service = "catalog-client" + serviceDomain
	ServiceMove          Service = "move" + serviceDomain
)

// Identity is what a certificate states about its holder.
type Identity struct {
	Cluster  string
	Role     Role
	Name     string
	Serial   string // Lower-case hexadecimal.
	NotAfter time.Time
}

// GetIdentity returns the identity of the verified peer of a connection.
func GetIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the peer presented no verified certificate")
	}
	return parseIdentity(state.VerifiedChains[0][0])
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	if len(subject.Organization) != 1 || len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("certificate subject %q does not state one cluster and one role", subject)
	}
	return Identity{
		Cluster:  subject.Organization[0],
		Role:     Role(subject.OrganizationalUnit[0]),
		Name:     subject.CommonName,
		Serial:   certificate.SerialNumber.Text(16),
		NotAfter: certificate.NotAfter,
	}, nil
}
