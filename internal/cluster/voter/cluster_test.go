package voter

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	nodeEnvironmentVariable = "VARVE_TEST_VOTER_NODE"
	testTimeout             = 30 * time.Second
)

// TestMain also serves as the node process, so that tests can use real signals.
func TestMain(m *testing.M) {
	encoded, isNode := os.LookupEnv(nodeEnvironmentVariable)
	if !isNode {
		// Without the race detector, the tests wait for timers about half of the time. The command line overrides this default.
		if build, exists := debug.ReadBuildInfo(); exists && !slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
			_ = flag.Set("test.parallel", fmt.Sprint(2*runtime.GOMAXPROCS(0)))
		}
		os.Exit(m.Run())
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // The pipe closes when the test process exits.
		os.Exit(1)
	}()
	if err := runNodeProcess(encoded); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runNodeProcess(encoded string) error {
	var settings nodeSettings
	if err := json.Unmarshal([]byte(encoded), &settings); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	node, err := openNode(settings, os.Stderr)
	if err != nil {
		return err
	}
	if settings.SkipsAgent {
		return node.service.Run(ctx, node.catalog, node.agent)
	}
	return node.run(ctx)
}

type nodeSettings struct {
	Name                id.Node
	Address, Directory  string
	MarkerDirectory     string
	ListenAddress       string
	InitialVoters       []string
	InitTime            time.Time
	Credential          pki.Credential
	ReplacementDelay    time.Duration
	QuotaBytes          int64
	LogEvictionInterval time.Duration
	// BreakpointPath names a file. While that contains a changeKind, the leader plans nothing after such a change.
	BreakpointPath string
	// PartitionPath names the file of a partition, or is empty.
	PartitionPath string
	// Boot defaults to a random ID.
	Boot id.Boot
	// SkipsAgent keeps the process from claiming its node's name.
	SkipsAgent bool
}

func (s nodeSettings) waitAtBreakpoint(_ []string, logged slog.Attr) slog.Attr {
	for logged.Key == "change" {
		if content, _ := os.ReadFile(s.BreakpointPath); string(content) != logged.Value.String() {
			break
		}
		time.Sleep(minPollInterval)
	}
	return logged
}

type testNode struct {
	mux     *transport.Mux
	service *Service
	client  *catalog.Client
	catalog *catalog.Catalog
	agent   *membership.Agent
}

func connectClient(credential pki.Credential, config catalog.ClientConfig) (*catalog.Client, error) {
	return connectPartitionedClient(credential, config, partitionFilter{})
}

func connectPartitionedClient(credential pki.Credential, config catalog.ClientConfig, filter partitionFilter) (*catalog.Client, error) {
	tlsConfig, err := credential.NewClientConfig(pki.ServiceCatalogClient)
	if err != nil {
		return nil, err
	}
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		return filter.wrapConnection(transport.DialTLS(ctx, address, tlsConfig))
	}
	return catalog.Connect(config), nil
}

func openNode(settings nodeSettings, logOutput io.Writer) (node *testNode, err error) {
	logger := slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{ReplaceAttr: settings.waitAtBreakpoint})).With("node", settings.Name)
	listener, listenErr := net.Listen("tcp", cmp.Or(settings.ListenAddress, settings.Address))
	serverConfig, err := settings.Credential.NewServerConfig()
	if err := errors.Join(listenErr, err); err != nil {
		return nil, err
	}
	node = &testNode{mux: transport.NewMux(listener, serverConfig, logger)}
	self := membership.Node{Name: settings.Name, Address: settings.Address, Boot: cmp.Or(settings.Boot, id.NewRandom[id.Boot]())}
	filter := partitionFilter{boot: self.Boot, path: settings.PartitionPath}
	node.service, err = Open(Config{
		Self: self, InitialVoters: settings.InitialVoters, Directory: settings.Directory, Credential: settings.Credential,
		PeerListener: partitionedListener{node.mux.Listen(pki.ServiceCatalogPeer), filter}, ClientListener: node.mux.Listen(pki.ServiceCatalogClient),
		ReplacementDelay: settings.ReplacementDelay, QuotaBytes: settings.QuotaBytes, MarkerDirectory: settings.MarkerDirectory, Logger: logger,
		LogEvictionInterval: settings.LogEvictionInterval, InitTime: settings.InitTime,
	})
	if err != nil {
		return nil, err
	}
	node.client, err = connectPartitionedClient(settings.Credential, catalog.ClientConfig{
		ListVoters: node.service.ListAddresses, GetCatalogID: node.service.GetCatalogID, OnUnreachable: node.service.RequestDiscovery,
	}, filter)
	if err != nil {
		return nil, err
	}
	node.catalog = catalog.New(node.client)
	node.agent, err = membership.NewAgent(membership.AgentConfig{Self: self, Catalog: node.catalog, Directory: settings.Directory, Logger: logger})
	return node, err
}

func (n *testNode) run(ctx context.Context) error {
	serviceContext, stopService := context.WithCancel(context.Background())
	var serviceErr, agentErr error
	var group sync.WaitGroup
	group.Go(func() {
		defer stopService()
		serviceErr = n.service.Run(serviceContext, n.catalog, n.agent)
	})
	select {
	case <-serviceContext.Done():
	case <-n.service.Ready():
		agentErr = n.agent.Run(ctx)
	case <-ctx.Done():
	}
	stopService()
	group.Wait()
	n.client.Close()
	return errors.Join(serviceErr, agentErr, n.mux.Close())
}

// testCluster is a set of node processes, and one in-process node that observes them.
// The observer is draining, so it never becomes a voter.
type testCluster struct {
	*testNode
	t         testing.TB
	ctx       context.Context
	settings  []nodeSettings
	processes map[int]*exec.Cmd
	// staleBoots holds the last registered boot ID of each node before its newest start.
	staleBoots   map[int]id.Boot
	stopObserver func()
}

// newCluster starts only the observer, which has index nodeCount.
func newCluster(t testing.TB, voterCount, nodeCount int, replacementDelay time.Duration) *testCluster {
	testenv.SkipIfShort(t)
	authority, err := pki.NewAuthority("test")
	require.NoError(t, err)
	credential, err := authority.Issue(pki.RoleNode, "node", time.Hour)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, processes: map[int]*exec.Cmd{}, staleBoots: map[int]id.Boot{}}
	addresses, directory := testenv.AllocateAddresses(t, nodeCount+1), testenv.CreateClusterDirectory(t)
	for index, address := range addresses {
		name := fmt.Sprintf("n-%d", index)
		c.settings = append(c.settings, nodeSettings{
			Name: id.Node(name), Address: address, Directory: filepath.Join(directory, name), BreakpointPath: filepath.Join(directory, "breakpoint"),
			InitialVoters: addresses[:voterCount], Credential: credential, ReplacementDelay: replacementDelay,
			MarkerDirectory: filepath.Join(directory, name+".markers"), InitTime: credential.GetAuthorityCreationTime(),
		})
	}
	c.startObserver()
	t.Cleanup(func() {
		c.stopObserver()
		for index := range c.processes {
			c.killNodes(index)
		}
	})
	return c
}

func startCluster(t testing.TB, voterCount, nodeCount int, replacementDelay time.Duration) *testCluster {
	c := newCluster(t, voterCount, nodeCount, replacementDelay)
	c.formCatalog()
	return c
}

func (c *testCluster) formCatalog() {
	voterCount, nodeCount := len(c.settings[0].InitialVoters), len(c.settings)-1
	c.startNodes(c.listIndexes()...)
	c.waitUntilUp(append(c.listIndexes(), nodeCount)...)
	require.NoError(c.t, c.agent.SetState(c.ctx, c.settings[nodeCount].Name, membership.Draining))
	c.waitForVoters(c.listIndexes()[:voterCount]...)
}

func (c *testCluster) startObserver() {
	var node *testNode
	var err error
	// A child that a parallel test forks keeps the previous observer's listener bound until its exec.
	c.waitUntil("the observer's address is free", func() bool {
		node, err = openNode(c.settings[len(c.settings)-1], c.t.Output())
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.run(ctx) }()
	c.testNode = node
	c.stopObserver = sync.OnceFunc(func() {
		cancel()
		require.NoError(c.t, <-result)
	})
}

// listIndexes returns the indexes of all node processes but the excluded ones.
func (c *testCluster) listIndexes(excluded ...int) (indexes []int) {
	for index := range len(c.settings) - 1 {
		if !slices.Contains(excluded, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (c *testCluster) getNode(index int) membership.Node {
	node, _ := c.agent.GetSnapshot().GetNode(c.settings[index].Name)
	return node
}

func (c *testCluster) startNodes(indexes ...int) {
	for _, index := range indexes {
		encoded, err := json.Marshal(c.settings[index])
		require.NoError(c.t, err)
		command := exec.Command(os.Args[0])
		// A data race ends the process, which killNodes reports. The other settings save processor time.
		command.Env = append(os.Environ(), nodeEnvironmentVariable+"="+string(encoded), "GORACE=atexit_sleep_ms=0 halt_on_error=1",
			"GODEBUG=tlsmlkem=0", "GOGC=400", "GOMAXPROCS=2")
		command.Stderr = c.t.Output()
		_, err = command.StdinPipe()
		require.NoError(c.t, err)
		c.staleBoots[index] = c.getNode(index).Boot
		require.NoError(c.t, command.Start())
		c.processes[index] = command
	}
}

func (c *testCluster) signalNodes(sent syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		require.NoError(c.t, c.processes[index].Process.Signal(sent))
	}
}

// killNodes also fails the test if a process had already exited.
func (c *testCluster) killNodes(indexes ...int) {
	c.signalNodes(syscall.SIGKILL, indexes...)
	for _, index := range indexes {
		require.Equal(c.t, -1, c.waitForExit(index), "exit code of node %d", index)
	}
}

func (c *testCluster) waitForExit(index int) (exitCode int) {
	command := c.processes[index]
	delete(c.processes, index)
	defer time.AfterFunc(testTimeout, func() { _ = command.Process.Kill() }).Stop()
	_ = command.Wait() // The exit code carries the result.
	return command.ProcessState.ExitCode()
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, 10*time.Millisecond, description)
}

func (c *testCluster) waitUntilUp(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		c.waitUntil(fmt.Sprintf("node %d is up", index), func() bool {
			node := c.getNode(index)
			return node.Up && node.Boot != c.staleBoots[index]
		})
	}
}

func (c *testCluster) waitForVoters(indexes ...int) {
	c.t.Helper()
	var names []id.Node
	var addresses []string
	for _, index := range indexes {
		names, addresses = append(names, c.settings[index].Name), append(addresses, c.settings[index].Address)
	}
	slices.Sort(addresses)
	c.waitUntil(fmt.Sprintf("the voters are %v", names), func() bool {
		return slices.Equal(names, c.agent.GetSnapshot().ListVoters()) && slices.Equal(addresses, c.service.ListAddresses())
	})
}

func (c *testCluster) waitUntilBlockedBy(indexes ...int) {
	c.t.Helper()
	var names []string
	for _, index := range indexes {
		names = append(names, string(c.settings[index].Name))
	}
	c.waitUntil(fmt.Sprintf("the catalog waits for %v", names), func() bool {
		return slices.Equal(names, c.service.GetStatus(c.ctx).WaitingFor)
	})
}

func (c *testCluster) findLeader() (index int) {
	c.waitUntil("a leader answers", func() bool {
		leader, _ := c.service.pollVoters(c.ctx, true).findLeader()
		index = slices.IndexFunc(c.settings, func(settings nodeSettings) bool { return settings.Name == leader.Process.Node })
		return index >= 0
	})
	return index
}

func (c *testCluster) clearDisks(indexes ...int) {
	for _, index := range indexes {
		require.NoError(c.t, os.RemoveAll(c.settings[index].Directory))
	}
}

// reinstallMachines also erases the markers.
func (c *testCluster) reinstallMachines(indexes ...int) {
	c.clearDisks(indexes...)
	for _, index := range indexes {
		require.NoError(c.t, os.RemoveAll(c.settings[index].MarkerDirectory))
	}
}

// copyDisks returns a function that reverts the directories of stopped nodes to their present content.
func (c *testCluster) copyDisks(indexes ...int) (revert func()) {
	copies := map[int]string{}
	for _, index := range indexes {
		copies[index] = c.t.TempDir()
		require.NoError(c.t, os.CopyFS(copies[index], os.DirFS(c.settings[index].Directory)))
	}
	return func() {
		c.clearDisks(indexes...)
		for index, directory := range copies {
			require.NoError(c.t, os.CopyFS(c.settings[index].Directory, os.DirFS(directory)))
		}
	}
}

func (c *testCluster) createVolume(name string) catalog.Volume {
	c.t.Helper()
	volume, err := c.catalog.CreateVolume(c.ctx, catalog.Volume{Name: name})
	require.NoError(c.t, err)
	return volume
}

func (c *testCluster) requireVolumes(expected ...string) {
	c.t.Helper()
	volumes, err := c.catalog.ListVolumes(c.ctx)
	require.NoError(c.t, err)
	var names []string
	for _, volume := range volumes {
		names = append(names, volume.Name)
	}
	require.ElementsMatch(c.t, expected, names)
}

func (c *testCluster) waitUntilFollowing(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		c.waitUntil(fmt.Sprintf("node %d follows a leader", index), func() bool { return c.fetchNodeReport(index).IsFollowing })
	}
}
