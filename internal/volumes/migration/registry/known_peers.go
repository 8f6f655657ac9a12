package registry

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// KnownPeers is a node's durable record of every cluster that was ever paired with its own, and of its moves.
// It outlives the catalog, whose backup lacks later pairings and moves. AddPeers is not safe for concurrent use.
type KnownPeers struct {
	file   catalog.CacheFile
	logger *slog.Logger
	// revisions holds, by name, the newest revision of each peer's record.
	revisions map[string]id.Revision
}

// OpenKnownPeers reads file, which need not exist.
func OpenKnownPeers(file catalog.CacheFile, logger *slog.Logger) (*KnownPeers, error) {
	known := &KnownPeers{file: file, logger: logger, revisions: map[string]id.Revision{}}
	return known, file.Load(&known.revisions, logger)
}

// AddPeers durably adds records of catalog.PeerCollection.
func (k *KnownPeers) AddPeers(records []catalog.Record[Peer]) error {
	revisions := maps.Clone(k.revisions)
	for _, record := range records {
		revisions[record.Key] = max(revisions[record.Key], record.Revision)
	}
	if maps.Equal(revisions, k.revisions) {
		return nil
	}
	err := errors.Join(fileio.CreateDirectory(k.file.FS, filepath.Dir(k.file.Path)), k.file.Save(revisions))
	if err == nil {
		k.revisions = revisions
	}
	return err
}

// ListLaterDestinations returns, for AddPeers, the clusters to which replica shows a cut-over of a volume in backup.
func ListLaterDestinations(backup, replica catalog.Backup) (peers []catalog.Record[Peer], err error) {
	open, openErr := catalog.ListBackupRecords[Move](replica, openCollection)
	closed, closedErr := catalog.ListBackupRecords[Move](replica, closedCollection)
	volumes, volumesErr := catalog.ListBackupRecords[catalog.Volume](backup, catalog.VolumeCollection)
	isInBackup := map[id.Volume]bool{}
	for _, volume := range volumes {
		isInBackup[volume.Value.ID] = true
	}
	for _, record := range slices.Concat(open, closed) {
		if move := record.Value; move.Direction == Outgoing && !move.Root.IsZero() && move.State != Aborted && isInBackup[move.Volume] {
			peers = append(peers, catalog.Record[Peer]{Key: move.Peer, Revision: record.Revision})
		}
	}
	return peers, errors.Join(openErr, closedErr, volumesErr)
}

// ListWarmingDepartures returns the outgoing moves of backup that had yet to cut over.
func ListWarmingDepartures(backup catalog.Backup) (moves []Move, _ error) {
	open, err := catalog.ListBackupRecords[Move](backup, openCollection)
	for _, record := range open {
		if record.Value.Direction == Outgoing && record.Value.State == Warming {
			moves = append(moves, record.Value)
		}
	}
	return moves, err
}

// UseKnownPeers makes a restored catalog wait for the clusters of known that were paired after its
// backup, and makes Run keep known current. A node calls it before it serves volumes.
func (r *Registry) UseKnownPeers(ctx context.Context, known *KnownPeers) error {
	r.knownPeers = known
	for {
		if err := errors.Join(r.expectKnownPeers(ctx), r.reportRecordedMoves(ctx)); !errors.Is(err, catalog.ErrConflict) && !errors.Is(err, catalog.ErrNotFound) {
			return err
		}
	}
}

func (r *Registry) expectKnownPeers(ctx context.Context) error {
	if len(r.knownPeers.revisions) == 0 {
		return nil
	}
	restore, restoreErr := r.catalog.GetRestore(ctx)
	peers, peersErr := r.ListPeers(ctx)
	expected, expectedErr := r.ListMissingPeers(ctx, peers)
	if err := errors.Join(restoreErr, peersErr, expectedErr); err != nil || restore.Time == 0 {
		return err
	}
	var additions []catalog.Option
	for name, revision := range r.knownPeers.revisions {
		isAccountedFor := containsPeer(peers, name) || slices.Contains(expected, name) || slices.Contains(restore.UnpairedPeers, name)
		if revision > restore.BackupRevision && !isAccountedFor {
			additions = append(additions, r.expectedPeers.PutRecord(name, name))
		}
	}
	if len(additions) > 0 {
		restore.IsUnconfirmed, restore.HasMergedMoves = true, false
		if _, err := r.catalog.Transact(ctx, append(additions, catalog.SetRestore(restore))...); err != nil {
			return err
		}
		return r.expectKnownPeers(ctx)
	}
	if len(expected) > 0 && restore.IsMerging() {
		return r.catalog.MarkVolumesUnconfirmed(ctx, restore)
	}
	return nil
}

func (r *Registry) saveKnownPeers(records map[string]catalog.Record[Peer]) {
	if r.knownPeers == nil {
		return
	}
	if err := r.knownPeers.AddPeers(slices.Collect(maps.Values(records))); err != nil {
		r.knownPeers.logger.Warn("cannot save the names of the paired clusters", "path", r.knownPeers.file.Path, "error", err)
	}
}
