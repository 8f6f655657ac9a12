// Package blockstore stores one node's copies of blocks.
package blockstore

import (
	"context"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
)

// Store is safe for concurrent use.
type Store struct{}

// Open opens or creates a store.
func Open(Config) (*Store, error) { return nil, ErrUnavailable }

// Close checkpoints the index and closes all files.
func (s *Store) Close() error { return ErrUnavailable }

// Put durably stores blocks with a stamp of at least generation. It does not verify their hashes or retain them.
func (s *Store) Put(ctx context.Context, blocks []block.Block, generation id.Generation, options PutOptions) error {
	return ErrUnavailable
}

// PutStamped is Put with a stamp per block.
func (s *Store) PutStamped(ctx context.Context, blocks []StampedBlock, options PutOptions) error {
	return ErrUnavailable
}

// RaiseStamps is a put without payloads. It returns the hashes that have no intact copy.
func (s *Store) RaiseStamps(ctx context.Context, entries []Entry) (missing []block.Hash, err error) {
	return nil, ErrUnavailable
}

// Get returns the checksum-verified encoding, in buffer's array if its capacity suffices.
func (s *Store) Get(hash block.Hash, buffer []byte) (block.Encoded, error) {
	return nil, ErrUnavailable
}

// GetEntry reads only the index.
func (s *Store) GetEntry(hash block.Hash) (Entry, error) { return Entry{}, ErrUnavailable }

// Scan visits entries in hash order. visit may call the store.
func (s *Store) Scan(hashRange HashRange, visit func(Entry) error) error { return ErrUnavailable }

// Summarize returns the summary of hashRange.
func (s *Store) Summarize(hashRange HashRange) (Summary, error) { return Summary{}, ErrUnavailable }

// DropIfStampAtMost deletes each block whose stamp is at most that of its entry.
func (s *Store) DropIfStampAtMost(entries []Entry) (Totals, error) { return Totals{}, ErrUnavailable }

// Sweep deletes the unmarked blocks whose stamp is less than below.
func (s *Store) Sweep(ctx context.Context, hashRange HashRange, below id.Generation, isMarked func(Entry) (bool, error)) (Totals, error) {
	return Totals{}, ErrUnavailable
}

// Compact returns all garbage to the file system.
func (s *Store) Compact(ctx context.Context) error { return ErrUnavailable }

// Verify checks a copy against its hash, and discards it if it is corrupt.
func (s *Store) Verify(hash block.Hash) error { return ErrUnavailable }

// Scrub verifies every copy.
func (s *Store) Scrub(ctx context.Context) (ScrubResult, error) { return ScrubResult{}, ErrUnavailable }

// GetUsage reads counters only.
func (s *Store) GetUsage() Usage { return Usage{} }

// RebuildIndex discards the index and rebuilds it from the packs.
func (s *Store) RebuildIndex(ctx context.Context) error { return ErrUnavailable }
