package api

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/pki"
)

const (
	// credentialIdleTimeout is how long after its last call a credential counts as in use.
	credentialIdleTimeout      = 3 * time.Minute
	maxExpiringCredentialCount = 100
)

// ExpiringCredentials is the set of the CSI credentials in use that expire soon. Unlike
// the command line, a driver has no user who would see its own warning. The zero value is empty.
type ExpiringCredentials struct {
	mutex       sync.Mutex
	lastCallsAt map[pki.Identity]time.Time
}

func (e *ExpiringCredentials) recordCall(identity pki.Identity, now time.Time) {
	if identity.Role != pki.RoleCSI || !identity.ExpiresSoon(now) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lastCallsAt == nil || len(e.lastCallsAt) == maxExpiringCredentialCount {
		e.lastCallsAt = map[pki.Identity]time.Time{}
	}
	e.lastCallsAt[identity] = now
}

// ListWarnings returns a sorted description of the credentials.
func (e *ExpiringCredentials) ListWarnings(now time.Time) (warnings []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.lastCallsAt, func(_ pki.Identity, lastCallAt time.Time) bool { return now.Sub(lastCallAt) > credentialIdleTimeout })
	for identity := range e.lastCallsAt {
		warnings = append(warnings, fmt.Sprintf("the credential %q of a CSI driver expires at %s; renew it with `varve credential rotate --client FILE`",
			identity.Name, identity.NotAfter.Format(time.RFC3339)))
	}
	slices.Sort(warnings)
	return warnings
}
