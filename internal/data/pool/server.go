package pool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Store is the part of a blockstore.Store that a Server uses.
type Store interface {
	Put(context.Context, []block.Block, id.Generation, blockstore.PutOptions) error
	RaiseStamps(context.Context, []blockstore.Entry) (missing []block.Hash, err error)
	StartGetMany(hashes []block.Hash, done func([]block.Encoded, error))
	Verify(block.Hash) error
}

// ServerConfig configures a Server.
type ServerConfig struct {
	Endpoint  *transport.Endpoint
	Store     Store
	Tables    *placement.Cache
	Members   membership.View
	Scheduler *scheduling.Scheduler
	// HasUnreadableDisk, if set, reports whether the node may have copies that Store does not find.
	HasUnreadableDisk func() bool
}

// Server answers puts and gets from one node's block store.
type Server struct {
	config                           ServerConfig
	tables                           *tableFetcher
	foregroundReads, backgroundReads *readLimiter
	pacedReads                       *pacedReader
	putGrouper                       putGrouper
	onSparePut                       atomic.Pointer[func([]id.Partition)]
	putCount                         atomic.Uint64
	repairStarts                     repairStarts

	// tableMutex is held for reading during RunUnderTable. All calls under
	// versions below installedVersion have ended.
	tableMutex       notify.RWMutex
	installedVersion atomic.Uint64
}

// NewServer registers the pool's methods on config.Endpoint.
func NewServer(config ServerConfig) *Server {
	s := &Server{
		config:       config,
		tables:       &tableFetcher{endpoint: config.Endpoint, tables: config.Tables},
		putGrouper:   putGrouper{openGroups: map[putHeader]*putGroup{}},
		repairStarts: repairStarts{byPartition: map[id.Partition]time.Duration{}},
	}
	s.registerGetMethods()
	config.Endpoint.Handle(putMethod, func(ctx context.Context, from id.Node, body []byte) ([]byte, error) {
		return s.handlePut(ctx, from, body, false)
	})
	config.Endpoint.Handle(pacedPutMethod, func(ctx context.Context, from id.Node, body []byte) ([]byte, error) {
		return s.handlePut(ctx, from, body, true)
	})
	transport.HandleTyped(config.Endpoint, raiseStampsMethod, s.handleRaiseStamps)
	transport.HandleTyped(config.Endpoint, tableMethod, s.handleTable)
	return s
}

// ObserveSparePuts sets the function that receives the partitions in which a put
// stored blocks that this node does not own. It runs before the put is
// acknowledged, and must not block.
func (s *Server) ObserveSparePuts(observe func([]id.Partition)) { s.onSparePut.Store(&observe) }

// CountPuts returns a number that rises after each put has reached the store.
func (s *Server) CountPuts() uint64 { return s.putCount.Load() }

// RunUnderTable runs operation if version is that of this node's table, and
// returns ErrStaleTable if it is older. A newer table is first obtained from the
// catalog or from requester. Operations under different versions never overlap,
// so operation must not wait for another node.
func (s *Server) RunUnderTable(
	ctx context.Context, requester id.Node, version id.TableVersion, operation func(*placement.Table) error,
) error {
	if err := s.tables.fetchVersion(ctx, requester, version); err != nil {
		return err
	}
	if s.installedVersion.Load() < uint64(version) {
		s.tableMutex.Lock()
		s.installedVersion.Store(max(s.installedVersion.Load(), uint64(version)))
		s.tableMutex.Unlock()
	}
	s.tableMutex.RLock()
	defer s.tableMutex.RUnlock()
	table := s.config.Tables.GetTable()
	if table.Version != version && !defect.IsEnabled(defect.AcceptStaleTable) {
		return fmt.Errorf("%w: request has version %d, node has %d", ErrStaleTable, version, table.Version)
	}
	return operation(table)
}

func (s *Server) handlePut(ctx context.Context, from id.Node, body []byte, isPaced bool) ([]byte, error) {
	header, blocks, err := decodePut(body)
	if err != nil {
		return nil, err
	}
	if err := s.config.Scheduler.AdmitPeerRequest(ctx, transport.GetClass(ctx), len(body)/placement.OwnerCount); err != nil {
		return nil, err
	}
	if err := verifyBlocks(blocks); err != nil {
		return nil, err
	}
	if err := s.tables.fetchVersion(ctx, from, header.version); err != nil { // No group waits for one sender's table.
		return nil, err
	}
	err = s.putGrouper.storeInGroup(header, blocks, isPaced, func(blocks []block.Block) error { return s.storeBlocks(ctx, from, header, blocks) })
	if errors.Is(err, blockstore.ErrFull) {
		return nil, errNodeFull
	}
	return s.encodeRepairAges(len(blocks), func(position int) block.Hash { return blocks[position].Hash }), err
}

func (s *Server) storeBlocks(ctx context.Context, from id.Node, header putHeader, blocks []block.Block) error {
	return s.RunUnderTable(ctx, from, header.version, func(table *placement.Table) error {
		// A failed put may have stored some blocks. A canceled one could still
		// complete in the store after the next table was installed.
		defer s.reportSparePuts(table, blocks)
		defer s.putCount.Add(1)
		options := blockstore.PutOptions{Reserve: header.reserve}
		return s.config.Store.Put(context.WithoutCancel(ctx), blocks, header.generation, options)
	})
}

// verifyBlocks keeps wrong content from taking a hash, onto which correct puts
// would then deduplicate.
func verifyBlocks(blocks []block.Block) error {
	for index, received := range blocks {
		scheduling.YieldCorePeriodically(index)
		actual, err := received.Encoded.ComputeHash()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidBlock, err)
		}
		if actual != received.Hash {
			return fmt.Errorf("%w: %w: content of %s has hash %s", ErrInvalidBlock, block.ErrCorrupt, received.Hash, actual)
		}
	}
	return nil
}

func (s *Server) reportSparePuts(table *placement.Table, blocks []block.Block) {
	self, isListed := table.FindNode(s.config.Endpoint.GetSelf())
	var partitions []id.Partition
	for _, stored := range blocks {
		partition := table.GetPartition(stored.Hash)
		if !isListed || !slices.Contains(table.GetOwners(partition), self) {
			partitions = append(partitions, partition)
		}
	}
	if observe := s.onSparePut.Load(); observe != nil && len(partitions) > 0 {
		(*observe)(partitions)
	}
}

func (s *Server) handleTable(ctx context.Context, _ id.Node, version id.TableVersion) (*placement.Table, error) {
	return s.config.Tables.WaitForVersion(ctx, version)
}
