package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// joinMarkerName is the file that makes a restart continue the wait of a new node.
const joinMarkerName = "joining"

// joinCheckDelayPerNode times the node count separates the statuses of a new node, each of which queries every node.
const joinCheckDelayPerNode = 50 * time.Millisecond

// maxJoinCheckBackoff limits the additional delay, which is a quarter of the time that the node has waited.
const maxJoinCheckBackoff = 5 * time.Second

// openJoinGate keeps /readyz failing on a node that started without blocks, until it has seen the cluster healthy or empty once.
// Automation that replaces machines waits for the new one before it ends the next. Nothing in the cluster reads /readyz.
func (p *process) openJoinGate() error {
	if p.options.MetricsAddress == "" || p.self.IsClientOnly {
		return nil
	}
	marker := catalog.CacheFile{FS: p.environment.FS, Path: p.getDataPath(joinMarkerName)}
	if _, err := marker.FS.Stat(marker.Path); err != nil {
		if !p.repair.Load().StartedEmpty() {
			return nil
		}
		if err := marker.Save(p.self.Name); err != nil {
			p.logger.Warn("after a restart, the readiness of this new node will not wait for a healthy cluster", "error", err)
		}
	}
	p.joinProblem.Store(new("its status is unknown"))
	return nil
}

func (p *process) startJoinGate() {
	if p.joinProblem.Load() == nil {
		return
	}
	p.startTask("join gate", func(ctx context.Context) error {
		for startTime, delay := time.Now(), joinCheckDelayPerNode; ; {
			if err := retry.Sleep(ctx, delay); err != nil {
				return err
			}
			observed := (&clusterService{process: p}).observeCluster(ctx)
			status := observed.computeStatus()
			if status.Healthy || status.CatalogAvailable && len(observed.volumes.UsageByName) == 0 {
				_ = p.environment.FS.Remove(p.getDataPath(joinMarkerName)) // Otherwise the next start waits too.
				p.joinProblem.Store(nil)
				return nil
			}
			p.joinProblem.Store(&status.Problems[0])
			delay = time.Duration(len(observed.nodes))*joinCheckDelayPerNode + min(time.Since(startTime)/4, maxJoinCheckBackoff)
		}
	})
}

// serveReadiness skips the join gate if the query has exclude=cluster.
func (p *process) serveReadiness(w http.ResponseWriter, request *http.Request) {
	switch isStarted, problem := p.isStarted.Load(), p.joinProblem.Load(); {
	case !isStarted:
		http.Error(w, "the node is starting or stopping", http.StatusServiceUnavailable)
	case problem != nil && request.URL.Query().Get("exclude") != "cluster":
		http.Error(w, "this new node serves requests, but the cluster is not healthy yet: "+*problem, http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ok")
	}
}
