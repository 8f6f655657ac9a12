package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// Credential is a certificate, its key and the authority that it trusts, in PEM.
type Credential struct {
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// NewClientConfig returns the TLS configuration for connecting to service on any node.
func (c Credential) NewClientConfig(service Service) (*tls.Config, error) {
	config, err := c.newConfig()
	if err != nil {
		return nil, err
	}
	config.ServerName = string(service)
	return config, nil
}

// NewServerConfig returns a TLS configuration that requires a client certificate
// from the credential's authority.
func (c Credential) NewServerConfig() (*tls.Config, error) {
	config, err := c.newConfig()
	if err != nil {
		return nil, err
	}
	config.ClientCAs = config.RootCAs
	config.ClientAuth = tls.RequireAndVerifyClientCert
	return config, nil
}

// GetIdentity returns what the credential's certificate states.
func (c Credential) GetIdentity() (Identity, error) {
	config, err := c.newConfig()
	if err != nil {
		return Identity{}, err
	}
	return parseIdentity(config.Certificates[0].Leaf)
}

// CheckExpiry returns an error if peers would refuse the credential as expired.
func (c Credential) CheckExpiry() error {
	identity, err := c.GetIdentity()
	if err != nil {
		return err
	}
	return identity.CheckExpiry(time.Now())
}

// IsSignedBy reports whether the authority with the given PEM certificate issued
// the credential, which may have expired since.
func (c Credential) IsSignedBy(authorityCertificate string) bool {
	c.Authority = authorityCertificate
	config, err := c.newConfig()
	if err != nil {
		return false
	}
	_, err = config.Certificates[0].Leaf.Verify(x509.VerifyOptions{
		Roots: config.RootCAs, CurrentTime: notBefore, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	return err == nil
}

func (c Credential) newConfig() (*tls.Config, error) {
	certificate, err := tls.X509KeyPair([]byte(c.Certificate), []byte(c.Key))
	if err != nil {
		return nil, fmt.Errorf("parse credential: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM([]byte(c.Authority)) {
		return nil, errors.New("parse credential: the authority field contains no PEM certificate")
	}
	return &tls.Config{
		Certificates:           []tls.Certificate{certificate},
		RootCAs:                authorities,
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		// Receivers act on whole messages, so small initial records only cost time.
		DynamicRecordSizingDisabled: true,
	}, nil
}
