package config

import (
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

const (
	// VoterCount is the number of voters that puts every catalog commit on three machines.
	VoterCount = 5
	// DefaultPartitionCount suits clusters of up to 1,000 nodes.
	DefaultPartitionCount = 16384
)

// Join is the content of join.yaml: what a node needs to become a member of a cluster.
type Join struct {
	FormatVersion int    `json:"format_version"`
	Cluster       string `json:"cluster"`
	// Voters are the addresses of the initial catalog voters.
	Voters []string `json:"voters"`
	// PartitionCount is the size of the placement table. It is fixed when the cluster first starts.
	PartitionCount int            `json:"partition_count"`
	Credential     pki.Credential `json:"credential"`
}

// LoadJoin reads and validates a join file.
func LoadJoin(path string) (Join, error) {
	var join Join
	err := ReadFile(path, &join)
	if err == nil {
		err = join.normalize()
	}
	if err != nil {
		return Join{}, fmt.Errorf("join file %s: %w; use the join.yaml that `varve cluster init` wrote", path, err)
	}
	return join, nil
}

// Save writes the join file to path.
func (j Join) Save(path string) error {
	j.FormatVersion = FormatVersion
	return WriteFile(path, j)
}

func (j *Join) normalize() (err error) {
	if err := id.ValidateName(j.Cluster); err != nil {
		return fmt.Errorf("cluster: %w", err)
	}
	if j.Voters, err = normalizeAddresses("voters", j.Voters); err != nil {
		return err
	}
	if len(j.Voters) != VoterCount {
		return fmt.Errorf("voters has %d addresses, but surviving the loss of two machines takes exactly %d", len(j.Voters), VoterCount)
	}
	if err := placement.ValidatePartitionCount(j.PartitionCount); err != nil {
		return err
	}
	if _, err := j.Credential.NewServerConfig(); err != nil {
		return fmt.Errorf("credential: %w", err)
	}
	return nil
}
