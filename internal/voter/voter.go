// Package voter runs the catalog's etcd members. Every node runs a Service, because
// any node can be chosen to replace a voter.
//
// Invariants:
//   - A voter with an empty, older or corrupt disk never helps to elect a leader that
//     lacks a commit. No voter can tell that its disk is older, so none trusts its own.
//   - While a quorum runs, a starting voter has the others commit a barrier, and starts
//     on a copy of their state that includes it.
//   - Without a quorum, a voter starts only after hearing from every member that is not
//     declared destroyed, and only as part of a minimal quorum that includes the most
//     complete log. That log's vote is then necessary for any election.
//   - The group is never more than one voter short of its initial size.
package voter

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/fileio"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/pki"
)

const (
	stateFileName    = "state"
	configurationKey = "configuration"
	// maxDestroyedCount bounds the remembered declarations. The oldest are dropped.
	maxDestroyedCount = 256
)

// Config configures Open.
type Config struct {
	// Self supplies Name, Address and Boot.
	Self membership.Node
	// InitialVoters lists the addresses that create the catalog. Later it only sets the
	// number of voters and helps to find the current ones.
	InitialVoters []string
	Directory     string
	Credential    pki.Credential
	// PeerListener and ClientListener yield authenticated connections of other nodes.
	// Run closes them.
	PeerListener, ClientListener net.Listener
	// ReplacementDelay is the downtime after which a voter is replaced. The default is 2 minutes.
	ReplacementDelay time.Duration
	// QuotaBytes limits the pages in use in the database. The default is 8 GiB.
	QuotaBytes int64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service follows the set of voters, and runs an etcd member while this node is one.
type Service struct {
	config     Config
	peerClient atomic.Pointer[http.Client]
	// running is nil unless an etcd member runs.
	running   atomic.Pointer[server]
	ready     chan struct{}
	markReady func()
	// becameMember wakes an idle non-voter. It holds one pending signal.
	becameMember chan struct{}
	// monitor is set by Run.
	monitor *membership.Monitor
	// replyTimeoutExtension doubles the wait for a database after each timeout, because the
	// leader syncs several times before it replies. It belongs to the supervisor goroutine.
	replyTimeoutExtension time.Duration

	// saveMutex orders the writes of the state file. It is taken before mutex.
	saveMutex sync.Mutex
	mutex     sync.Mutex
	state     storedState
	phase     Phase
	log       *logPosition
	// startFailure is the error of the last start of the member, or empty.
	startFailure string
}

// storedState is the content of the state file.
type storedState struct {
	Configuration configuration
	// Destroyed lists processes whose disks an administrator has declared lost.
	Destroyed []catalog.Member
	// SeedDigest identifies the staged backup until the restored catalog is established.
	SeedDigest string
}

// Open loads the last known voters. It does not use the network.
func Open(config Config) (*Service, error) {
	if len(config.InitialVoters) == 0 {
		return nil, errors.New("the list of voter addresses is empty")
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.ReplacementDelay = cmp.Or(config.ReplacementDelay, defaultReplacementDelay)
	config.QuotaBytes = cmp.Or(config.QuotaBytes, defaultQuotaBytes)
	s := &Service{config: config, ready: make(chan struct{}), becameMember: make(chan struct{}, 1), phase: PhaseStarting}
	s.markReady = sync.OnceFunc(func() { close(s.ready) })
	if err := fileio.CreateDirectory(vfs.Default, config.Directory); err != nil {
		return nil, err
	}
	if err := catalog.LoadCacheFile(s.getPath(stateFileName), &s.state, config.Logger); err != nil {
		return nil, err
	}
	// Any other error makes the replica count as empty, and a start replaces it.
	incarnationPath := filepath.Join(s.getPath(replicaDirectoryName), incarnationFileName)
	if err := catalog.LoadCacheFile(incarnationPath, new(any), config.Logger); errors.Is(err, catalog.ErrUnknownFormat) {
		return nil, err
	}
	if err := s.SetCredential(config.Credential); err != nil {
		return nil, err
	}
	s.registerMetrics()
	return s, nil
}

// Run serves until ctx ends, then hands over leadership and returns nil. metadata is a
// catalog whose client uses ListAddresses.
func (s *Service) Run(ctx context.Context, metadata *catalog.Catalog, members membership.View) error {
	s.monitor = membership.NewMonitor(metadata)
	defer s.serveListeners()()
	manager := &manager{
		service: s, catalog: metadata, members: members, registry: membership.NewRegistry(metadata),
		configurations: catalog.NewCollection[configuration](metadata, "voter"),
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.superviseMember(groupContext, manager) })
	group.Go(func() error {
		return manager.configurations.Watch(groupContext, configurationKey, func(records map[string]catalog.Record[configuration]) {
			s.adoptConfiguration(records[configurationKey].Value)
		})
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// Ready returns a channel that is closed once the catalog has a leader and this node,
// if it is a voter, takes part in the quorum or has repeatedly failed to join it.
func (s *Service) Ready() <-chan struct{} { return s.ready }

// ListAddresses returns the addresses of the newest known voters.
func (s *Service) ListAddresses() []string {
	if current := s.getState().Configuration; current.isEstablished() {
		return listAddresses(current.listVoters())
	}
	return s.config.InitialVoters
}

func (s *Service) getPath(name string) string { return filepath.Join(s.config.Directory, name) }

func (s *Service) getProcess() catalog.Member {
	return catalog.Member{Node: s.config.Self.Name, Boot: s.config.Self.Boot}
}

func (s *Service) getState() storedState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (s *Service) setPhase(phase Phase) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phase = phase
}

// updateState applies mutate, and saves the state if mutate asks for it.
func (s *Service) updateState(mutate func(*storedState) (mustSave bool)) error {
	s.mutex.Lock()
	mustSave := mutate(&s.state)
	s.mutex.Unlock()
	if !mustSave {
		return nil
	}
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	return catalog.SaveCacheFile(s.getPath(stateFileName), s.getState())
}

// adoptConfiguration records candidate if it is the newest known.
func (s *Service) adoptConfiguration(candidate configuration) {
	err := s.updateState(func(state *storedState) bool {
		previous := state.Configuration
		if !candidate.isNewerThan(previous) {
			return false
		}
		state.Configuration, state.SeedDigest = candidate, ""
		if _, isMember := candidate.findMember(s.config.Self.Address); isMember {
			notify.Send(s.becameMember)
		}
		return !slices.Equal(candidate.Members, previous.Members)
	})
	if err != nil {
		s.config.Logger.Warn("cannot save the voter list", "error", err)
	}
}

func (s *Service) recordDestroyed(processes []catalog.Member) error {
	return s.updateState(func(state *storedState) bool {
		merged := slices.Clone(state.Destroyed)
		for _, process := range processes {
			if !slices.Contains(merged, process) {
				merged = append(merged, process)
			}
		}
		isChanged := len(merged) > len(state.Destroyed)
		state.Destroyed = merged[max(0, len(merged)-maxDestroyedCount):]
		return isChanged
	})
}

func (s *Service) registerMetrics() {
	addGauge := func(name, help string, measure func(*server) float64) {
		promauto.With(s.config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if running := s.running.Load(); running != nil {
				return measure(running)
			}
			return 0
		})
	}
	addGauge("varve_voter_running", "Whether this node runs a catalog member.", func(*server) float64 { return 1 })
	addGauge("varve_voter_leader", "Whether this voter is the catalog's leader.", func(running *server) float64 {
		if running.isLeader() {
			return 1
		}
		return 0
	})
	addGauge("varve_voter_term", "Raft term of the catalog. It increases with each election.",
		func(running *server) float64 { return float64(running.etcd.Term()) })
	addGauge("varve_voter_database_bytes", "Size of this voter's catalog database, free pages included.",
		func(running *server) float64 { return float64(running.etcd.Backend().Size()) })
}
