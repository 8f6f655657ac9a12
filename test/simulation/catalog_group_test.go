package simulation

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/test/simulation/simnet"
)

const electionInterval = 250 * time.Millisecond

// catalogGroup replaces the etcd members of a cluster. It never loses a commit, and
// it is available exactly while a leader reaches the processes of most voters.
type catalogGroup struct {
	store      *catalogtest.Store
	voterNames []string
	// slowdownCount is positive while calls are slow, and may time out before they take effect.
	slowdownCount atomic.Int64
	// afterCommit, if set, receives the writes of each attempted commit.
	afterCommit atomic.Pointer[func([]catalog.Write)]

	mutex   sync.Mutex
	running []*voterService
	leader  *voterService
}

func newCatalogGroup(voterNames []string) *catalogGroup {
	return &catalogGroup{store: catalogtest.NewStore(), voterNames: voterNames}
}

func (g *catalogGroup) commitWrites(ctx context.Context, conditions []catalog.Condition, writes []catalog.Write) (catalog.Outcome, error) {
	outcome, err := g.store.Commit(ctx, conditions, writes)
	if afterCommit := g.afterCommit.Load(); afterCommit != nil {
		(*afterCommit)(writes)
	}
	return outcome, err
}

// hasQuorum requires g.mutex. candidate may be nil.
func (g *catalogGroup) hasQuorum(candidate *voterService) bool {
	var reached []id.Node
	for _, other := range g.running {
		if candidate != nil && candidate.stack.CanReach(other.stack) && !slices.Contains(reached, other.name) {
			reached = append(reached, other.name)
		}
	}
	return len(reached) > len(g.voterNames)/2
}

// findLeader returns nil unless caller reaches a voter that reaches a leader with a quorum.
func (g *catalogGroup) findLeader(caller *simnet.Stack) *voterService {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isRelay := func(relay *voterService) bool {
		return caller.CanReach(relay.stack) && relay.stack.CanReach(g.leader.stack)
	}
	if g.hasQuorum(g.leader) && slices.ContainsFunc(g.running, isRelay) {
		return g.leader
	}
	return nil
}

// runElection makes candidate the leader if it has a quorum and the leader has none.
func (g *catalogGroup) runElection(candidate *voterService) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !slices.Contains(g.running, candidate) {
		g.running = append(g.running, candidate)
	}
	if !g.hasQuorum(g.leader) && g.hasQuorum(candidate) {
		g.leader = candidate
	}
}

func (g *catalogGroup) removeVoter(stopped *voterService) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.running = slices.DeleteFunc(g.running, func(other *voterService) bool { return other == stopped })
	if g.leader == stopped {
		g.leader = nil
	}
}

// voterService is the node.Voters of one process. On the leader it runs the real failure detector.
type voterService struct {
	*catalogClient
	name      id.Node
	addresses []string
	ready     chan struct{}
	monitor   *membership.Monitor
}

func newVoterService(client *catalogClient, config voter.Config) *voterService {
	return &voterService{catalogClient: client, name: config.Self.Name, addresses: config.InitialVoters, ready: make(chan struct{})}
}

func (v *voterService) Run(ctx context.Context, metadata *catalog.Catalog, members membership.View) error {
	v.monitor = membership.NewMonitor(metadata)
	defer v.group.removeVoter(v)
	markReady := sync.OnceFunc(func() { close(v.ready) })
	for retry.Sleep(ctx, electionInterval) == nil {
		if slices.Contains(v.group.voterNames, string(v.name)) {
			v.group.runElection(v)
		}
		leader := v.group.findLeader(v.stack)
		if leader != nil {
			markReady()
		}
		if leader == v {
			v.serveAsLeader(ctx, membership.NewRegistry(metadata), members)
		}
	}
	return nil
}

func (v *voterService) serveAsLeader(ctx context.Context, registry *membership.Registry, members membership.View) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { _ = v.monitor.Run(ctx) }) // It returns the error of ctx.
	tasks.Go(func() {
		for ; ctx.Err() == nil; _ = retry.Sleep(ctx, electionInterval) {
			for _, member := range members.GetSnapshot().ListNodes() {
				if member.Up && !member.Voter && slices.Contains(v.group.voterNames, string(member.Name)) {
					_ = registry.SetVoter(ctx, member.Name, true) // The next iteration repeats it.
				}
			}
		}
	})
	for ctx.Err() == nil && v.group.findLeader(v.stack) == v {
		_ = retry.Sleep(ctx, electionInterval)
	}
}

func (v *voterService) GetStatus(context.Context) voter.Status {
	if v.group.findLeader(v.stack) == nil {
		return voter.Status{Message: "no leader is reachable"}
	}
	return voter.Status{Available: true}
}

func (v *voterService) Ready() <-chan struct{}           { return v.ready }
func (v *voterService) ListAddresses() []string          { return v.addresses }
func (*voterService) SetCredential(pki.Credential) error { return nil }

func (*voterService) AuthorizeCreation(context.Context) error { return nil }

func (*voterService) DeclareDestroyed(context.Context, id.Node, *membership.Snapshot) error {
	return nil
}
func (*voterService) GetCatalogID() id.Catalog { return "" }
func (*voterService) RequestDiscovery()        {}
