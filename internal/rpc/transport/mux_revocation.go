package transport

import (
	"crypto/tls"
	"fmt"
	"runtime"
	"weak"

	"github.com/varve-storage/varve/internal/base/pki"
)

// RefuseRevoked closes the connections of the identities for which isRevoked is
// true, and refuses their later ones. Call it again whenever that set has grown.
// It leaves pki.ServiceAPI alone, which answers each request with the reason.
func (m *Mux) RefuseRevoked(isRevoked func(pki.Identity) bool) {
	m.isRevoked.Store(&isRevoked)
	for pointer, identity := range m.accepted.Range {
		if conn := pointer.(weak.Pointer[tls.Conn]).Value(); conn != nil && isRevoked(identity.(pki.Identity)) {
			_ = conn.NetConn().Close()
		}
	}
}

// admitConnection records conn for RefuseRevoked. The reference is weak because
// services need the *tls.Conn itself, so no wrapper can observe its Close.
func (m *Mux) admitConnection(conn *tls.Conn, identity pki.Identity, service pki.Service) error {
	if service == pki.ServiceAPI {
		return nil
	}
	pointer := weak.Make(conn)
	m.accepted.Store(pointer, identity)
	runtime.AddCleanup(conn, m.accepted.Delete, any(pointer))
	if isRevoked := m.isRevoked.Load(); isRevoked != nil && (*isRevoked)(identity) {
		return fmt.Errorf("certificate %s is revoked", identity.Serial)
	}
	return nil
}
