package handover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// A save sends a part to receiverCount nodes, and waits for copyCount of them.
	copyCount, receiverCount = 3, 5
	// silenceTimeout ends a call to a node that answers no probe, and callTimeout one to a node whose disk hangs.
	silenceTimeout = 2 * time.Second
	callTimeout    = 10 * time.Second
	// nodeConcurrency bounds the nodes that FetchFromAllNodes asks at once.
	nodeConcurrency = 16
)

var (
	saveMethod    = transport.Method{Code: 0x0840, Lane: transport.LaneRead, Name: "handover.save"}
	digestsMethod = transport.Method{Code: 0x0841, Lane: transport.LaneRead, Name: "handover.digests"}
	keysMethod    = transport.Method{Code: 0x0842, Lane: transport.LaneRead, Name: "handover.keys"}
	loadMethod    = transport.Method{Code: 0x0843, Lane: transport.LaneRead, Name: "handover.load"}
	fetchMethod   = transport.Method{Code: 0x0844, Lane: transport.LaneRead, Name: "handover.fetch"}
)

// Config configures a Store.
type Config struct {
	Self     id.Node
	Endpoint *transport.Endpoint
	Members  membership.View
	FS       vfs.FS
	// Directory gets the subdirectory of the records.
	Directory string
	Logger    *slog.Logger
}

// Store is one node's copy of the records, and its access to those of the others. It is safe for concurrent use.
type Store struct {
	config Config
	files  *files
}

// Open lists the records on the disk, and registers the store's methods on config.Endpoint.
func Open(config Config) (*Store, error) {
	stored, err := openFiles(config.FS, filepath.Join(config.Directory, "handovers"), config.Logger)
	if err != nil {
		return nil, fmt.Errorf("open the handover records: %w", err)
	}
	s := &Store{config: config, files: stored}
	if err := s.convertEarlierRecords(); err != nil { // A full disk must not prevent the start.
		config.Logger.Warn("cannot convert the records of moves that an earlier release has stored", "error", err)
	}
	transport.HandleTyped(config.Endpoint, saveMethod, func(ctx context.Context, _ id.Node, saved part) (struct{}, error) {
		return struct{}{}, stored.savePart(ctx, saved)
	})
	transport.HandleTyped(config.Endpoint, digestsMethod, func(context.Context, id.Node, struct{}) (digests, error) { return stored.getDigests(), nil })
	transport.HandleTyped(config.Endpoint, keysMethod, func(_ context.Context, _ id.Node, bucket uint) ([]partKey, error) {
		return stored.listKeys(int(bucket % bucketCount)), nil
	})
	transport.HandleTyped(config.Endpoint, loadMethod, func(ctx context.Context, _ id.Node, key partKey) (part, error) { return stored.loadPart(ctx, key) })
	transport.HandleTyped(config.Endpoint, fetchMethod, func(ctx context.Context, _, holder id.Node) (struct{}, error) {
		return struct{}{}, s.fetchParts(ctx, holder, nil)
	})
	transport.HandleTyped(config.Endpoint, inventoryMethod, func(_ context.Context, _ id.Node, buckets []uint) (inventory, error) {
		return stored.getInventory(buckets), nil
	})
	return s, nil
}

func callNode[Response, Request any](ctx context.Context, s *Store, node id.Node, method transport.Method, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := transport.CallMonitored[Response](ctx, s.config.Endpoint, node, silenceTimeout, method, request)
	if err != nil {
		err = fmt.Errorf("node %s: %w", node, err)
	}
	return response, err
}

// selectNodes returns up to count random nodes besides excluded, spread over the zones. It prefers those that are up and active.
func (s *Store) selectNodes(count int, excluded id.Node) (names []id.Node) {
	nodes := slices.DeleteFunc(s.config.Members.GetSnapshot().ListNodes(), func(node membership.Node) bool {
		return node.State == membership.Destroyed || node.Name == excluded
	})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	ranks, countsByZone := map[id.Node]int{}, map[string]int{}
	for _, node := range nodes {
		if ranks[node.Name] = len(nodes); node.Up && node.State == membership.Active {
			ranks[node.Name] = countsByZone[node.Zone]
			countsByZone[node.Zone]++
		}
		names = append(names, node.Name)
	}
	slices.SortStableFunc(names, func(a, b id.Node) int { return cmp.Compare(ranks[a], ranks[b]) })
	return names[:min(count, len(names))]
}

// callUntilThreeSucceed leaves the other calls running, so call must end by itself.
func callUntilThreeSucceed(ctx context.Context, nodes []id.Node, call func(id.Node) error) error {
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() { results <- call(node) }()
	}
	successCount, errs := 0, []error{}
	for successCount < copyCount && successCount+len(errs) < len(nodes) {
		select {
		case err := <-results:
			if err == nil {
				successCount++
			} else {
				errs = append(errs, err)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if successCount < copyCount {
		return errors.Join(fmt.Errorf("%d nodes have stored the handover records, expected %d", successCount, copyCount), errors.Join(errs...))
	}
	return nil
}

func (s *Store) replicatePart(ctx context.Context, saved part) error {
	return callUntilThreeSucceed(ctx, s.selectNodes(receiverCount, ""), func(node id.Node) error {
		_, err := callNode[struct{}](context.WithoutCancel(ctx), s, node, saveMethod, saved)
		return err
	})
}

// Drain returns once three other nodes have every record of a node that leaves the cluster.
// One that is down has none to give: the others have copied its records while it ran.
func (s *Store) Drain(ctx context.Context, leaving id.Node) error {
	members := s.config.Members.GetSnapshot()
	if node, _ := members.GetNode(leaving); !node.Up || members.GetClusterVersion() < version.Cluster3 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return callUntilThreeSucceed(ctx, s.selectNodes(receiverCount, leaving), func(node id.Node) error {
		_, err := transport.CallMonitored[struct{}](ctx, s.config.Endpoint, node, silenceTimeout, fetchMethod, leaving)
		return err
	})
}

// FetchFromAllNodes copies the records of every node that is not destroyed to this one, and fails unless all have answered.
// It first finds all damaged files of this node, so that they do not fail one later read each.
func (s *Store) FetchFromAllNodes(ctx context.Context) error {
	for _, key := range s.files.listAllKeys() {
		_, _ = s.files.loadPart(ctx, key) // It marks an unreadable part, and a later read repeats the error.
	}
	nodes := s.selectNodes(s.config.Members.GetSnapshot().CountNodes(), s.config.Self)
	errs := make([]error, len(nodes))
	var fetches errgroup.Group
	fetches.SetLimit(nodeConcurrency)
	for index, node := range nodes {
		fetches.Go(func() error {
			errs[index] = s.fetchParts(ctx, node, nil)
			return nil
		})
	}
	if err := errors.Join(fetches.Wait(), errors.Join(errs...)); err != nil {
		return fmt.Errorf("read the handover records of all nodes: %w", err)
	}
	return nil
}

// fetchParts copies the parts that holder has and this node lacks or cannot read. isSkipped may be nil.
func (s *Store) fetchParts(ctx context.Context, holder id.Node, isSkipped func(id.Move) bool) error {
	remote, err := callNode[digests](ctx, s, holder, digestsMethod, struct{}{})
	var loadErr error // One unreadable part must not keep the others from being copied.
	for bucket := 0; bucket < bucketCount && err == nil; bucket++ {
		var keys []partKey
		if remote[bucket] != s.files.getDigests()[bucket] || s.files.hasUnreadablePart(bucket) {
			keys, err = callNode[[]partKey](ctx, s, holder, keysMethod, bucket)
		}
		for _, key := range keys {
			if err != nil || s.files.hasPart(key) || isSkipped != nil && isSkipped(key.Move) {
				continue
			}
			var fetched part
			switch fetched, err = callNode[part](ctx, s, holder, loadMethod, key); {
			case errors.Is(err, ErrUnreadable) && key.Stage == stageEventCanceled:
				err = s.files.savePart(ctx, part{Key: key})
			case errors.Is(err, ErrUnreadable) && key.Stage == stageTransientEvent:
				err = nil
			case errors.Is(err, ErrUnreadable):
				loadErr, err = err, nil
			case fetched.Key == key:
				err = s.files.savePart(ctx, fetched)
			}
		}
	}
	return cmp.Or(err, loadErr)
}
