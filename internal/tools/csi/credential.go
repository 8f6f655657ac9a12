package csi

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	credentialPollInterval = 2 * time.Second
	expiryWarningInterval  = time.Minute
	pingTimeout            = 2 * time.Second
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
			expiryWarning.Do(func() {
				d.Logger.Warn("the credential expires soon or has expired; renew it with `varve credential rotate --client FILE`", "name", identity.Name, "expires", identity.NotAfter)
			})
		}
		d.pingCluster(ctx)
		if retry.Sleep(ctx, credentialPollInterval) != nil {
			return
		}
	}
}

// pingCluster lets an idle driver follow the membership, and the cluster status warn of its expiring credential.
func (d *driver) pingCluster(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	_, _ = d.Cluster.Ping(ctx, &varvev1.PingRequest{}) // A refusal has the same effect.
}
