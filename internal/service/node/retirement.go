package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// getRemovalMarkerPath returns the file that keeps a node with Options.StaysRemoved out of its cluster.
func (p *process) getRemovalMarkerPath() string {
	return filepath.Join(p.options.DataDirectory, "removed")
}

// runUnlessRemoved is runMember for a supervisor that restarts the process after any exit.
func (p *process) runUnlessRemoved(ctx context.Context) error {
	_, err := p.environment.FS.Stat(p.getRemovalMarkerPath())
	if errors.Is(err, fs.ErrNotExist) {
		return p.runMember(ctx)
	}
	if err != nil {
		return err
	}
	p.logger.Warn("node was removed from its cluster and stays idle; to join again, delete the marker and restart it", "marker", p.getRemovalMarkerPath())
	if p.options.MetricsAddress != "" {
		// A pod that is not ready would block the rolling update of the others.
		routes := http.NewServeMux()
		for _, pattern := range []string{"GET /healthz", "GET /readyz"} {
			routes.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "removed") })
		}
		routes.HandleFunc("GET /metrics", func(http.ResponseWriter, *http.Request) {})
		p.fail = func(err error) { p.logger.Error("cannot serve probes", "error", err) }
		if err := p.startMetricsServer(routes); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return p.runCleanups()
}

// trackDraining keeps p.isDraining at the node's last state as a member.
func (p *process) trackDraining(ctx context.Context) error {
	for {
		changed := p.members.Changed()
		if self, isMember := p.members.GetSnapshot().GetNode(p.self.Name); isMember {
			p.isDraining.Store(self.State == membership.Draining)
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

// recordRemoval spares a node that was declared destroyed, which remains listed.
// A node that was stopped or cut off during its drain has never seen itself as draining.
func (p *process) recordRemoval() error {
	_, isListed := p.members.GetSnapshot().GetNode(p.self.Name)
	if p.self.IsClientOnly { // The error makes a supervisor start it again.
		return errors.New("the cluster has removed this client-only node while it was cut off; it joins again at its next start")
	}
	if !p.options.StaysRemoved || isListed && !p.isDraining.Load() {
		return nil
	}
	return catalog.CacheFile{FS: p.environment.FS, Path: p.getRemovalMarkerPath()}.Save(p.self.Name)
}
