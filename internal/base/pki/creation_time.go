package pki

import (
	"crypto/x509"
	"encoding/pem"
	"time"
)

// GetAuthorityCreationTime returns when NewAuthority made the credential's authority, or the zero time if that cannot be parsed.
// Renewing the credential does not change it.
func (c Credential) GetAuthorityCreationTime() time.Time {
	block, _ := pem.Decode([]byte(c.Authority))
	if block == nil {
		return time.Time{}
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return time.Time{}
	}
	return authority.NotAfter.Add(-authorityValidity)
}
