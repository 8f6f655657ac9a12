package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

const (
	// controllerKey selects the node that changes the table.
	controllerKey = 0x706c6163656d6e74
	// initialNodeTimeout is how long the first table waits for InitialNodeCount
	// nodes once three are up.
	initialNodeTimeout = 10 * time.Second
	// maxJoinTimeout exceeds the 2 s in which a waiting node notices a new catalog.
	maxJoinTimeout = 3 * time.Second
	// maxFirstTableDelay bounds the wait for the first table while nodes keep joining.
	maxFirstTableDelay = 30 * time.Second
	// batchDelayPerNode times the node count is how long changes accumulate
	// before a new table, since every node receives each table.
	batchDelayPerNode = 10 * time.Millisecond
	// partialDelistFactor times the batch delay is the interval of tables that
	// delist only some of the former holders. Each table interrupts running repairs.
	partialDelistFactor   = 20
	minPartialDelistDelay = 5 * time.Second
	// A table that only changes capacities waits capacityDelay, or capacityDelayWhileDown while a node is down. At a cold
	// start the nodes register their new capacities one by one, and each table in between would move data.
	capacityDelay, capacityDelayWhileDown = 10 * time.Second, 5 * time.Minute
	// lossCheckInterval separates the calls of ListLosses while a replacement is postponed.
	lossCheckInterval = 5 * time.Second
)

// ControllerConfig configures a Controller.
type ControllerConfig struct {
	Self    id.Node
	Catalog *catalog.Catalog
	Members membership.View
	Tables  *Cache
	// PartitionCount and InitialNodeCount apply to the first table only.
	PartitionCount   int
	InitialNodeCount int
	// JoinTimeoutPerNode times the node count is how long the first table waits for one more node.
	JoinTimeoutPerNode time.Duration
	// GetDownTimeout returns how long a node may be down and remain an owner.
	GetDownTimeout func() time.Duration
	// GetRequiredCapacity, if set, returns the capacity that all copies take, or zero if that is unknown.
	GetRequiredCapacity func() uint64
	// ListLosses, if set, returns the nodes that are known to have lost copies since the pool was last repaired.
	ListLosses func() []id.Node
	// ReadClusterTime is the clock of membership.Node.MaintenanceEnd. The default is time.Now.
	ReadClusterTime func() time.Time
	Logger          *slog.Logger
}

// Controller changes the table when nodes join, drain or stay down. It runs on
// every node and is active on one. Several active controllers are harmless,
// since each change is a compare-and-swap on the version.
type Controller struct {
	config ControllerConfig
	// Each of these is the time since which that change is due, or zero.
	reassignSince, delistSince time.Time
	// registeredCount is the number of nodes since lastRegistration, before the first table.
	registeredCount  int
	lastRegistration time.Time
}

// NewController returns a controller that does nothing until Run.
func NewController(config ControllerConfig) *Controller {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.ReadClusterTime == nil {
		config.ReadClusterTime = time.Now
	}
	if config.ListLosses == nil {
		config.ListLosses = func() []id.Node { return nil }
	}
	return &Controller{config: config}
}

// Run controls the table whenever this node is selected. It returns nil when ctx ends.
func (c *Controller) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := c.config.Members.Changed()
		if c.isSelected() {
			if err := c.controlWhileSelected(ctx); err != nil && ctx.Err() == nil {
				return fmt.Errorf("placement controller: %w", err)
			}
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (c *Controller) isSelected() bool {
	return c.config.Members.GetSnapshot().SelectCoordinator(controllerKey) == c.config.Self
}

var errNotSelected = errors.New("another node controls placement")

func (c *Controller) controlWhileSelected(ctx context.Context) error {
	c.reassignSince, c.delistSince = time.Time{}, time.Time{}
	group, ctx := errgroup.WithContext(ctx)
	updates := make(chan map[id.Node]Release, 1)
	group.Go(func() error {
		return newReleaseCollection(c.config.Catalog).Watch(ctx, "", func(records map[string]catalog.Record[Release]) {
			releases := make(map[id.Node]Release, len(records))
			for author, record := range records {
				releases[id.Node(author)] = record.Value
			}
			select {
			case <-updates: // Superseded.
			default:
			}
			updates <- releases
		})
	})
	group.Go(func() error { return c.reconcileOnChanges(ctx, updates) })
	if err := group.Wait(); !errors.Is(err, errNotSelected) {
		return err
	}
	return nil
}

func (c *Controller) reconcileOnChanges(ctx context.Context, updates <-chan map[id.Node]Release) error {
	var releases map[id.Node]Release
	for {
		membersChanged, tableChanged := c.config.Members.Changed(), c.config.Tables.Changed()
		if !c.isSelected() {
			return errNotSelected
		}
		next, deadline, err := c.planChange(releases, time.Now())
		if err == nil && next != nil {
			err = c.publishTable(ctx, next)
		}
		if err != nil {
			return err
		}
		var timeout <-chan time.Time
		if !deadline.IsZero() {
			timeout = time.After(time.Until(deadline))
		}
		select {
		case <-membersChanged:
		case <-tableChanged:
		case releases = <-updates:
		case <-timeout:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// planChange returns the next table, or the time at which one may become due
// without any other event.
func (c *Controller) planChange(releases map[id.Node]Release, now time.Time) (next *Table, deadline time.Time, err error) {
	table := c.config.Tables.GetTable()
	if table == nil {
		return c.planFirstTable(now)
	}
	current := table.listTargetNodes()
	members := c.config.Members.GetSnapshot()
	clusterTime := c.config.ReadClusterTime()
	postponedUntil := table.FindPostponedNodes(members, c.config.ListLosses(), clusterTime)
	for name, end := range postponedUntil {
		postponedUntil[name] = now.Add(end.Sub(clusterTime))
	}
	selection := selectNodesTogether(current, members, c.config.GetDownTimeout(), postponedUntil, now)
	if table.CountFormerHolders() > MaxTargetCount*table.GetPartitionCount() {
		selection.postponeJoins(current)
	}
	batchDelay := time.Duration(len(selection.nodes)) * batchDelayPerNode

	isRelaxed, dependsOnFill := c.planZoneRelaxation(table, selection)
	needsReassign := len(selection.nodes) >= OwnerCount && (!slices.Equal(selection.nodes, current) || isRelaxed != table.isZoneLimitRelaxed)
	reassignAt := trackDeadline(&c.reassignSince, needsReassign, now, max(batchDelay, selection.computeCapacityDelay(current)))
	if needsReassign && !now.Before(reassignAt) {
		base := *table
		base.isZoneLimitRelaxed = isRelaxed
		next, err = base.Reassign(selection.nodes, selection.suspended, selection.down...)
		return next, time.Time{}, err
	}
	deadline = getEarliest(selection.expiry, reassignAt)
	if dependsOnFill {
		deadline = getEarliest(deadline, now.Add(fillCheckInterval))
	}
	if len(postponedUntil) > 0 {
		deadline = getEarliest(deadline, now.Add(lossCheckInterval))
	}
	if table.CountFormerHolders() == 0 {
		return nil, deadline, nil
	}
	next = table.delistReleased(releases)
	canDelist := next.CountFormerHolders() < table.CountFormerHolders()
	delistAt := trackDeadline(&c.delistSince, canDelist, now, max(partialDelistFactor*batchDelay, minPartialDelistDelay))
	if canDelist && (next.CountFormerHolders() == 0 || !now.Before(delistAt)) {
		return next, time.Time{}, nil
	}
	return nil, getEarliest(deadline, delistAt), nil
}

// computeCapacityDelay returns zero unless s differs from current in capacities and in nothing else.
func (s *nodeSelection) computeCapacityDelay(current []Node) time.Duration {
	hasSameNodes := slices.EqualFunc(s.nodes, current, func(a, b Node) bool { return a.Name == b.Name && a.Zone == b.Zone })
	switch {
	case !hasSameNodes || slices.Equal(s.nodes, current):
		return 0
	case len(s.down) > 0:
		return capacityDelayWhileDown
	default:
		return capacityDelay
	}
}

// planFirstTable waits until nodes have stopped joining, because a second table would
// reassign nearly every partition of a first one that has only a few of them.
func (c *Controller) planFirstTable(now time.Time) (*Table, time.Time, error) {
	members := c.config.Members.GetSnapshot()
	if members.CountNodes() != c.registeredCount {
		c.registeredCount, c.lastRegistration = members.CountNodes(), now
	}
	nodes := selectNodes(nil, members, 0, nil, now).nodes
	deadline := trackDeadline(&c.reassignSince, len(nodes) >= OwnerCount, now, initialNodeTimeout)
	if len(nodes) < OwnerCount {
		return nil, deadline, nil
	}
	if len(nodes) >= c.config.InitialNodeCount {
		joinTimeout := min(time.Duration(len(nodes))*c.config.JoinTimeoutPerNode, maxJoinTimeout)
		deadline = getEarliest(c.lastRegistration.Add(joinTimeout), c.reassignSince.Add(maxFirstTableDelay))
	}
	if now.Before(deadline) {
		return nil, deadline, nil
	}
	table, err := NewTable(c.config.PartitionCount, nodes)
	return table, time.Time{}, err
}

// trackDeadline records in since when isDue became true. It returns that time
// plus delay, or zero while isDue is false.
func trackDeadline(since *time.Time, isDue bool, now time.Time, delay time.Duration) time.Time {
	if !isDue {
		*since = time.Time{}
		return time.Time{}
	}
	if since.IsZero() {
		*since = now
	}
	return since.Add(delay)
}

// publishTable stores next unless another controller has stored that version,
// and waits until the cache has it.
func (c *Controller) publishTable(ctx context.Context, next *Table) error {
	c.reassignSince, c.delistSince = time.Time{}, time.Time{}
	_, err := c.config.Catalog.Transact(ctx, func(tx *catalog.Transaction) error { return writeTable(c.config.Catalog, tx, next) })
	if err == nil {
		c.config.Logger.Info("published placement table", "version", next.Version,
			"node_count", len(next.listTargetNodes()), "former_holder_count", next.CountFormerHolders())
	} else if !errors.Is(err, catalog.ErrConflict) {
		return err
	}
	_, err = c.config.Tables.WaitForVersion(ctx, next.Version)
	return err
}
