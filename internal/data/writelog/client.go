package writelog

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// SendPolicy trades write latency against network and disk traffic. It does not
// affect durability. A zero field selects its default. See journal/log-send-policy.md.
type SendPolicy struct {
	// SmallSendCount fixes the number of members, 3 to 5, that first receive a small batch. By
	// default it is 3, or 4 while the members' latencies vary and the node is lightly loaded.
	SmallSendCount int
	// AvoidLocalCopy makes the writer's node a member only if fewer than five others answer, or three of those would share a zone.
	// That saves a sync per write on the local disk. It is off because it adds a network copy and
	// about 10% of commit latency. Turn it on where the local disk is much slower than the others
	// or has an IOPS quota. See "A local copy or none" in journal/log-send-policy.md.
	AvoidLocalCopy bool
}

// Validate returns an error if SmallSendCount is out of range.
func (p SendPolicy) Validate() error {
	if count := p.SmallSendCount; count != 0 && (count < quorumSize || count > maxMemberCount) {
		return fmt.Errorf("log send count is %d, expected %d to %d", count, quorumSize, maxMemberCount)
	}
	return nil
}

// ClientConfig configures a Client. Endpoint, Catalog, Members and Clock are required.
type ClientConfig struct {
	Endpoint *transport.Endpoint
	Catalog  *catalog.Catalog
	Members  membership.View
	// Clock is the one that timestamps the requests.
	Clock      clock.Tracker
	Policy     SendPolicy
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Client recovers, reads and writes logs. It is safe for concurrent use.
type Client struct {
	endpoint *transport.Endpoint
	catalog  *catalog.Catalog
	members  membership.View
	clock    clock.Tracker
	policy   SendPolicy
	logger   *slog.Logger
	metrics  clientMetrics
	waits    waitRegistry
	pauses   *catalog.Collection[pauseList]

	pipeline       pipeline
	confirmations  confirmationQueue
	turnover       turnoverTracker
	trackers       [batchKindCount]*peerlatency.Tracker
	fourthCopyGain fourthCopyGain
}

type clientMetrics struct {
	commitSeconds                   prometheus.Histogram
	appends                         prometheus.Counter
	hedgedSends                     prometheus.Counter
	openedSegments                  prometheus.Counter
	recoveries                      prometheus.Counter
	confirmationRounds, clockChecks prometheus.Counter
}

// NewClient returns the client of one node.
func NewClient(config ClientConfig) *Client {
	factory := promauto.With(config.Registerer)
	c := &Client{
		endpoint: config.Endpoint,
		catalog:  config.Catalog,
		members:  config.Members,
		clock:    config.Clock,
		pauses:   catalog.NewCollection[pauseList](config.Catalog, pauseCollectionName),
		policy:   config.Policy,
		logger:   cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		metrics: clientMetrics{
			commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
				Name: "varve_writelog_commit_seconds", Help: "Time from sending a batch to its third acknowledgement.",
				Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16),
			}),
			appends: factory.NewCounter(prometheus.CounterOpts{
				Name: "varve_writelog_appends_total", Help: "Copies of batches sent to members.",
			}),
			hedgedSends: factory.NewCounter(prometheus.CounterOpts{
				Name: "varve_writelog_hedged_sends_total", Help: "Appends sent because an earlier one was late or failed.",
			}),
			openedSegments: factory.NewCounter(prometheus.CounterOpts{
				Name: "varve_writelog_opened_segments_total", Help: "Segments that this node's writers opened.",
			}),
			confirmationRounds: factory.NewCounter(prometheus.CounterOpts{
				Name: "varve_writelog_confirmation_rounds_total", Help: "Rounds in which members were asked to confirm a writer for its reads.",
			}),
			clockChecks: factory.NewCounter(prometheus.CounterOpts{
				Name: "varve_writelog_clock_checks_total", Help: "Checks of this node's clock after a late append or a member's different time.",
			}),
			recoveries: factory.NewCounter(prometheus.CounterOpts{
				Name: "varve_writelog_recoveries_total", Help: "Logs that this node sealed and closed.",
			}),
		},
	}
	c.confirmations.startRoundsFunc = c.confirmations.startRounds
	for kind, policy := range hedgePolicies {
		c.trackers[kind] = peerlatency.NewTracker(policy)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_writelog_waiting_operations", Help: "Recoveries and log reads that wait for unreachable members.",
	}, func() float64 { return float64(len(c.ListWaits())) })
	return c
}

func (c *Client) isDestroyed(name id.Node) bool {
	node, _ := c.members.GetSnapshot().GetNode(name)
	return node.State == membership.Destroyed
}

// getRegisteredMember returns the process that a request to name reaches, unless a later one has replaced it by then.
func (c *Client) getRegisteredMember(name id.Node) catalog.Member {
	node, _ := c.members.GetSnapshot().GetNode(name)
	return catalog.Member{Node: name, Boot: node.Boot}
}

// notifyMembers sends a trim or drop request without waiting. Server.Run compensates for lost ones.
func (c *Client) notifyMembers(members []catalog.Member, method transport.Method, request position) {
	message := appendPosition(nil, request)
	for _, member := range members {
		_ = c.endpoint.Send(member.Node, method, func([]byte, error) {}, message)
	}
}

// FreeRecords tells the members what was published or dropped between two committed records
// of a volume. It does not block. Without the call, they find out within two sweep intervals.
func (c *Client) FreeRecords(previous, latest catalog.Volume) {
	if latest.ID != previous.ID || latest.Revision <= previous.Revision {
		return
	}
	for _, segment := range previous.Segments {
		if !slices.ContainsFunc(latest.Segments, func(other catalog.Segment) bool { return other.ID == segment.ID }) {
			c.notifyMembers(segment.Members, dropMethod, position{segment: segment.ID})
		} else if latest.PublishedSequence > previous.PublishedSequence {
			c.notifyMembers(segment.Members, trimMethod, position{segment.ID, latest.PublishedSequence})
		}
	}
}
