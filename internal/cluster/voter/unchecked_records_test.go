package voter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// editRecords lets edit change the values of a bucket in the database of the stopped node at index.
func (c *testCluster) editRecords(index int, bucket backend.Bucket, edit func(key, value []byte)) {
	syscall.ForkLock.RLock() // A child that a parallel test forks would keep the database locked until its exec.
	defer syscall.ForkLock.RUnlock()
	database, err := bolt.Open(datadir.ToBackendFileName(c.getReplicaPath(index)), 0o600, &bolt.Options{NoFreelistSync: true})
	require.NoError(c.t, err)
	err = database.Update(func(tx *bolt.Tx) error {
		records, edited := tx.Bucket(bucket.Name()), map[string][]byte{}
		err := records.ForEach(func(key, value []byte) error {
			edited[string(key)] = slices.Clone(value)
			edit(key, edited[string(key)])
			return nil
		})
		for key, value := range edited {
			err = errors.Join(err, records.Put([]byte(key), value))
		}
		return err
	})
	require.NoError(c.t, errors.Join(err, database.Close()))
}

func TestSalvageDoesNotTrustTheAppliedIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	c.createVolume("in-database")
	c.terminateNodes(0)
	c.startNodes(0)
	const volumeCount = 10
	for index := range volumeCount {
		c.createVolume(fmt.Sprint("in-log-", index))
	}
	c.killNodes(0)
	lastIndex := c.readLogPosition(0).Index
	for _, appliedIndex := range []uint64{1, lastIndex - 1} {
		c.editRecords(0, schema.Meta, func(key, value []byte) {
			if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
				binary.BigEndian.PutUint64(value, appliedIndex)
			}
		})
		backup, err := SalvageReplica(c.settings[0].Directory, 1, false)
		require.NoError(t, err)
		require.EqualValues(t, 1+volumeCount, backup.CountVolumes())
	}
}

func TestSalvageRefusesADeletionOfAnotherKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	records := catalog.NewCollection[int](c.catalog, "record")
	for _, key := range []string{"0", "1"} {
		_, err := c.catalog.Transact(c.ctx, records.PutRecord(key, 1))
		require.NoError(t, err)
	}
	require.NoError(t, records.Delete(c.ctx, "0"))
	c.terminateNodes(0)
	for _, deletedKey := range []string{"record/0", "record/1", "record/2"} {
		c.editRecords(0, schema.Key, func(key, value []byte) {
			if offset := bytes.Index(value, []byte("record/")); offset >= 0 && mvcc.IsTombstone(key) {
				copy(value[offset:], deletedKey)
			}
		})
		_, err := SalvageReplica(c.settings[0].Directory, 1, false)
		require.Equal(t, deletedKey == "record/0", err == nil, "%s: %v", deletedKey, err)
	}
}

func TestColdStartIgnoresADamagedMemberRecord(t *testing.T) {
	t.Parallel()
	for name, precedingText := range map[string]string{"id": `{"id":1`, "name": `"name":`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 3, time.Hour)
			c.createVolume("committed")
			c.waitUntilFollowing(0, 1, 2)
			c.killNodes(0)
			c.startNodes(0) // The log of a copy has none of the entries that name the other members.
			c.waitUntilFollowing(0)
			c.killNodes(1)
			_, err := c.catalog.RaiseGeneration(c.ctx)
			require.NoError(t, err)
			c.killNodes(2)
			c.terminateNodes(0) // Only this database has the last index.
			c.editRecords(0, schema.Members, func(_, value []byte) {
				value[bytes.Index(value, []byte(precedingText[:len(precedingText)-1]))+len(precedingText)+1] ^= 1
			})
			c.startNodes(0, 1, 2)
			c.waitUntilFollowing(0, 1, 2)
			c.requireVolumes("committed")
		})
	}
}
