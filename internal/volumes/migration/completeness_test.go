package migration

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// deleteBlock deletes all copies of the data of one write.
func (c *testCluster) deleteBlock(writeNumber byte) {
	c.deleteHash(block.New(bytes.Repeat([]byte{writeNumber}, block.Size)).Hash)
}

func (c *testCluster) deleteHash(hash block.Hash) {
	for _, node := range c.nodes.ListNodes() {
		entry, getErr := node.Store.GetEntry(hash)
		_, dropErr := node.Store.DropIfStampAtMost([]blockstore.Entry{entry})
		require.NoError(c.fleet.t, errors.Join(getErr, dropErr, node.Store.EraseGarbage(c.fleet.ctx)))
	}
}

func TestIncompleteImportReplacesNoIntactCopy(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := a.createBackup()
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		m.writeBlock(b)
		m.writeBlock(b)
		require.NoError(m.t, moveVolume(m.ctx, b.Service, "a"))
		m.waitUntilSettled()
		a.deleteBlock(3)
		a.crashAndRestore(backup)
		m.waitUntilSettled()
		m.collectGarbage()

		owners, renamed := m.listCopies()
		require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
		require.Contains(m.t, a.describeRecovery(), "could not recover 1 volumes")
		m.requireExactHistory(renamed[0], 1)
		writeNumber, err := m.readWriteNumber(owners[0], volume.Instant{Time: m.instants[2]})
		require.NoError(m.t, err)
		require.Equal(m.t, 2, writeNumber)
	})
}

func TestIncompleteLastCopyIsKeptAndReplacesNoLaterRestoredOne(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		sourceBackup, destinationBackup := a.createBackup(), b.createBackup()
		m.writeBlock(a)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		m.waitUntilSettled()
		b.deleteBlock(2)
		b.crashAndRestore(destinationBackup)
		m.waitUntilSettled()
		require.Equal(m.t, "b", m.getOnlyCopy().cluster.name)

		a.crashAndRestore(sourceBackup)
		m.waitUntilSettled()
		owners, renamed := m.listCopies()
		require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
		m.requireExactHistory(renamed[0], 1)
	})
}
