package node

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/internal/sys/audit"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	catalogDirectoryName = "catalog"
	auditDirectoryName   = "audit"
)

// auditedPeerPatterns match the peer in the request of each method. A long request is truncated, and so is not valid JSON.
var auditedPeerPatterns = map[string]*regexp.Regexp{
	"SetPeer":     regexp.MustCompile(`"name":\s*"([^"]+)"`),
	"PrepareMove": regexp.MustCompile(`"peer":\s*"([^"]+)"`),
}

// auditedNamesPattern matches the quoted volume names of a PrepareMove or AbortMove, or the move IDs of a CommitMove.
var auditedNamesPattern = regexp.MustCompile(`"(?:names?|ids)":\s*\[?((?:[\s,]*"[^"]+")+)`)

// UseCatalogDirectory calls use with the catalog directory of a stopped node, and keeps
// that node from starting meanwhile.
func UseCatalogDirectory(dataDirectory string, use func(catalogDirectory string) error) error {
	lock, err := lockDirectory(dataDirectory)
	if err != nil {
		return fmt.Errorf("data directory %s: %w", dataDirectory, err)
	}
	return errors.Join(use(filepath.Join(dataDirectory, catalogDirectoryName)), lock.Close())
}

// AddKnownPeers makes a stopped node report the moves that replica has since backup, their destinations,
// and the peers and cut-overs that its audit log names since backup.
// The caller holds the lock of dataDirectory.
func AddKnownPeers(dataDirectory string, backup, replica catalog.Backup) error {
	peers, listErr := registry.ListLaterDestinations(backup, replica)
	known, openErr := registry.OpenKnownPeers(catalog.CacheFile{FS: vfs.Default, Path: filepath.Join(dataDirectory, knownPeersPath)}, slog.Default())
	if err := errors.Join(listErr, openErr); err != nil {
		return err
	}
	addErr := errors.Join(known.AddPeers(append(peers, listAuditedPeers(dataDirectory, backup)...)), known.AddMovesOfReplica(backup, replica))
	isDecided, decidedErr := known.FindDecidedMoves(replica)
	departures, prepared := listAuditedDepartures(dataDirectory, backup, isDecided)
	if len(replica.Entries) == 0 {
		departures = append(departures, prepared...)
	}
	return errors.Join(addErr, decidedErr, known.AddPossibleDepartures(backup, getLastRevision(backup)+1, departures))
}

// listAuditedDepartures returns the moves that this node may have cut over since backup, unless isDecided has their IDs.
// Release 0.2.0 records them nowhere else outside the catalog. A CommitMove has only IDs, so it counts
// for the moves that its connection has prepared, or else for every prepared move that is not aborted.
// prepared has the remaining moves of an earlier release, which another node may have cut over.
func listAuditedDepartures(dataDirectory string, backup catalog.Backup, isDecided map[string]bool) (departures, prepared []registry.Move) {
	return findLoggedDepartures(audit.NewLog(filepath.Join(dataDirectory, auditDirectoryName), slog.Default()), backup, isDecided)
}

// findLoggedDepartures is listAuditedDepartures for an open log.
func findLoggedDepartures(auditLog *audit.Log, backup catalog.Backup, isDecided map[string]bool) (departures, prepared []registry.Move) {
	records, _ := auditLog.ListRequests(backup.CreatedAt.Time(), "PrepareMove", "AbortMove", "CommitMove") // listAuditedPeers reports a failure.
	warmingMoves, _ := registry.ListWarmingDepartures(backup)                                              // An undecodable record is skipped.
	preparesByName := map[string]audit.Record{}
	for _, record := range records {
		var names []string
		if match := auditedNamesPattern.FindStringSubmatch(record.Request); match != nil {
			names = strings.FieldsFunc(match[1], func(character rune) bool { return strings.ContainsRune(`", `, character) })
		}
		if record.IsRejected() && !mayBePartialCommit(record, len(names)) {
			continue
		}
		for _, name := range names {
			if record.Method == "PrepareMove" {
				preparesByName[name] = record
			} else if record.Method == "AbortMove" && record.Outcome == codes.OK.String() {
				delete(preparesByName, name)
			}
		}
		if record.Method != "CommitMove" {
			continue
		}
		undecidedIDs := slices.DeleteFunc(names, func(moveID string) bool { return isDecided[moveID] })
		departures = append(departures, listCommittedMoves(warmingMoves, record, undecidedIDs)...)
		preparedNames := slices.Sorted(maps.Keys(preparesByName))
		hasSameAddress := func(name string) bool { return preparesByName[name].Address == record.Address }
		isOutcomeUnknown := len(undecidedIDs) > 0
		countsForAll := isOutcomeUnknown && !slices.ContainsFunc(preparedNames, hasSameAddress)
		for _, name := range preparedNames {
			if !countsForAll && !hasSameAddress(name) {
				continue
			}
			if isOutcomeUnknown && (!record.IsRejected() || isOfEarlierRelease(preparesByName[name])) {
				departures = append(departures, newAuditedDeparture(name, preparesByName[name], record))
			}
			if !record.IsRejected() {
				delete(preparesByName, name)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(preparesByName)) {
		if prepare := preparesByName[name]; isOfEarlierRelease(prepare) {
			prepared = append(prepared, newAuditedDeparture(name, prepare, audit.Record{Time: prepare.Time}))
		}
	}
	return departures, prepared
}

// listCommittedMoves returns a departure for each of warmingMoves that is among moveIDs, the moves of commit.
func listCommittedMoves(warmingMoves []registry.Move, commit audit.Record, moveIDs []string) (departures []registry.Move) {
	for _, move := range warmingMoves {
		if !commit.IsRejected() && slices.Contains(moveIDs, move.ID.String()) {
			departure := newAuditedDeparture(move.Name, audit.Record{}, commit)
			departure.Peer = move.Peer
			departures = append(departures, departure)
		}
	}
	return departures
}

// isOfEarlierRelease is false if the release that served a PrepareMove records each cut-over on every node.
func isOfEarlierRelease(prepare audit.Record) bool {
	return !strings.Contains(prepare.Request, `"command_age":`)
}

// mayBePartialCommit reports whether record can have the error of one move, although others have cut over.
func mayBePartialCommit(record audit.Record, moveCount int) bool {
	return record.Method == "CommitMove" && moveCount > 1 && (record.Outcome == codes.FailedPrecondition.String() || record.Outcome == codes.NotFound.String())
}

// newAuditedDeparture returns an argument of KnownPeers.AddPossibleDepartures.
func newAuditedDeparture(name string, prepare, commit audit.Record) registry.Move {
	commitTime := clock.FromTime(commit.Time)
	move := registry.Move{Proposal: registry.Proposal{ID: id.Move(xxhash.Sum64String(name + commitTime.String())), Name: name}, ImportedAt: commitTime}
	if match := auditedPeerPatterns["PrepareMove"].FindStringSubmatch(prepare.Request); match != nil {
		move.Peer = match[1]
	}
	if commit.Outcome == codes.OK.String() && commit.Address == prepare.Address {
		move.State = registry.Completed
	}
	return move
}

func getLastRevision(backup catalog.Backup) (revision id.Revision) {
	for _, entry := range backup.Entries {
		revision = max(revision, entry.Revision)
	}
	return revision
}

// listAuditedPeers returns the clusters for which this node has served a pairing or a move since backup.
// Release 0.1.0 records them nowhere else outside the catalog.
func listAuditedPeers(dataDirectory string, backup catalog.Backup) (peers []catalog.Record[registry.Peer]) {
	auditLog := audit.NewLog(filepath.Join(dataDirectory, auditDirectoryName), slog.Default())
	records, err := auditLog.ListChanges(backup.CreatedAt.Time(), slices.Collect(maps.Keys(auditedPeerPatterns))...)
	if err != nil { // A damaged disk must not prevent the restore.
		slog.Warn("cannot search the audit log for clusters that were paired since the backup; check that --peers names them all", "error", err)
	}
	backupRevision := getLastRevision(backup)
	for _, record := range records {
		if match := auditedPeerPatterns[record.Method].FindStringSubmatch(record.Request); match != nil && id.ValidateName(match[1]) == nil {
			peers = append(peers, catalog.Record[registry.Peer]{Key: match[1], Revision: backupRevision + 1})
		}
	}
	return peers
}

// CheckBackupCatalog returns an error if the stopped node at dataDirectory holds data of another catalog than that of backup.
func CheckBackupCatalog(dataDirectory string, backup catalog.Backup) error {
	backupID, backupErr := voter.FindBackupCatalogID(backup)
	copies, err := loadIdentities(vfs.Default, dataDirectory, slog.Default())
	for _, stored := range copies {
		if stored.Catalog != "" && backupID != "" && stored.Catalog != backupID {
			return fmt.Errorf("the backup is of catalog %s, but %s holds data of catalog %s; use a backup of this cluster, or an empty directory", backupID, dataDirectory, stored.Catalog)
		}
	}
	return errors.Join(backupErr, err)
}
