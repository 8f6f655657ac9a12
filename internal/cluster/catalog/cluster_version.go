package catalog

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/version"
)

const (
	// ClusterVersionKey is the key of the version record in the collection of the node
	// records, so that one watch sees both consistently. It is absent at version.Cluster1.
	ClusterVersionKey = "version"
	// MemberCollection is the name of that collection.
	MemberCollection = "member"
)

type clusterVersionRecord struct {
	ClusterVersion version.Cluster
}

// GetClusterVersion returns the current cluster version.
func (c *Catalog) GetClusterVersion(ctx context.Context) (version.Cluster, error) {
	record, err := c.clusterVersion.Get(ctx, ClusterVersionKey)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return 0, err
	}
	return max(record.Value.ClusterVersion, version.Cluster1), nil
}

// ReadClusterVersion returns the cluster version. tx commits only if it is unchanged.
func (tx *Transaction) ReadClusterVersion() (version.Cluster, error) {
	record, _, err := tx.catalog.clusterVersion.Read(tx, ClusterVersionKey)
	return max(record.Value.ClusterVersion, version.Cluster1), err
}

// RaiseClusterVersion raises the cluster version to at least target. The caller has
// checked that the nodes support it.
//
// Release 0.1.0 does not read the version, but stops at a value in fencedFormatVersion.
// The version record stops its running nodes, and IdentityKey its starting ones.
func RaiseClusterVersion(target version.Cluster) Option {
	return func(tx *Transaction) error {
		current, err := tx.ReadClusterVersion()
		if err != nil || current >= target {
			return err
		}
		record, err := newEntry(tx.catalog.clusterVersion.prefix+ClusterVersionKey, clusterVersionRecord{ClusterVersion: target})
		if err != nil {
			return err
		}
		tx.putFencedEntry(record)
		if current >= version.Cluster2 {
			return nil
		}
		return errors.Join(fenceFirstRead(tx), requestRecount(tx))
	}
}

func fenceFirstRead(tx *Transaction) error {
	firstRead, err := tx.readEntry(IdentityKey)
	if err != nil || firstRead.Value == nil {
		return err
	}
	if err := firstRead.VerifyChecksum(); err != nil {
		return err
	}
	tx.putFencedEntry(firstRead)
	return nil
}

// putFencedEntry writes the body of entry in fencedFormatVersion.
func (tx *Transaction) putFencedEntry(entry Entry) {
	tx.writes[entry.Key] = Write{Key: entry.Key, Value: frameBody(entry.Key, fencedFormatVersion, tx.nonce, entry.Value[bodyOffset:])}
}
