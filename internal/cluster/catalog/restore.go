package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
)

// ViewCollection holds the read-only attachments.
const ViewCollection = "volume-view"

// AddExpectedPeers returns the content of a backup file whose volumes stay unattachable
// after a restore until each of peerNames has listed its imports or is unpaired.
func AddExpectedPeers(content []byte, peerNames []string) ([]byte, error) {
	backup, err := DecodeBackup(content)
	if err != nil {
		return nil, fmt.Errorf("the file is not a valid catalog backup: %w", err)
	}
	for _, name := range slices.Sorted(slices.Values(peerNames)) {
		added, err := newEntry(ExpectedPeerCollection+"/"+name, name)
		if err := cmp.Or(id.ValidateName(name), err); err != nil {
			return nil, err
		}
		backup.Entries = append(slices.DeleteFunc(backup.Entries, func(entry Entry) bool { return entry.Key == added.Key }), added)
	}
	return EncodeBackup(backup)
}

// ListRestoredEntries returns the content of a catalog restored from the backup, sorted
// by key. The result depends only on the backup and on now.
//
// The lost catalog went on counting after the backup, and nodes have stored its epochs
// and GC stamps. Both counters therefore continue from now in Unix milliseconds, which
// exceeds any count that it or an earlier restore can have reached.
func (b Backup) ListRestoredEntries(now clock.Timestamp) ([]Entry, error) {
	layout := New(nil)
	restore, err := b.describeRestore(now)
	if err != nil {
		return nil, err
	}
	erasureKey := layout.openErasureRequests().prefix + getErasureKey(0)
	var entries []Entry
	var errs []error
	addRecord := func(key string, value any) {
		entry, err := newEntry(key, value)
		entries, errs = append(entries, entry), append(errs, err)
	}
	addRecord(layout.restores.prefix+latestRestoreKey, restore)
	addRecord(unconfirmedKey, now)
	// The volumes that were created since the backup are gone, as are the requests of their purges.
	addRecord(erasureKey, struct{}{})
	var gcState GCState
	for _, entry := range b.Entries {
		switch {
		case strings.HasPrefix(entry.Key, LivenessKeyPrefix), strings.HasPrefix(entry.Key, ViewCollection+"/"), layout.restores.containsKey(entry.Key),
			layout.volumeNames.containsKey(entry.Key), layout.attachments.containsKey(entry.Key):
			// No process is up, a view may have been detached since, and the indexes are rebuilt from the volumes.
		case entry.Key == erasureKey:
		case layout.gcState.containsKey(entry.Key):
			errs = append(errs, decodeValue(entry, &gcState))
		case layout.pins.containsKey(entry.Key):
			var pin Pin
			errs = append(errs, decodeValue(entry, &pin))
			if pin.Purpose != PinRead {
				entries = append(entries, entry)
			}
		case layout.volumes.containsKey(entry.Key):
			var volume Volume
			errs = append(errs, decodeValue(entry, &volume))
			volume.applyRestore(restore, b.CreatedAt)
			addRecord(entry.Key, volume)
			if volume.Name != "" {
				addRecord(layout.volumeNames.prefix+volume.Name, volume.ID)
			}
			if key, attached := layout.getAttachmentEntry(volume); key != "" {
				addRecord(key, attached)
			}
		default:
			entries = append(entries, entry)
		}
	}
	generation := max(gcState.Generation+1, id.Generation(restore.GetEpoch()))
	addRecord(layout.gcState.prefix+gcStateKey, GCState{Generation: generation, Floor: generation})
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries, errors.Join(errs...)
}

// PrecedesHandoverRecords reports whether volumes may have moved after the backup without a record on the nodes.
func (b Backup) PrecedesHandoverRecords() (bool, error) {
	restore, err := b.describeRestore(0)
	return restore.HasUnknownPeers, err
}

func (b Backup) describeRestore(now clock.Timestamp) (_ Restore, err error) {
	var previous Restore
	var stored clusterVersionRecord
	layout := New(nil)
	for _, entry := range b.Entries {
		switch entry.Key {
		case layout.clusterVersion.prefix + ClusterVersionKey:
			err = errors.Join(err, decodeValue(entry, &stored))
		case layout.restores.prefix + latestRestoreKey:
			err = errors.Join(err, decodeValue(entry, &previous))
		}
	}
	return Restore{Time: now, HasUnknownPeers: stored.ClusterVersion < version.Cluster3 || previous.HasUnknownPeers}, err
}

func (v *Volume) applyRestore(restore Restore, backupTime clock.Timestamp) {
	v.CloseLoss(backupTime)
	v.Epoch = max(v.Epoch+1, restore.GetEpoch())
	v.MarkLostWrites(max(restore.Time, backupTime))
	// A salvaged record may predate the end of a format, while its log has the user's later writes.
	v.Formatting = false
	if v.Attachment != nil {
		// A salvaged record may lack acknowledged writes. Devices and sockets resume by this ID, so changing it fences their clients.
		v.Attachment.ID += id.Attachment(v.Epoch)
	}
	v.Leaving = UnconfirmedMove
}
