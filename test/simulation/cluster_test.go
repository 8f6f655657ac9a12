package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

const (
	partitionCount = 16
	// pacedNodeCount is a size at which puts are paced over seconds and share their syncs.
	pacedNodeCount = 17
)

// lossPattern matches the problems of a status that no wait can end.
var lossPattern = regexp.MustCompile("records are lost|found no copy")

// settings are the same on all nodes of a cluster.
type settings struct {
	nodeCount        int
	cacheBytes       int
	directQueueBytes uint64
	initialVersion   version.Cluster
	usesTLSForData   bool
	tailSettings
}

// cluster is a set of machines and its operator's client. One goroutine at a time may change it.
type cluster struct {
	*simulation
	settings
	name     string
	random   *rand.Rand
	joinPath string
	config   config.Cluster
	client   *client.Client
	catalog  *catalogGroup
	machines []*machine
	// clientMachines run client-only nodes, and are not in machines.
	clientMachines []*machine
	// addressCount counts the addresses that were ever used. freeAddresses are those without a machine.
	addressCount  int
	freeAddresses []string
	// healthyTime is that of the last healthy status.
	healthyTime time.Time
	// hasMaxVersion is set once a status has reported version.MaxCluster.
	hasMaxVersion bool
	// hasRestoredCatalog means that a backup may have returned a node to the state of draining in this round.
	hasRestoredCatalog bool
	restores           restoreLog
}

func (s *simulation) newCluster(name string, mayUpgrade bool) *cluster {
	random := newRandom(s.random.Uint64())
	c := &cluster{simulation: s, name: name, random: random, settings: settings{
		nodeCount:        selectElement(random, 5, 5, 5, 6, 6, 7, 8),
		cacheBytes:       selectElement(random, 256<<10, 256<<10, 8<<20),
		directQueueBytes: selectElement[uint64](random, 12<<10, 1536<<10),
		initialVersion:   selectElement(random, version.MinCluster, version.MaxCluster, version.MaxCluster),
		usesTLSForData:   random.IntN(16) == 0,
		tailSettings:     drawTailSettings(random),
	}}
	if !mayUpgrade {
		c.initialVersion = version.MaxCluster
	}
	if random.IntN(40) == 0 {
		c.nodeCount = pacedNodeCount
	}
	s.logEvent("cluster %s: %+v", name, c.settings)
	var addresses []string
	for index := range c.nodeCount {
		added := c.newMachine(id.Node(fmt.Sprintf("%s-%d", name, index)))
		c.machines, addresses = append(c.machines, added), append(addresses, added.address)
	}
	join, configuration, err := config.NewCluster(config.InitOptions{Name: name, Voters: addresses[:config.VoterCount], PartitionCount: partitionCount})
	s.requireNoError(err, "create the configuration")
	directory := filepath.Join(s.directory, name)
	s.requireNoError(config.InitCluster(directory, join, configuration), "write the configuration")
	c.config, c.joinPath = configuration, filepath.Join(directory, config.JoinFileName)
	c.client, err = client.NewWithDialer(configuration, s.operator.Dial)
	s.requireNoError(err, "create the client")
	c.catalog = newCatalogGroup(c.listNames()[:config.VoterCount])
	return c
}

func (c *cluster) String() string { return c.name }

func (c *cluster) listNames() []string { return listMachineNames(c.machines) }

func listMachineNames(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, string(m.name))
	}
	return names
}

// allocateAddress prefers an address that another machine had before.
func (c *cluster) allocateAddress() (address string) {
	if len(c.freeAddresses) > 0 {
		address, c.freeAddresses = c.freeAddresses[0], c.freeAddresses[1:]
		return address
	}
	c.addressCount++
	return fmt.Sprintf("%s%d.invalid:7400", c.name, c.addressCount-1)
}

func (c *cluster) selectPeer() *cluster {
	return selectElement(c.random, slices.DeleteFunc(slices.Clone(c.clusters), func(other *cluster) bool { return other == c })...)
}

func (c *cluster) startCluster() {
	applySteps(c.machines, (*machine).startNode)
	c.waitUntilHealthy()
}

func (c *cluster) stopCluster() {
	c.requireNoError(c.client.Close(), "close the client")
	stopNodes(c.machines)
}

// waitUntilHealthy returns the first status that is healthy and shows all nodes as up.
func (c *cluster) waitUntilHealthy() (status *varvev1.ClusterStatus) {
	err := c.retryUntilTimeout(func(ctx context.Context) (err error) {
		status, err = c.client.GetStatus(ctx, &varvev1.GetStatusRequest{})
		if slices.ContainsFunc(status.GetProblems(), lossPattern.MatchString) {
			c.failRun("cluster %s has lost data: %q", c.name, status.Problems)
		}
		c.removeUnreadableSuperblocks(status.GetProblems())
		isNotUp := func(node *varvev1.NodeStatus) bool {
			return node.State != "up" && (node.State != "draining" || !c.hasRestoredCatalog)
		}
		nodes := slices.Concat(status.GetNodes(), status.GetClientNodes())
		if err == nil && (!status.Healthy || len(nodes) != len(c.machines)+len(c.clientMachines) || slices.ContainsFunc(nodes, isNotUp)) {
			return fmt.Errorf("%d nodes, problems %q, warnings %q", len(nodes), status.Problems, status.Warnings)
		}
		return err
	})
	if err != nil {
		// A violation or a lost block explains more than the stall that it has caused.
		c.interruptWorkloads()
		_ = c.retryUntilTimeout(c.scrubOnce)
	}
	c.requireNoError(err, "wait until cluster "+c.name+" is healthy")
	c.logEvent("cluster %s: healthy", c.name)
	c.healthyTime, c.hasMaxVersion = time.Now(), status.ClusterVersion == uint64(version.MaxCluster)
	return status
}

// scrubOnce fails the run if a retained block has no copy.
func (c *cluster) scrubOnce(ctx context.Context) error {
	result, err := c.client.Scrub(ctx, &varvev1.ScrubRequest{})
	if result.GetLostBlockCount() > 0 {
		c.failRun("cluster %s has lost blocks: %v", c.name, result)
	}
	if err == nil && (len(result.Warnings) > 0 || len(result.Problems) > 0 || result.UnavailableBlockCount > 0) {
		return fmt.Errorf("the scrub is incomplete: %v", result)
	}
	c.addCount("scrubbed blocks", int(result.GetCheckedBlockCount()))
	c.logEvent("cluster %s: scrub: %v", c.name, result)
	return err
}
