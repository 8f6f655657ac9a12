// Package pki issues a cluster's certificates and builds its TLS configurations.
//
// Invariants:
//   - Every connection uses TLS 1.3, and both sides present a certificate.
//   - A certificate's subject states its cluster, role and name.
//   - Only certificates with RoleNode can authenticate a server.
package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"strings"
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
	// RolePaired is RoleOperator for the administrator of a paired cluster, without any means to destroy history.
	RolePaired Role = "paired"
)

// FormatPairedName returns the name in a credential of RolePaired. It differs between clusters of one name, by their authority's PEM certificate.
func FormatPairedName(clusterName, authorityCertificate string) string {
	return fmt.Sprintf("%s@%.16x", clusterName, sha256.Sum256([]byte(strings.Join(strings.Fields(authorityCertificate), ""))))
}

// ParseClientRole parses, in any letter case, a role that users of the API can have.
func ParseClientRole(text string) (Role, error) {
	switch role := Role(strings.ToLower(text)); role {
	case RoleAdministrator, RoleOperator, RoleCSI, RoleReadOnly:
		return role, nil
	default:
		return "", fmt.Errorf("role %q is not administrator, operator, csi or read-only", text)
	}
}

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
	Issuer   string // The authority's name, which has a random part.
	Role     Role
	Name     string
	Serial   string // Lower-case hexadecimal.
	NotAfter time.Time
}

// expiryWarningPeriod is how long before its expiry a credential causes warnings.
const expiryWarningPeriod = 30 * 24 * time.Hour

// ExpiresSoon reports whether the credential should be rotated at now.
func (i Identity) ExpiresSoon(now time.Time) bool { return i.NotAfter.Sub(now) < expiryWarningPeriod }

// CheckExpiry returns an error if the credential has expired at now.
func (i Identity) CheckExpiry(now time.Time) error {
	if now.After(i.NotAfter) {
		return fmt.Errorf("credential %q expired at %s; an administrator renews it with `varve credential rotate`", i.Name, i.NotAfter.Format(time.RFC3339))
	}
	return nil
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
		Issuer:   certificate.Issuer.CommonName,
		Role:     Role(subject.OrganizationalUnit[0]),
		Name:     subject.CommonName,
		Serial:   certificate.SerialNumber.Text(16),
		NotAfter: certificate.NotAfter,
	}, nil
}

// A serial number has 159 random bits, so one of fewer than 30 digits is an abbreviation.
var serialPattern = regexp.MustCompile(`^[0-9a-f]{30,40}$`)

// ParseSerial converts a hexadecimal serial number, in any letter case and with
// or without colons, to the form of Identity.Serial.
func ParseSerial(text string) (string, error) {
	serial := strings.TrimLeft(strings.ReplaceAll(strings.ToLower(text), ":", ""), "0")
	if !serialPattern.MatchString(serial) {
		return "", fmt.Errorf("serial %.100q is not a complete hexadecimal serial number, as `varve credential show` prints it", text)
	}
	return serial, nil
}
