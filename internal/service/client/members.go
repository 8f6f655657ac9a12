package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/config"
)

// CacheOptions configures UseCache.
type CacheOptions struct {
	// Path is the file that keeps the cluster's catalog ID and endpoints across restarts.
	Path string
	// ShowsForeignStatus lets GetStatus describe another catalog, as unhealthy, while every known endpoint answers for it.
	ShowsForeignStatus bool
	// OnWarning receives each distinct warning once.
	OnWarning func(message string)
}

type memberCache struct {
	FormatVersion int        `json:"format_version"`
	CatalogID     id.Catalog `json:"catalog_id"`
	Endpoints     []string   `json:"endpoints"`
}

// memberTracker follows the membership through ping responses. It is safe for concurrent use.
type memberTracker struct {
	configured []string
	options    CacheOptions

	mutex    sync.Mutex
	learned  memberCache
	warnings []string
}

// maxWarningCount bounds the warnings that are remembered to suppress their repetition.
const maxWarningCount = 16

// UseCache loads what an earlier process has learned of the cluster, and saves each change. Call it before the first request.
func (c *Client) UseCache(options CacheOptions) {
	c.members.options = options
	var cache memberCache
	err := config.ReadFile(options.Path, &cache)
	if err == nil {
		c.members.learned = cache
	} else if !errors.Is(err, fs.ErrNotExist) {
		c.members.emitWarning("ignoring the endpoint cache %s: %v", options.Path, err)
	}
}

// emitWarning requires the mutex once requests have started.
func (m *memberTracker) emitWarning(format string, arguments ...any) {
	if message := fmt.Sprintf(format, arguments...); m.options.OnWarning != nil && !slices.Contains(m.warnings, message) {
		m.warnings = append(m.warnings[max(0, len(m.warnings)-maxWarningCount):], message)
		m.options.OnWarning(message)
	}
}

// orderAddresses returns preferred (which may be empty), the configured addresses and then the
// learned ones, which this machine may be unable to reach. Each group is in random order.
func (m *memberTracker) orderAddresses(preferred string) (ordered []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, group := range [][]string{{preferred}, m.configured, m.learned.Endpoints} {
		for _, index := range rand.Perm(len(group)) {
			if address := group[index]; address != "" && !slices.Contains(ordered, address) {
				ordered = append(ordered, address)
			}
		}
	}
	return ordered
}

// recordPing learns from a ready node. It returns an Unavailable error for a node of another catalog.
func (m *memberTracker) recordPing(ping *pingResult) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	actual, expected := id.Catalog(ping.response.GetCatalogId()), m.learned.CatalogID
	if actual != "" && expected != "" && actual != expected {
		remedy := "restart this client"
		if m.options.Path != "" {
			remedy = fmt.Sprintf("delete %s and %s", m.options.Path, remedy)
		}
		return status.Errorf(codes.Unavailable, "an endpoint belongs to another catalog (%s, expected %s); if the cluster was created anew, %s", actual, expected, remedy)
	}
	if actual == "" || !ping.response.GetReady() {
		return nil
	}
	if actual != expected || !slices.Equal(m.learned.Endpoints, ping.response.Endpoints) {
		m.learned = memberCache{FormatVersion: config.FormatVersion, CatalogID: actual, Endpoints: ping.response.Endpoints}
		m.saveCache()
	}
	if m.isOutdated(ping) {
		m.emitWarning("only %d of the %d configured endpoints remain in the cluster; "+
			"run `varve cluster refresh FILE...` on the join file and all client configurations", ping.response.RemainingEndpointCount, len(m.configured))
	}
	return nil
}

// addCatalogID lets the node check a request too, because it may have joined another catalog since its last ping.
func (m *memberTracker) addCatalogID(ctx context.Context) context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.learned.CatalogID == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, varvev1.CatalogKey, string(m.learned.CatalogID))
}

func (m *memberTracker) saveCache() {
	if m.options.Path == "" {
		return
	}
	err := errors.Join(os.MkdirAll(filepath.Dir(m.options.Path), 0o700), config.WriteFile(m.options.Path, m.learned))
	if err != nil {
		m.emitWarning("cannot save the endpoint cache %s: %v", m.options.Path, err)
	}
}

// isOutdated reports whether too few configured endpoints remain. It cannot tell for an alias, such as a load balancer.
func (m *memberTracker) isOutdated(ping *pingResult) bool {
	isAlias := ping.address != ping.response.Address
	isForming := len(ping.response.Endpoints) < config.VoterCount
	return !isAlias && !isForming && int(ping.response.RemainingEndpointCount) < min(len(m.configured), config.MinEndpointCount)
}

// foreignCatalogError means that every known endpoint belongs to another catalog. It has the code Unavailable.
type foreignCatalogError struct{ ping *pingResult }

func (e foreignCatalogError) Error() string { return e.ping.err.Error() }

// GRPCStatus implements the interface that status.FromError looks for.
func (e foreignCatalogError) GRPCStatus() *status.Status { return status.Convert(e.ping.err) }

// fetchForeignStatus is the only request that a node of another catalog receives, apart from pings.
func fetchForeignStatus(ctx context.Context, ping *pingResult, request any, response *varvev1.ClusterStatus, options []grpc.CallOption) error {
	if err := ping.endpoint.Invoke(ctx, varvev1.ClusterService_GetStatus_FullMethodName, request, response, options...); err != nil {
		return err
	}
	response.Healthy, response.Problems = false, slices.Insert(response.Problems, 0, status.Convert(ping.err).Message())
	return nil
}

// ListEndpoints waits for a ready node and returns the cluster's current addresses, running voters first.
// isOutdated means that fewer than config.MinEndpointCount of the configured endpoints remain.
func (c *Client) ListEndpoints(ctx context.Context) (addresses []string, isOutdated bool, err error) {
	for {
		ping, err := c.searchEndpoints(ctx, "")
		switch {
		case err == nil && ping.response.GetReady():
			return ping.response.Endpoints, c.members.isOutdated(ping), nil
		case err == nil:
			err = status.Error(codes.Unavailable, "no node reaches a catalog quorum")
		case status.Code(err) != codes.Unavailable:
			return nil, false, err
		}
		if retry.Sleep(ctx, retryDelay) != nil {
			return nil, false, c.newInterruptionError(status.FromContextError(ctx.Err()).Code(), err)
		}
	}
}
