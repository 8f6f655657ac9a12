package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// checkExactness requires actual to be the result of a prefix of changes, with all that were
// acknowledged before instant and none that was issued after it. If instant has passed twice, there may be no such prefix.
func checkExactness(changes []contentChange, instant clock.Timestamp, actual blockVersions) error {
	lastRequired, lastAllowed := 0, len(changes)-1
	for index, change := range changes {
		if change.inFlight.Latest < instant {
			lastRequired = index
		}
		if change.inFlight.Earliest > instant {
			lastAllowed = min(lastAllowed, index-1)
		}
	}
	isActual := func(change contentChange) bool { return change.result == actual }
	if lastRequired <= lastAllowed && slices.ContainsFunc(changes[lastRequired:lastAllowed+1], isActual) {
		return nil
	}
	describeChange := func(index int) string {
		if index < 0 || index >= len(changes) {
			return "no change"
		}
		return fmt.Sprintf("change %d (%s to %s)", index, changes[index].inFlight.Earliest, changes[index].inFlight.Latest)
	}
	return fmt.Errorf("the content is that after %s; it must include %s and exclude %s",
		describeChange(slices.IndexFunc(changes, isActual)), describeChange(lastRequired), describeChange(lastAllowed+1))
}

func TestCheckExactnessAcceptsOnlyPrefixesInClusterTime(t *testing.T) {
	var changes []contentChange
	for version, issuedAt := range []clock.Timestamp{0, 10, 20, 50, 30, 60} { // Time steps back after change 3.
		changes = append(changes, contentChange{blockVersions{uint64(version)}, clock.Interval{Earliest: issuedAt, Latest: issuedAt + 2}})
	}
	for instant, expected := range map[clock.Timestamp][]uint64{5: {0}, 11: {0, 1}, 25: {2}, 40: nil, 55: {4}, 70: {5}} {
		for version := range uint64(len(changes) + 1) {
			err := checkExactness(changes, instant, blockVersions{version})
			require.Equal(t, slices.Contains(expected, version), err == nil, "version %d at %d: %v", version, int64(instant), err)
		}
	}
}

// accessMethod is a way to read a past state.
type accessMethod string

const (
	accessByView    accessMethod = "view"
	accessByClone   accessMethod = "clone"
	accessByRestore accessMethod = "restore"
)

// timelineChecker reads past states of timeline volumes, and reports those that are inexact or wrongly refused.
type timelineChecker struct {
	t       *testing.T
	cluster *testbed.Cluster
	random  *rand.Rand
	// servingNodes receive the requests.
	servingNodes []*testbed.Node
	clients      map[*testbed.Node]*client.Client
	// mayRefuse is called after a refusal of instant.
	mayRefuse func(instant clock.Timestamp, refusal error) bool
	// The counts are shared with forks.
	exactCount, refusedCount, cloneCount *atomic.Int64
}

func newTimelineChecker(t *testing.T, cluster *testbed.Cluster, seed uint64) *timelineChecker {
	c := &timelineChecker{
		t: t, cluster: cluster, random: rand.New(rand.NewPCG(seed, 1)), servingNodes: cluster.Nodes, clients: map[*testbed.Node]*client.Client{},
		exactCount: new(atomic.Int64), refusedCount: new(atomic.Int64), cloneCount: new(atomic.Int64),
	}
	for _, node := range cluster.Nodes {
		c.clients[node] = cluster.NewClient(node)
	}
	return c
}

// forkChecker returns a checker for another goroutine.
func (c *timelineChecker) forkChecker() *timelineChecker {
	forked := *c
	forked.random = rand.New(rand.NewPCG(c.random.Uint64(), 0))
	return &forked
}

func selectElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func shuffleNodes(random *rand.Rand, nodes []*testbed.Node) []*testbed.Node {
	nodes = slices.Clone(nodes)
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (c *timelineChecker) selectInstant(instants clock.Interval) clock.Timestamp {
	return instants.Earliest + clock.Timestamp(c.random.Int64N(int64(instants.Latest-instants.Earliest)+1))
}

// selectBusyInstant returns one of instants that closely follows a change, if there is any.
func (c *timelineChecker) selectBusyInstant(v *timelineVolume, instants clock.Interval) clock.Timestamp {
	changes := slices.DeleteFunc(v.listChanges(), func(change contentChange) bool { return !containsInstant(instants, change.inFlight.Latest) })
	if len(changes) > 0 {
		acknowledgedAt := selectElement(c.random, changes).inFlight.Latest
		instants = clock.Interval{Earliest: acknowledgedAt, Latest: min(acknowledgedAt.Add(10*time.Millisecond), instants.Latest)}
	}
	return c.selectInstant(instants)
}

func newInstant(instant clock.Timestamp) *varvev1.Instant {
	return &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: timestamppb.New(instant.Time())}}
}

func containsInstant(instants clock.Interval, instant clock.Timestamp) bool {
	return instants.Earliest <= instant && instant <= instants.Latest
}

// checkRanges checks, for each volume and range, pairCount uniformly drawn instants and as many busy ones.
func (c *timelineChecker) checkRanges(volumes []*timelineVolume, pairCount int, ranges ...clock.Interval) {
	var group errgroup.Group
	for _, v := range volumes {
		forked := c.forkChecker()
		group.Go(func() error {
			for _, instants := range slices.Repeat(ranges, pairCount) {
				if _, err := forked.tryInstant(v, forked.selectInstant(instants), accessByView); err != nil {
					return err
				}
				method := selectElement(forked.random, []accessMethod{accessByView, accessByClone})
				if _, err := forked.tryInstant(v, forked.selectBusyInstant(v, instants), method); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(c.t, group.Wait())
}

func (c *timelineChecker) checkInstant(v *timelineVolume, instant clock.Timestamp, method accessMethod) (isRefused bool) {
	isRefused, err := c.tryInstant(v, instant, method)
	require.NoError(c.t, err)
	return isRefused
}

// tryInstant is checkInstant for any goroutine. It returns an error that is not a refusal.
func (c *timelineChecker) tryInstant(v *timelineVolume, instant clock.Timestamp, method accessMethod) (isRefused bool, err error) {
	node, start := selectElement(c.random, c.servingNodes), c.cluster.Clock.Read()
	request := fmt.Sprintf("%s of %s at %s, sent to %s at %s", method, v.name, instant, node, start.Time)
	actual, err := c.readState(v, node, method, newInstant(instant))
	if status.Code(err) == codes.OutOfRange {
		if c.refusedCount.Add(1); !c.mayRefuse(instant, err) {
			c.t.Errorf("violation of retention: %s: %v", request, err)
		}
		return true, nil
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", request, err)
	}
	if err := checkExactness(v.listChanges(), instant, actual); err != nil {
		c.t.Errorf("violation of exact-restore: %s: %v", request, err)
	} else {
		c.exactCount.Add(1)
	}
	return false, nil
}

// readState leaves no view or clone, which would keep the state's blocks from being collected.
func (c *timelineChecker) readState(v *timelineVolume, node *testbed.Node, method accessMethod, at *varvev1.Instant) (blockVersions, error) {
	api, ctx := c.clients[node], harness.NewContext(c.t)
	attach := &varvev1.AttachVolumeRequest{Name: v.name, Node: node.Name, At: at}
	switch method {
	case accessByRestore:
		return v.restoreInPlace(api, at)
	case accessByClone:
		attach.Name, attach.At = fmt.Sprintf("%s-clone-%d", v.name, c.cloneCount.Add(1)), nil
		if _, err := api.CloneVolume(ctx, &varvev1.CloneVolumeRequest{Source: v.name, Name: attach.Name, At: at}); err != nil {
			return blockVersions{}, err
		}
	}
	attachment, err := api.AttachVolume(ctx, attach)
	if err != nil {
		return blockVersions{}, err
	}
	actual, readErr := v.readVersions(ctx, attachment.NbdUri)
	if method == accessByView {
		_, err = api.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: v.name, Views: true})
	} else if _, err = api.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: attach.Name, Force: true}); err == nil {
		// A deleted clone expires after its retention, which can be seconds.
		if _, err = api.PurgeVolume(ctx, &varvev1.PurgeVolumeRequest{Name: attach.Name}); status.Code(err) == codes.NotFound {
			err = nil
		}
	}
	return actual, errors.Join(readErr, err)
}
