package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/service/client"
)

const (
	maxVolumeCount        = 1000
	defaultAttemptTimeout = 5 * time.Second
)

// Cluster is a cluster under test.
type Cluster struct {
	Name   string
	Client *client.Client
	// LocalNodes have NBD sockets that this process can reach. There must be at least one.
	LocalNodes []string
	// RemoteNodes only take volumes over; the load then continues on a local node.
	RemoteNodes []string
}

// Config describes a workload.
type Config struct {
	// HasRemoteVoters means that a voter runs on another machine, so cluster time can differ from this machine's clock.
	HasRemoteVoters bool
	// Clusters get the volumes in rotation.
	Clusters    []Cluster
	VolumeCount int
	Retention   time.Duration
	// RequestRate is the mean number of NBD requests per second and volume. Two thirds are writes.
	RequestRate float64
	// SharedContentCount, unless zero, is the number of distinct blocks that all writes draw from.
	SharedContentCount int
	// Actions is a subset of ListActions and StandbyActions.
	Actions []string
	// ActionInterval is the mean time between two actions on one volume.
	ActionInterval time.Duration
	// GCInterval is the pause between the collections that the workload requests. Zero requests none.
	GCInterval time.Duration
	// AttemptTimeout limits the first attempt of a step. Each further attempt gets this much more. The default is 5 s.
	AttemptTimeout time.Duration
	// StallTimeout is how long a step may fail before the run ends with an error.
	StallTimeout time.Duration
	// Resume holds the records of ended runs. If it is set, the run continues on their volumes and creates none.
	Resume []Record
	// KeepVolumes leaves the volumes in place for a later run to resume.
	KeepVolumes bool
	// SyncRecord, if set, makes the record durable before requests are sent. A record that lacks
	// a request after a power loss would give false violations when it is resumed.
	SyncRecord func() error
	// DialExport defaults to nbd.Dial.
	DialExport func(ctx context.Context, uri string) (*nbd.Client, error)
	// Seed determines the choice of actions and ranges. Volume names and unshared content are always new.
	Seed uint64
}

// Validate checks all fields but Clusters.
func (c Config) Validate() error {
	for _, name := range c.Actions {
		if known := append(ListActions(), StandbyActions...); !slices.Contains(known, name) {
			return fmt.Errorf("action %q is not one of %s", name, strings.Join(known, ", "))
		}
	}
	switch {
	case c.VolumeCount < 1 || c.VolumeCount > maxVolumeCount:
		return fmt.Errorf("volume count %d is not between 1 and %d", c.VolumeCount, maxVolumeCount)
	case !(c.RequestRate >= 1):
		return fmt.Errorf("request rate %g is less than 1", c.RequestRate)
	case c.SharedContentCount < 0 || c.SharedContentCount > MaxSharedContentCount:
		return fmt.Errorf("content count %d is not between 0 and %d", c.SharedContentCount, MaxSharedContentCount)
	case c.Retention <= 0 || c.ActionInterval <= 0 || c.StallTimeout <= 0:
		return errors.New("the retention, action interval and stall timeout must be greater than 0")
	}
	return nil
}
