package registry

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// movesDirectoryName is beside the file of KnownPeers.
	movesDirectoryName = "moves"
	moveFileExtension  = ".move"
	recordRetryDelay   = time.Minute
	// recordExpiryMargin exceeds the time from Move.ImportedAt to the commit that stores it.
	recordExpiryMargin = time.Hour
	// maxRecordedRootCount bounds the size of a RecordedMove, and of each page of its OlderSnapshotRoots, in the catalog.
	maxRecordedRootCount = 2048

	confirmedRestoreKey = "last"
)

// RecordedMove is a node's durable copy of a move that has passed its cut-over. It replaces the
// history of a peer that cannot give one to a restored catalog. Field names are part of the stored format.
type RecordedMove struct {
	Move Move
	// Manifest is nil for an outgoing move, and for an import by release 0.1.0.
	Manifest *Manifest `cbor:",omitempty"`
	// SnapshotRoots are those of the newest maxRecordedRootCount snapshots of an outgoing move that is Hydrating.
	SnapshotRoots []block.Hash `cbor:",omitempty"`
	// OlderSnapshotRoots are those of the others. Only a node's file has the field; see ListRecordedRoots.
	OlderSnapshotRoots []block.Hash `cbor:",omitempty"`
	// Revision is that of the record of Move.
	Revision id.Revision
	// RestoreTime is that of the restore to which a node has reported the move. It is zero in the node's file.
	RestoreTime clock.Timestamp `cbor:",omitempty"`
}

func (k *KnownPeers) getMovesDirectory() string {
	return filepath.Join(filepath.Dir(k.file.Path), movesDirectoryName)
}

func (k *KnownPeers) getMoveFile(name string) catalog.CacheFile {
	return catalog.CacheFile{FS: k.file.FS, Path: filepath.Join(k.getMovesDirectory(), name)}
}

func (m Move) isHydratingDeparture() bool {
	return m.Direction == Outgoing && m.State == Hydrating && m.Volume != 0
}

// saveMove ignores a move without a cut-over. It sorts snapshots, which are those of the move's volume.
func (k *KnownPeers) saveMove(record catalog.Record[Move], manifest *Manifest, snapshots ...catalog.Snapshot) error {
	if record.Value.ImportedAt == 0 {
		return nil
	}
	recorded := RecordedMove{Move: record.Value, Revision: record.Revision}
	if recorded.Move.isHydratingDeparture() {
		slices.SortFunc(snapshots, func(a, b catalog.Snapshot) int {
			return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.Name, b.Name))
		})
		var roots []block.Hash
		for _, snapshot := range snapshots {
			roots = append(roots, snapshot.Root)
		}
		newestCount := min(len(roots), maxRecordedRootCount)
		recorded.SnapshotRoots, recorded.OlderSnapshotRoots = roots[:newestCount], roots[newestCount:]
	}
	if recorded.Move.Departed = nil; recorded.Move.Direction == Incoming {
		recorded.Manifest = manifest
	}
	return errors.Join(fileio.CreateDirectory(k.file.FS, k.getMovesDirectory()), k.getMoveFile(record.Key+moveFileExtension).Save(recorded))
}

// visitMoves continues after a failure, and returns all errors.
func (k *KnownPeers) visitMoves(visit func(RecordedMove) error) error {
	names, err := k.file.FS.List(k.getMovesDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if filepath.Ext(name) != moveFileExtension {
			continue
		}
		var recorded RecordedMove
		if loadErr := k.getMoveFile(name).Load(&recorded, k.logger); loadErr != nil { // Every other node has a copy.
			k.logger.Warn("cannot read the record of a move", "error", loadErr)
		} else if recorded.Revision != 0 {
			err = errors.Join(err, visit(recorded))
		}
	}
	return err
}

// AddMovesOfReplica durably records the moves that have changed in replica since backup.
func (k *KnownPeers) AddMovesOfReplica(backup, replica catalog.Backup) error {
	open, openErr := catalog.ListBackupRecords[Move](replica, openCollection)
	closed, closedErr := catalog.ListBackupRecords[Move](replica, closedCollection)
	manifests, manifestsErr := catalog.ListBackupRecords[*Manifest](replica, manifestCollection)
	manifestsByKey := map[string]*Manifest{}
	for _, record := range manifests {
		manifestsByKey[record.Key] = record.Value
	}
	pages, pagesErr := catalog.ListBackupRecords[[]catalog.Snapshot](replica, manifestPageCollection)
	pagesByKey := map[string][]catalog.Snapshot{}
	for _, page := range pages {
		pagesByKey[page.Key] = page.Value
	}
	snapshots, _ := catalog.ListBackupRecords[catalog.Snapshot](replica, catalog.SnapshotCollection) // A damaged record must not prevent the restore.
	snapshotsByVolume := map[id.Volume][]catalog.Snapshot{}
	for _, snapshot := range snapshots {
		snapshotsByVolume[snapshot.Value.Volume] = append(snapshotsByVolume[snapshot.Value.Volume], snapshot.Value)
	}
	err := errors.Join(openErr, closedErr, manifestsErr, pagesErr)
	for _, record := range slices.Concat(open, closed) {
		if err == nil && (record.Value.EndedAt == 0 || record.Value.EndedAt >= backup.CreatedAt) {
			manifest, joinErr := manifestsByKey[record.Key].JoinPages(func(index int) ([]catalog.Snapshot, error) {
				return pagesByKey[getManifestPageKey(record.Value.ID, index)], nil
			})
			err = errors.Join(joinErr, k.saveMove(record, manifest, snapshotsByVolume[record.Value.Volume]...))
		}
	}
	return err
}

// FindDecidedMoves returns the set of the IDs of the moves that this node has recorded, or that are closed in replica.
func (k *KnownPeers) FindDecidedMoves(replica catalog.Backup) (map[string]bool, error) {
	closed, closedErr := catalog.ListBackupRecords[Move](replica, closedCollection)
	isDecided := map[string]bool{}
	for _, record := range closed {
		isDecided[record.Value.ID.String()] = true
	}
	visitErr := k.visitMoves(func(recorded RecordedMove) error {
		isDecided[recorded.Move.ID.String()] = true
		return nil
	})
	return isDecided, errors.Join(closedErr, visitErr)
}

// AddPossibleDepartures durably records cut-overs since backup. Each has an ID, Name and ImportedAt, a Peer if that is known,
// and a State if it has succeeded. A merge uses one only if the peer that backup has under that name is unpaired or replaced.
// One without a Peer counts for each peer of backup. One to a later peer counts only if it has succeeded, and gets no PeerIdentity.
func (k *KnownPeers) AddPossibleDepartures(backup catalog.Backup, revision id.Revision, departures []Move) error {
	records, err := catalog.ListBackupRecords[Peer](backup, catalog.PeerCollection)
	if err != nil {
		return err
	}
	var peers []Peer
	for _, record := range records {
		peers = append(peers, record.Value)
	}
	return k.saveDepartures(peers, revision, departures)
}

// AddSucceededDepartures is AddPossibleDepartures for the start of a node, because `cluster restore` runs only on voters.
// It does nothing unless a restore is unconfirmed. It omits the departures without a State, which a voter's replica may show as aborted.
func (r *Registry) AddSucceededDepartures(
	ctx context.Context, known *KnownPeers, listDepartures func(backupTime clock.Timestamp, isDecided map[string]bool) []Move,
) error {
	restore, err := r.catalog.GetRestore(ctx)
	if err != nil || !restore.IsUnconfirmed {
		return err
	}
	backupTimes, timesErr := r.catalog.GetBackupTimes(ctx)
	peers, peersErr := r.ListPeers(ctx)
	moves, movesErr := r.ListMoves(ctx, true)
	isDecided, decidedErr := known.FindDecidedMoves(catalog.Backup{})
	if err := errors.Join(timesErr, peersErr, movesErr, decidedErr); err != nil || backupTimes.Latest == 0 {
		return err
	}
	for _, move := range moves { // A salvaged replica has the moves since its newest backup.
		if move.ImportedAt != 0 {
			isDecided[move.ID.String()] = true
		}
	}
	departures := slices.DeleteFunc(listDepartures(backupTimes.Latest, isDecided), func(move Move) bool { return !move.State.IsImported() })
	return known.saveDepartures(peers, restore.BackupRevision+1, departures)
}

func (k *KnownPeers) saveDepartures(peers []Peer, revision id.Revision, departures []Move) error {
	lastMoveTimes := map[string]clock.Timestamp{}
	err := k.visitMoves(func(recorded RecordedMove) error {
		lastMoveTimes[recorded.Move.Name] = max(lastMoveTimes[recorded.Move.Name], recorded.Move.ImportedAt)
		return nil
	})
	for _, move := range departures {
		if err != nil || lastMoveTimes[move.Name] >= move.ImportedAt {
			continue
		}
		hasSucceeded := move.State.IsImported()
		move.Direction, move.State, move.StartedAt, move.EndedAt = Outgoing, Completed, move.ImportedAt, move.ImportedAt
		var candidates []Move
		for _, peer := range peers {
			if candidate := move; move.Peer == "" || move.Peer == peer.Name {
				candidate.ID, candidate.Peer, candidate.PeerIdentity = move.ID+id.Move(len(candidates)), peer.Name, peer.GetIdentity()
				candidates = append(candidates, candidate)
			}
		}
		if len(candidates) == 0 && hasSucceeded && move.Peer != "" {
			candidates = append(candidates, move)
		}
		for _, candidate := range candidates {
			err = errors.Join(err, k.saveMove(catalog.Record[Move]{Key: candidate.ID.String(), Value: candidate, Revision: revision}, nil))
		}
	}
	return err
}

// queueChangedMoves requires r.mutex. It selects the moves that were imported or closed between r.cachedMoves and current.
func (r *Registry) queueChangedMoves(current map[id.Move]Move) {
	if r.knownPeers == nil {
		return
	}
	for moveID, move := range current {
		if move.State.IsImported() && !r.cachedMoves[moveID].State.IsImported() {
			r.unrecordedMoves[moveID] = true
		}
	}
	for moveID := range r.cachedMoves {
		if _, isOpen := current[moveID]; !isOpen {
			r.unrecordedMoves[moveID] = true
		}
	}
}

// recordMoves saves the queued moves until ctx ends. A slow disk thus delays no update of the cache.
func (r *Registry) recordMoves(ctx context.Context) (err error) {
	for pending := map[id.Move]bool{}; err == nil; {
		r.mutex.Lock()
		maps.Copy(pending, r.unrecordedMoves)
		clear(r.unrecordedMoves)
		changed := r.changed
		r.mutex.Unlock()
		var saveErr error
		for _, moveID := range slices.Sorted(maps.Keys(pending)) {
			if err := r.recordMove(ctx, moveID); err != nil {
				saveErr = err
			} else {
				delete(pending, moveID)
			}
		}
		if saveErr != nil && ctx.Err() == nil {
			r.knownPeers.logger.Warn("cannot save the records of moves", "move_count", len(pending), "error", saveErr)
			err = retry.Sleep(ctx, recordRetryDelay)
		} else {
			err = notify.Wait(ctx, changed)
		}
	}
	return err
}

func (r *Registry) recordMove(ctx context.Context, moveID id.Move) error {
	record, err := r.getMoveRecord(ctx, moveID)
	var manifest *Manifest
	if record.Value.Direction == Incoming && record.Value.ImportedAt != 0 {
		manifest, err = r.GetManifest(ctx, moveID)
	}
	if err != nil && !errors.Is(err, ErrUnknownMove) {
		return err
	}
	if record.Value.isHydratingDeparture() {
		snapshots, err := r.catalog.ListSnapshots(ctx, record.Value.Volume)
		return errors.Join(err, r.knownPeers.saveMove(record, nil, snapshots...))
	}
	return r.knownPeers.saveMove(record, manifest)
}

// ExpireRecordedMoves deletes this node's copies of the moves that no backup predates.
func (r *Registry) ExpireRecordedMoves(ctx context.Context, now clock.Timestamp) error {
	backupTimes, err := r.catalog.GetBackupTimes(ctx)
	if err != nil || r.knownPeers == nil {
		return err
	}
	return r.knownPeers.visitMoves(func(recorded RecordedMove) error {
		if recorded.Move.ImportedAt.Add(recordExpiryMargin) >= cmp.Or(backupTimes.Earliest, now) {
			return nil
		}
		return r.knownPeers.file.FS.Remove(r.knownPeers.getMoveFile(recorded.Move.ID.String() + moveFileExtension).Path)
	})
}

// reportRecordedMoves makes a restored catalog merge those of this node's moves whose outcome it lacks.
func (r *Registry) reportRecordedMoves(ctx context.Context) error {
	restore, err := r.catalog.GetRestore(ctx)
	if err != nil || restore.Time == 0 {
		return err
	}
	hasLostMove := false
	err = r.knownPeers.visitMoves(func(recorded RecordedMove) error {
		if recorded.Revision <= restore.BackupRevision || recorded.Move.StartedAt > restore.Time {
			return nil
		}
		known, err := r.GetMove(ctx, recorded.Move.ID)
		if err != nil && !errors.Is(err, ErrUnknownMove) || known.ImportedAt != 0 {
			return err
		}
		hasLostMove = true
		if err := r.StoreManifestPages(ctx, recorded.Move.ID, recorded.Manifest); err != nil {
			return err
		}
		if err := r.storeOlderRoots(ctx, recorded); err != nil {
			return err
		}
		recorded.RestoreTime, recorded.OlderSnapshotRoots = restore.Time, nil
		recorded.Manifest, _ = recorded.Manifest.SplitPages()
		_, err = r.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
			stored, exists, err := r.recordedMoves.Read(tx, recorded.Move.ID.String())
			if err != nil || exists && stored.Value.Revision >= recorded.Revision {
				return err
			}
			return errors.Join(r.recordedMoves.Write(tx, recorded.Move.ID.String(), recorded), catalog.RestartMerge(tx))
		})
		return err
	})
	if err != nil || !hasLostMove {
		return err
	}
	if restore, err = r.catalog.GetRestore(ctx); err != nil || !restore.IsMerging() {
		return err
	}
	return r.catalog.MarkVolumesUnconfirmed(ctx, restore)
}

// storeOlderRoots must precede the report of recorded, because one transaction cannot hold its pages.
func (r *Registry) storeOlderRoots(ctx context.Context, recorded RecordedMove) error {
	for index, page := range slices.Collect(slices.Chunk(recorded.OlderSnapshotRoots, maxRecordedRootCount)) {
		if _, err := r.catalog.Transact(ctx, r.recordedRoots.PutRecord(getManifestPageKey(recorded.Move.ID, index), page)); err != nil {
			return err
		}
	}
	return nil
}

// ListRecordedRoots returns the roots of all snapshots of a result of ListRecordedMoves, newest first.
func (r *Registry) ListRecordedRoots(ctx context.Context, recorded RecordedMove) ([]block.Hash, error) {
	roots := slices.Clone(recorded.SnapshotRoots)
	for index := 0; ; index++ {
		page, err := r.recordedRoots.Get(ctx, getManifestPageKey(recorded.Move.ID, index))
		if errors.Is(err, catalog.ErrNotFound) {
			return roots, nil
		} else if err != nil {
			return nil, err
		}
		roots = append(roots, page.Value...)
	}
}

// SetRestoreConfirmed is a step of the transaction that confirms restore. Later restores then ignore the moves that it has merged.
func (r *Registry) SetRestoreConfirmed(restore catalog.Restore) catalog.Option {
	return r.confirmedRestores.PutRecord(confirmedRestoreKey, restore.Time)
}

// loadMergedPredicate returns a function that reports whether an earlier restore has merged a move.
// The records of the moves do not show that, because a merge can store one under another ID.
func (r *Registry) loadMergedPredicate(ctx context.Context) (isMerged func(RecordedMove) bool, _ error) {
	restore, restoreErr := r.catalog.GetRestore(ctx)
	confirmed, err := r.confirmedRestores.Get(ctx, confirmedRestoreKey)
	if errors.Is(err, catalog.ErrNotFound) {
		err = nil
	}
	return func(recorded RecordedMove) bool {
		return recorded.RestoreTime != 0 && recorded.RestoreTime != restore.Time && recorded.RestoreTime <= confirmed.Value
	}, errors.Join(restoreErr, err)
}

// ListRecordedMoves returns the moves that nodes have reported to a restored catalog, and that no earlier restore has merged.
func (r *Registry) ListRecordedMoves(ctx context.Context) (moves []RecordedMove, _ error) {
	isMerged, err := r.loadMergedPredicate(ctx)
	if err != nil {
		return nil, err
	}
	records, err := r.recordedMoves.List(ctx, "")
	for _, record := range records {
		if isMerged(record.Value) {
			continue
		}
		if record.Value.Manifest, err = r.joinStoredPages(ctx, record.Value.Move.ID, record.Value.Manifest); err != nil {
			return nil, err
		}
		moves = append(moves, record.Value)
	}
	return moves, err
}

// GetRecordedMove returns the zero value unless a node has reported the move, and whether an earlier restore has merged it. The manifest may lack snapshots.
func (r *Registry) GetRecordedMove(ctx context.Context, moveID id.Move) (RecordedMove, bool, error) {
	isMerged, predicateErr := r.loadMergedPredicate(ctx)
	record, err := r.recordedMoves.Get(ctx, moveID.String())
	if errors.Is(err, catalog.ErrNotFound) {
		err = nil
	}
	return record.Value, isMerged(record.Value), errors.Join(predicateErr, err)
}
