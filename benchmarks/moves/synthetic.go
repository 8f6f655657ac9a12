package main

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"slices"
	"sync"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	syntheticContentCount = 1 << 16

	entriesPerPublish = 1 << 18
	// entriesPerSweep bounds the timeline and the replaced pages that are held in memory.
	entriesPerSweep = 1 << 25
	blocksPerPut    = 8192
)

// getSyntheticNumber selects the content of a run by Fibonacci hashing, so that the map has no period.
func (o options) getSyntheticNumber(index block.Index) uint64 {
	number, _ := bits.Mul64(uint64(index)/o.syntheticRunLength*0x9e3779b97f4a7c15, syntheticContentCount)
	return number
}

// memoryBlocks holds the pages of the map while it is built.
type memoryBlocks struct {
	mutex   sync.RWMutex
	encoded map[block.Hash]block.Encoded
}

func (m *memoryBlocks) Put(_ context.Context, blocks []block.Block, _ pool.PutOptions) (id.Generation, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, added := range blocks {
		m.encoded[added.Hash] = slices.Clone(added.Encoded)
	}
	return 0, nil
}

func (m *memoryBlocks) GetMany(_ context.Context, hashes []block.Hash, _ pool.GetOptions, deliver func(int, []byte)) (err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	var content []byte
	for index, hash := range hashes {
		if content, err = m.encoded[hash].AppendContent(content[:0]); err != nil {
			return err
		}
		deliver(index, content)
	}
	return nil
}

// appendEntries maps the blocks from first to end, and returns a root without history. It drops all other pages.
func (m *memoryBlocks) appendEntries(ctx context.Context, o options, root block.Hash, data []block.Block, first, end block.Index) (block.Hash, error) {
	store := timeindex.NewStore(timeindex.Config{})
	index, indexErr := store.Open(ctx, m, root)
	clone, cloneErr := store.Open(ctx, m, block.Hash{})
	if err := errors.Join(indexErr, cloneErr); err != nil {
		return root, err
	}
	for entries := make([]timeindex.Entry, 0, entriesPerPublish); first < end; {
		for entries = entries[:0]; first < end && len(entries) < entriesPerPublish; first++ {
			entries = append(entries, timeindex.Entry{Block: first, Hash: data[o.getSyntheticNumber(first)].Hash})
		}
		update, err := index.Prepare(ctx, timeindex.Change{Entries: entries, SizeBytes: o.sizeBytes})
		if err != nil {
			return root, err
		}
		index.Commit(update)
		if err := index.Merge(ctx, blockstore.NoReserve, pool.GetOptions{}); err != nil {
			return root, err
		}
		if update, err = index.Prepare(ctx, timeindex.Change{}); err != nil {
			return root, err
		}
		index.Commit(update)
	}
	update, err := clone.Prepare(ctx, timeindex.Change{RestoreTo: index.GetView()})
	if err != nil {
		return root, err
	}
	kept := make(map[block.Hash]block.Encoded, len(m.encoded))
	err = store.NewWalker(m, func(page block.Hash) { kept[page] = m.encoded[page] }, nil).WalkLive(ctx, update.Root)
	m.encoded = kept
	return update.Root, err
}

// createSyntheticVolume builds, with the real index code, a map in which every block is allocated.
func createSyntheticVolume(ctx context.Context, o options, cluster *client.Client, name string) (err error) {
	blocks, content := make([]block.Block, syntheticContentCount), make([]byte, block.Size)
	for number := range blocks {
		generateBlock(content, name, uint64(number))
		blocks[number] = block.New(content)
	}
	pages, root := &memoryBlocks{encoded: map[block.Hash]block.Encoded{}}, block.Hash{}
	for first, end := block.Index(0), block.Offset(o.sizeBytes).Index(); first < end; first += entriesPerSweep {
		if root, err = pages.appendEntries(ctx, o, root, blocks, first, min(first+entriesPerSweep, end)); err != nil {
			return fmt.Errorf("build the map: %w", err)
		}
	}
	for hash, encoded := range pages.encoded {
		blocks = append(blocks, block.Block{Hash: hash, Encoded: encoded})
	}
	now := clock.FromTime(time.Now())
	return storeVolume(ctx, o, cluster, blocks, catalog.Volume{
		Name: name, SizeBytes: o.sizeBytes, Retention: volume.DefaultRetention, Root: root, CreatedAt: now, EarliestTime: now, PublishedTime: now,
	})
}

// storeVolume uses the credential of a node to put blocks and to create the volume that names them.
func storeVolume(ctx context.Context, o options, cluster *client.Client, blocks []block.Block, record catalog.Volume) error {
	join, joinErr := config.LoadJoin(o.joinPath)
	status, statusErr := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
	if err := errors.Join(joinErr, statusErr); err != nil {
		return err
	}
	var nodes []membership.Node
	for _, node := range status.Nodes {
		nodes = append(nodes, membership.Node{Name: id.Node(node.Name), Address: node.Address, Up: true})
	}
	members := membership.NewPublisher(membership.NewSnapshot(nodes))
	dialService := func(ctx context.Context, address string, service pki.Service) (net.Conn, error) {
		tlsConfig, err := join.Credential.NewClientConfig(service)
		if err != nil {
			return nil, err
		}
		return transport.DialTLS(ctx, address, tlsConfig)
	}
	store := catalog.Connect(catalog.ClientConfig{
		ListVoters: func() []string { return join.Voters },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialService(ctx, address, pki.ServiceCatalogClient)
		},
	})
	defer store.Close()
	endpoint := transport.NewEndpoint(transport.Config{Self: "benchmark", Dial: func(ctx context.Context, name id.Node) (net.Conn, error) {
		node, _ := members.GetSnapshot().GetNode(name)
		return dialService(ctx, node.Address, pki.ServiceData)
	}})
	defer endpoint.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	metadata := catalog.New(store)
	tables := placement.NewCache(placement.CacheConfig{Catalog: metadata})
	go func() { cancel(tables.Run(ctx)) }()
	writer := pool.NewClient(pool.ClientConfig{Endpoint: endpoint, Catalog: metadata, Members: members, Tables: tables})

	state, err := metadata.GetGCState(ctx)
	batches := slices.Collect(slices.Chunk(blocks, blocksPerPut))
	if err := errors.Join(err, runConcurrently(uint64(len(batches)), 4, func(index uint64) error {
		_, err := writer.Put(ctx, batches[index], pool.PutOptions{})
		return err
	})); err != nil {
		return err
	}
	_, err = metadata.CreateVolume(ctx, record, catalog.RequireFloorAtMost(state.Generation))
	return err
}
