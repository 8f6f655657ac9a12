// Package devcluster runs clusters on one machine, with one process per node.
//
// No supervisor process exists: all state is in one directory, and every operation
// can be repeated after an interruption.
//
// Invariants:
//   - A node keeps its name and ports for the lifetime of the directory, and its data
//     directory holds nothing that this package needs.
//   - A signal reaches only a process that this package started, even after PID reuse or a reboot.
package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/devcluster/wan"
	"github.com/varve-storage/varve/internal/volumes/migration"
)

const (
	// DefaultClusterName is the name of the only cluster unless Options names others.
	DefaultClusterName = "a"

	maxTotalNodeCount = 2000
	maxRoundTrip      = 500 * time.Millisecond
	manifestFileName  = "dev.yaml"
	lockFileName      = "dev.lock"
)

// Options describes the clusters. A zero field selects the value that the directory
// already has, or the default for a new directory.
type Options struct {
	ClusterNames []string
	// NodeCount is the number of nodes per cluster. A larger number than before adds nodes.
	NodeCount int
	// ClientNodeCount is the same for client-only nodes.
	ClientNodeCount int
	// PartitionCount is the size of the placement table. It applies only to a new directory.
	PartitionCount int
	// NodeArguments are appended to every `varve node run` command.
	NodeArguments []string
	// WAN shapes the traffic between each pair of clusters. Without it they connect directly.
	WAN wan.Shape
}

// Node is the fixed identity of one node.
type Node struct {
	Cluster        string  `json:"cluster"`
	Name           id.Node `json:"name"`
	Voter          bool    `json:"voter"`
	IsClientOnly   bool    `json:"client_only,omitempty"`
	Address        string  `json:"address"`
	MetricsAddress string  `json:"metrics_address"`
}

// manifest is the content of dev.yaml.
type manifest struct {
	FormatVersion   int       `json:"format_version"`
	ClusterNames    []string  `json:"clusters"`
	NodeCount       int       `json:"node_count"`
	ClientNodeCount int       `json:"client_node_count,omitempty"`
	PartitionCount  int       `json:"partition_count"`
	NodeArguments   []string  `json:"node_arguments,omitempty"`
	Nodes           []Node    `json:"nodes"`
	WAN             wan.Shape `json:"wan,omitzero"`
	Links           []link    `json:"links,omitempty"`
	IsPaired        bool      `json:"paired,omitempty"`
}

// Environment is a directory with one or more local clusters.
type Environment struct {
	directory string
	manifest  manifest
}

// Validate checks the options without using the disk.
func (o Options) Validate() error {
	for index, name := range o.ClusterNames {
		if err := cmp.Or(id.ValidateName(name), id.ValidateName(string(formatNodeName(name, o.NodeCount)))); err != nil {
			return err
		}
		if slices.Contains(o.ClusterNames[:index], name) {
			return fmt.Errorf("cluster name %q is given twice", name)
		}
	}
	if limit := maxTotalNodeCount / max(len(o.ClusterNames), 1); o.NodeCount != 0 && (o.NodeCount < config.VoterCount || o.NodeCount > limit) {
		return fmt.Errorf("node count %d is not between %d (the number of voters) and %d", o.NodeCount, config.VoterCount, limit)
	}
	if limit := maxTotalNodeCount / max(len(o.ClusterNames), 1); o.ClientNodeCount < 0 || o.ClientNodeCount > limit {
		return fmt.Errorf("client-only node count %d is not between 0 and %d", o.ClientNodeCount, limit)
	}
	if rate := o.WAN.BitsPerSecond; rate != 0 && (rate < migration.MinBitsPerSecond || rate > migration.MaxBitsPerSecond) || o.WAN.RoundTrip > maxRoundTrip {
		return fmt.Errorf("a link needs a rate between 1Mbit and 10Tbit and a round trip of at most %s, not %d bits per second and %s", maxRoundTrip, rate, o.WAN.RoundTrip)
	}
	if o.PartitionCount != 0 {
		return placement.ValidatePartitionCount(o.PartitionCount)
	}
	return nil
}

// Open loads an existing directory. If there is none, the error wraps fs.ErrNotExist.
func Open(directory string) (*Environment, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	e := &Environment{directory: directory}
	if err := config.ReadFile(e.getPath(manifestFileName), &e.manifest); err != nil {
		return nil, fmt.Errorf("%s holds no usable local cluster: %w; `varve dev up --dir DIR` creates one", directory, err)
	}
	return e, nil
}

// Prepare creates or updates the configuration in directory. It starts no process.
func Prepare(directory string, options Options) (*Environment, error) {
	directory, err := filepath.Abs(directory)
	if err := cmp.Or(err, options.Validate()); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	e := &Environment{directory: directory}
	return e, runWithLock(e.getPath(lockFileName), func(*os.File) error {
		if err := e.loadOrInitializeManifest(options); err != nil {
			return err
		}
		if err := e.applyOptions(options); err != nil {
			return err
		}
		if err := config.WriteFile(e.getPath(manifestFileName), e.manifest); err != nil {
			return err
		}
		return e.writeCredentials()
	})
}

// GetConfigPath returns the path of the administrator's client configuration.
func (e *Environment) GetConfigPath() string { return e.getPath(config.ClientFileName) }

// GetNode returns the node or link with the given name.
func (e *Environment) GetNode(name id.Node) (Node, error) {
	nodes := e.listProcesses()
	index := slices.IndexFunc(nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Node{}, fmt.Errorf("%s has no node %q; `varve dev status` lists the nodes", e.directory, name)
	}
	return nodes[index], nil
}

func (e *Environment) loadOrInitializeManifest(options Options) error {
	if err := config.ReadFile(e.getPath(manifestFileName), &e.manifest); err == nil {
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", e.getPath(manifestFileName), err)
	}
	if _, err := os.Lstat(e.GetConfigPath()); err == nil {
		return fmt.Errorf("%s exists and does not belong to a local cluster; choose another directory", e.GetConfigPath())
	}
	e.manifest = manifest{
		FormatVersion:  config.FormatVersion,
		ClusterNames:   options.ClusterNames,
		PartitionCount: cmp.Or(options.PartitionCount, choosePartitionCount(options.NodeCount)),
	}
	if len(options.ClusterNames) == 0 {
		e.manifest.ClusterNames = []string{DefaultClusterName}
	}
	return nil
}

// choosePartitionCount returns a power of two that gives a node about as many partitions as in a large cluster.
func choosePartitionCount(nodeCount int) int {
	const partitionsPerNode = 32
	count := 256
	for count < min(nodeCount*partitionsPerNode, config.DefaultPartitionCount) {
		count *= 2
	}
	return count
}

func (e *Environment) applyOptions(options Options) error {
	m := &e.manifest
	if len(options.ClusterNames) > 0 && !slices.Equal(options.ClusterNames, m.ClusterNames) {
		return fmt.Errorf("%s holds the clusters %s; omit --clusters or choose another directory", e.directory, strings.Join(m.ClusterNames, ","))
	}
	nodeCount := cmp.Or(options.NodeCount, m.NodeCount, config.VoterCount)
	if nodeCount < m.NodeCount {
		return fmt.Errorf("%s has %d nodes per cluster, more than %d; omit --nodes or choose another directory", e.directory, m.NodeCount, nodeCount)
	}
	if len(options.NodeArguments) > 0 {
		m.NodeArguments = options.NodeArguments
	}
	var added []Node
	for _, cluster := range m.ClusterNames {
		for index := m.NodeCount; index < nodeCount; index++ {
			added = append(added, Node{Cluster: cluster, Name: formatNodeName(cluster, index), Voter: index < config.VoterCount})
		}
		for index := m.ClientNodeCount; index < options.ClientNodeCount; index++ {
			added = append(added, Node{Cluster: cluster, Name: formatNodeName(cluster+".client", index), IsClientOnly: true})
		}
	}
	addresses, err := allocateAddresses(2 * len(added))
	if err != nil {
		return err
	}
	for index, node := range added {
		node.Address, node.MetricsAddress = addresses[2*index], addresses[2*index+1]
		m.Nodes = append(m.Nodes, node)
	}
	m.NodeCount, m.ClientNodeCount = nodeCount, max(m.ClientNodeCount, options.ClientNodeCount)
	return e.applyLinkOptions(options)
}

// writeCredentials initializes each cluster once, and then writes the combined client configuration.
func (e *Environment) writeCredentials() error {
	if _, err := os.Stat(e.GetConfigPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var combined config.Client
	for _, name := range e.manifest.ClusterNames {
		options := config.InitOptions{Name: name, PartitionCount: e.manifest.PartitionCount}
		for _, node := range e.manifest.Nodes {
			if node.Cluster == name && node.Voter {
				options.Voters = append(options.Voters, node.Address)
			}
		}
		join, cluster, err := config.NewCluster(options)
		if err != nil {
			return err
		}
		if err := config.InitCluster(e.getPath("clusters", name), join, cluster); err != nil {
			return err
		}
		path := e.getPath("clusters", name, config.ClientFileName)
		saved, err := config.LoadClient(path)
		if err == nil {
			err = saved.Clusters[0].LoadAuthority(path)
		}
		if err != nil {
			return err
		}
		combined.Clusters = append(combined.Clusters, saved.Clusters[0])
	}
	return combined.Save(e.GetConfigPath())
}

func (e *Environment) getPath(elements ...string) string {
	return filepath.Join(e.directory, filepath.Join(elements...))
}

func formatNodeName(cluster string, index int) id.Node {
	return id.Node(fmt.Sprintf("%s-%d", cluster, index))
}
