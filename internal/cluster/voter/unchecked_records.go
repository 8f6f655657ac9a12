package voter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// historyVerifier compares deletions and compaction revisions, which have no checksum, with the records that have one.
type historyVerifier struct {
	// compactedRevision is the newest revision whose predecessors may be absent.
	compactedRevision id.Revision
	seed              maphash.Seed
	liveKeyHashes     map[uint64]struct{}
	// revision is that of the last change, and writtenKeys and deletedKeys list its changes.
	revision                 id.Revision
	writtenKeys, deletedKeys []string
	err                      error
}

func newHistoryVerifier(tx *bolt.Tx) *historyVerifier {
	verifier := &historyVerifier{seed: maphash.MakeSeed(), liveKeyHashes: map[uint64]struct{}{}, revision: 1}
	for _, key := range [][]byte{schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName} {
		if encoded := tx.Bucket(schema.Meta.Name()).Get(key); encoded != nil {
			verifier.compactedRevision = max(verifier.compactedRevision, id.Revision(mvcc.BytesToRev(encoded).Main))
		}
	}
	return verifier
}

func (v *historyVerifier) addChange(change catalog.Entry) {
	if change.Revision != v.revision {
		v.verifyRevision()
		v.revision = change.Revision
	}
	hash := maphash.String(v.seed, change.Key)
	if change.Value != nil {
		v.liveKeyHashes[hash], v.writtenKeys = struct{}{}, append(v.writtenKeys, change.Key)
		return
	}
	if _, isLive := v.liveKeyHashes[hash]; !isLive && change.Revision > v.compactedRevision {
		v.err = fmt.Errorf("revision %d deletes the absent key %q", change.Revision, change.Key)
	}
	delete(v.liveKeyHashes, hash)
	v.deletedKeys = append(v.deletedKeys, change.Key)
}

func (v *historyVerifier) verifyRevision() {
	for _, key := range v.deletedKeys {
		if v.revision > v.compactedRevision && len(v.writtenKeys) > 0 && !slices.Contains(v.writtenKeys, catalog.GetDeletionMarker(key)) {
			v.err = fmt.Errorf("revision %d deletes the key %q without its deletion marker", v.revision, key)
		}
	}
	v.writtenKeys, v.deletedKeys = v.writtenKeys[:0], v.deletedKeys[:0]
}

// verifyAll follows the last change.
func (v *historyVerifier) verifyAll() error {
	if v.verifyRevision(); v.compactedRevision > v.revision {
		return fmt.Errorf("the database is compacted to revision %d, but ends at %d", v.compactedRevision, v.revision)
	}
	return v.err
}

// decodeMember verifies a record of the members bucket as far as it is redundant.
func decodeMember(key, encoded []byte) (*etcdmembership.Member, error) {
	decoded, decoder := &etcdmembership.Member{}, json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(decoded); err != nil {
		return nil, err
	}
	_, err := types.NewURLs(decoded.PeerURLs)
	if decoded.ID.String() != string(key) || parseMemberName(decoded.Name).Node == "" {
		err = errors.Join(err, fmt.Errorf("the record of member %s has ID %s and name %q", key, decoded.ID, decoded.Name))
	}
	return decoded, err
}

// verifyMemberNames returns errDamagedReplica if members give a registered process the name of another node.
func (s *Service) verifyMemberNames(members []member) error {
	registrations := s.getState().Registrations
	for _, m := range members {
		if registered := registrations[m.ID].Process; m.Process.Boot != 0 && registered.Boot == m.Process.Boot && registered.Node != m.Process.Node {
			return fmt.Errorf("%w: member %s has the name %q, expected %q", errDamagedReplica, m.ID, m.Process.Node, registered.Node)
		}
	}
	return nil
}
