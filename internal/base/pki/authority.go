package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"time"
)

const authorityValidity = 30 * 365 * 24 * time.Hour

// notBefore precedes any clock setting, so that a machine whose clock is behind
// still accepts its peers.
var notBefore = time.Unix(0, 0)

// Authority is a cluster's certificate authority, in PEM.
type Authority struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// NewAuthority creates the certificate authority of a new cluster.
func NewAuthority(clusterName string) (Authority, error) {
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{Organization: []string{clusterName}, CommonName: "Varve authority " + rand.Text()},
		NotBefore:             notBefore,
		NotAfter:              time.Now().Add(authorityValidity),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	return Authority{Certificate: certificate, Key: key}, err
}

// Issue creates a credential that expires after validity.
func (a Authority) Issue(role Role, name string, validity time.Duration) (Credential, error) {
	issuer, err := tls.X509KeyPair([]byte(a.Certificate), []byte(a.Key))
	if err != nil {
		return Credential{}, fmt.Errorf("parse authority: %w", err)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{
			Organization:       issuer.Leaf.Subject.Organization,
			OrganizationalUnit: []string{string(role)},
			CommonName:         name,
		},
		NotBefore:   notBefore,
		NotAfter:    time.Now().Add(validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == RoleNode {
		template.DNSNames = []string{"*" + serviceDomain}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	certificate, key, err := createCertificate(template, &issuer)
	return Credential{Authority: a.Certificate, Certificate: certificate, Key: key}, err
}

// createCertificate generates a key and certifies it. A nil issuer self-signs.
func createCertificate(template *x509.Certificate, issuer *tls.Certificate) (certificatePEM, keyPEM string, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", "", fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return "", "", fmt.Errorf("create certificate: %w", err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return "", "", fmt.Errorf("encode key: %w", err)
	}
	return encodePEM("CERTIFICATE", certificateDER), encodePEM("PRIVATE KEY", keyDER), nil
}

func encodePEM(blockType string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}))
}
