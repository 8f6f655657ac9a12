package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/internal/data/repair"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

// registerSixNodes returns the view of the last of the nodes n0 to n5. It must run in a synctest bubble.
func registerSixNodes(t *testing.T, store *catalogtest.Store) (members membership.View) {
	for index := range 6 {
		name := fmt.Sprintf("n%d", index)
		agent, err := membership.NewAgent(membership.AgentConfig{
			Self: membership.Node{Name: id.Node(name), Address: name, Boot: id.NewRandom[id.Boot]()}, Catalog: catalog.New(store.NewClient()),
			Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() { result <- agent.Run(t.Context()) }()
		t.Cleanup(func() { require.NoError(t, <-result) })
		members = agent
		synctest.Wait()
	}
	return members
}

func TestSecondDrainIsRefusedUnderAnOutdatedView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewStore()
		metadata, outdated := catalog.New(store), registerSixNodes(t, store).GetSnapshot()
		require.NoError(t, beginDrain(t.Context(), metadata, outdated, "n0"))
		require.ErrorContains(t, beginDrain(t.Context(), metadata, outdated, "n1"), "would leave 4 running nodes")
		require.NoError(t, beginDrain(t.Context(), metadata, outdated, "n0"))
	})
}

// interceptedStore calls beforeFirstWrite before the first commit that writes.
type interceptedStore struct {
	catalog.Store
	beforeFirstWrite func()
}

func (s *interceptedStore) Commit(ctx context.Context, conditions []catalog.Condition, writes []catalog.Write) (catalog.Outcome, error) {
	if run := s.beforeFirstWrite; run != nil && len(writes) > 0 {
		s.beforeFirstWrite = nil
		run()
	}
	return s.Store.Commit(ctx, conditions, writes)
}

func TestDrainIsUndoneAfterAConcurrentAttach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewStore()
		members := registerSixNodes(t, store)
		metadata := catalog.New(&interceptedStore{Store: store, beforeFirstWrite: func() {
			_, err := catalog.New(store).CreateVolume(t.Context(), catalog.Volume{Name: "data", Attachment: &catalog.Attachment{Node: "n0"}})
			require.NoError(t, err)
		}})
		require.ErrorContains(t, beginDrain(t.Context(), metadata, members.GetSnapshot(), "n0"), "1 attached volumes")
		synctest.Wait()
		node, _ := members.GetSnapshot().GetNode("n0")
		require.Equal(t, membership.Active, node.State)
	})
}

// fakeVoters has no leader, and accepts every declaration.
type fakeVoters struct {
	Voters
	declarationCount int
}

func (*fakeVoters) GetStatus(context.Context) voter.Status { return voter.Status{} }

func (v *fakeVoters) DeclareDestroyed(context.Context, id.Node, *membership.Snapshot) error {
	v.declarationCount++
	return nil
}

func TestDeclarationAppliesToTheCurrentProcessUnderAnOutdatedView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The bubble must outlive the timers of the connections.
		metadata := catalog.New(catalogtest.NewStore())
		createAgent := func(name id.Node) *membership.Agent {
			agent, err := membership.NewAgent(membership.AgentConfig{
				Self: membership.Node{Name: name, Address: string(name), Boot: id.NewRandom[id.Boot]()}, Catalog: metadata, Directory: t.TempDir(),
			})
			require.NoError(t, err)
			return agent
		}
		runBriefly := func(agent *membership.Agent) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.NoError(t, agent.Run(ctx))
		}
		outdated := createAgent("n0")
		for _, agent := range []*membership.Agent{createAgent("n1"), outdated, createAgent("n1")} {
			runBriefly(agent)
		}
		service := &clusterService{process: &process{
			self: membership.Node{Name: "n0"}, catalog: metadata, members: outdated, voters: &fakeVoters{}, endpoint: transporttest.NewNetwork(t).AddEndpoint("n0"),
			readiness: &readinessProbe{readCatalog: func(context.Context) error { return nil }},
		}}
		require.NoError(t, service.declareDestroyed(t.Context(), "n1"))
		current, err := outdated.ReadSnapshot(t.Context())
		require.NoError(t, err)
		node, _ := current.GetNode("n1")
		require.Equal(t, membership.Destroyed, node.State)
	})
}

func TestDrainEndsWhenItsNodeIsActiveAgain(t *testing.T) {
	for name, checkResult := range map[string]error{"while it has data": errors.New("the node has blocks"), "just before its removal": nil} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := catalogtest.NewStore()
				metadata, members := catalog.New(store), registerSixNodes(t, store)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.NoError(t, beginDrain(ctx, metadata, members.GetSnapshot(), "n0"))
				require.ErrorContains(t, finishDrain(ctx, metadata, "n0", func() error {
					require.NoError(t, membership.NewRegistry(metadata).SetState(ctx, "n0", membership.Active))
					return checkResult
				}), "active again")
				synctest.Wait()
				require.Equal(t, 6, members.GetSnapshot().CountNodes())
			})
		})
	}
}

func TestDrainStatusNamesBlocksVoteAndLog(t *testing.T) {
	t.Parallel()
	service := &clusterService{process: &process{catalog: catalog.New(catalogtest.NewStore())}}
	_, err := service.catalog.CreateVolume(t.Context(), catalog.Volume{Name: "data", Segments: []catalog.Segment{{Members: []catalog.Member{{Node: "n1"}, {Node: "n2"}}}}})
	require.NoError(t, err)
	status := &varvev1.ClusterStatus{CatalogAvailable: true}
	service.addDrainStatus(t.Context(), status, &observation{
		pool: repair.ClusterStatus{TableVersion: 1, DrainWaits: map[id.Node]string{"n0": "other nodes to copy its blocks"}},
		nodes: []membership.Node{
			{Name: "n0", State: membership.Draining, Voter: true}, {Name: "n1", State: membership.Draining, Voter: true},
			{Name: "n2", State: membership.Draining}, {Name: "n3", State: membership.Draining}, {Name: "n4", State: membership.Active, Voter: true},
		},
	})
	expected := []string{
		"^the drain of node n0 waits for other nodes to copy", "^the drain of node n1 waits for another node to take over its vote",
		"^the drain of node n2 waits for its logs .* volume data$", "^node n3 is drained",
	}
	require.Len(t, status.Warnings, len(expected))
	for index, pattern := range expected {
		require.Regexp(t, pattern, status.Warnings[index])
	}
}

// failingStore becomes unavailable before the call of Get or List that reduces remainingReadCount to zero.
type failingStore struct {
	*catalogtest.Store
	remainingReadCount atomic.Int32
}

func (s *failingStore) countRead() {
	if s.remainingReadCount.Add(-1) == 0 {
		s.SetUnavailable(true)
	}
}

func (s *failingStore) Get(ctx context.Context, key string) (catalog.Entry, error) {
	s.countRead()
	return s.Store.Get(ctx, key)
}

func (s *failingStore) List(ctx context.Context, request catalog.ListRequest) (catalog.Page, error) {
	s.countRead()
	return s.Store.List(ctx, request)
}

// The cold start waits for the declaration, so the declaration must not wait for a quorum.
func TestDeclarationSurvivesALossOfTheQuorumAtEachRead(t *testing.T) {
	for readCount, hasLostQuorum := int32(1), true; hasLostQuorum && !t.Failed(); readCount++ {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Minute) }) // The bubble must outlive the timers of the connections.
			store := &failingStore{Store: catalogtest.NewStore()}
			registerSixNodes(t, store.NewClient())
			metadata := catalog.New(store)
			members, err := membership.NewAgent(membership.AgentConfig{Self: membership.Node{Name: "n0", Address: "n0"}, Catalog: metadata, Directory: t.TempDir()})
			require.NoError(t, err)
			voters := &fakeVoters{}
			service := &clusterService{process: &process{
				self: membership.Node{Name: "n0"}, catalog: metadata, members: members, voters: voters, endpoint: transporttest.NewNetwork(t).AddEndpoint("n0"),
				readiness: &readinessProbe{readCatalog: func(ctx context.Context) error {
					_, err := store.Get(ctx, "probe")
					return err
				}},
			}}
			store.remainingReadCount.Store(readCount)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err = service.declareDestroyed(ctx, "n1"); status.Code(err) == codes.Unavailable { // The client repeats such a request.
				err = service.declareDestroyed(ctx, "n1")
			}
			require.NoError(t, errors.Join(err, ctx.Err()), "the quorum was lost at read %d", readCount)
			require.Positive(t, voters.declarationCount)
			hasLostQuorum = store.remainingReadCount.Load() <= 0
		})
	}
}
