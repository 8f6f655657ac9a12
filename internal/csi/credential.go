package csi

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/pki"
	"github.com/varve-storage/varve/internal/retry"
)

const (
	credentialPollInterval = 2 * time.Second
	// expiryWarningInterval is shorter than the time for which a node remembers a caller's expiring credential.
	expiryWarningInterval = time.Minute
	expiryPingTimeout     = 10 * time.Second
)

// maintainCredential installs a rotated credential, and warns of an expiring one, until ctx ends.
func (d *driver) maintainCredential(ctx context.Context) {
	current := d.Credential
	loadWarning, expiryWarning := rate.Sometimes{Interval: expiryWarningInterval}, rate.Sometimes{Interval: expiryWarningInterval}
	for {
		loaded, err := d.LoadCredential()
		if err == nil && loaded != current {
			d.Logger.Info("reloading the credential")
			current, err = loaded, d.Cluster.SetCredential(loaded)
		}
		if err != nil {
			loadWarning.Do(func() { d.Logger.Warn("cannot reload the credential", "error", err) })
		}
		if identity, err := current.GetIdentity(); err == nil && identity.ExpiresSoon(time.Now()) {
			expiryWarning.Do(func() { d.warnOfExpiry(ctx, identity) })
		}
		if retry.Sleep(ctx, credentialPollInterval) != nil {
			return
		}
	}
}

// warnOfExpiry also presents the credential to a node, so that the cluster status warns while the driver is idle.
func (d *driver) warnOfExpiry(ctx context.Context, identity pki.Identity) {
	d.Logger.Warn("the credential expires soon or has expired; renew it with `varve credential rotate --client`", "name", identity.Name, "expires", identity.NotAfter)
	ctx, cancel := context.WithTimeout(ctx, expiryPingTimeout)
	defer cancel()
	_, _ = d.Cluster.Ping(ctx, &varvev1.PingRequest{}) // A refusal has the same effect.
}
