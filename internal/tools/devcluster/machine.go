package devcluster

import (
	"os"
	"path/filepath"

	"github.com/varve-storage/varve/internal/service/config"
)

// PrepareMachine returns an environment with one node of a cluster that spans machines.
// clusterDirectory is the output of `varve cluster init`. Open cannot load directory later.
func PrepareMachine(directory, clusterDirectory string, node Node) (*Environment, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	e := &Environment{directory: directory, manifest: manifest{ClusterNames: []string{node.Cluster}, Nodes: []Node{node}}}
	for name, destination := range map[string]string{config.JoinFileName: e.getJoinPath(node), config.ClientFileName: e.GetConfigPath()} {
		content, err := os.ReadFile(filepath.Join(clusterDirectory, name))
		if err != nil {
			return nil, err
		}
		if err := os.MkdirAll(filepath.Dir(destination), 0o700); err != nil {
			return nil, err
		}
		if err := os.WriteFile(destination, content, 0o600); err != nil {
			return nil, err
		}
	}
	addresses, err := allocateAddresses(1)
	if err != nil {
		return nil, err
	}
	e.manifest.Nodes[0].MetricsAddress = addresses[0]
	return e, nil
}
