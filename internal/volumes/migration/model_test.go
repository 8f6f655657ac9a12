package migration

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const volumeName = "db"

// volumeModel is the expected history of one volume of one block. Write number N fills the block with the byte N.
type volumeModel struct {
	*fleet
	createdAt clock.Timestamp
	// instants holds, by write number, an instant between that write and the next.
	instants []clock.Timestamp
	// mayRefuseLastInstant is set for a backup between the fence and the seal, which cannot prove that no write followed the last one.
	mayRefuseLastInstant bool
}

// volumeCopy is a record of the model's volume.
type volumeCopy struct {
	cluster *testCluster
	record  catalog.Volume
}

func (f *fleet) createVolume(c *testCluster) *volumeModel {
	time.Sleep(time.Millisecond)
	request := volume.CreateRequest{Name: volumeName, SizeBytes: block.Size}
	info, err := c.Volumes.Create(f.ctx, request)
	require.NoError(f.t, err)
	m := &volumeModel{fleet: f, createdAt: info.CreatedAt}
	m.recordInstant()
	return m
}

func (m *volumeModel) recordInstant() {
	time.Sleep(time.Millisecond)
	m.instants = append(m.instants, clocktest.Virtual{}.ReadWall())
	time.Sleep(time.Millisecond)
}

func (m *volumeModel) getLastWriteNumber() int { return len(m.instants) - 1 }

// writeAndSnapshot leaves the volume attached. The snapshot has the number of the write as its name.
func (m *volumeModel) writeAndSnapshot(c *testCluster) {
	m.writeBlock(c)
	_, err := c.Volumes.CreateSnapshot(m.ctx, volumeName, fmt.Sprint(m.getLastWriteNumber()), volume.Instant{})
	require.NoError(m.t, err)
}

func (m *volumeModel) writeBlock(c *testCluster) {
	m.writeNumber(c, volumeName, len(m.instants))
	m.recordInstant()
}

func (m *volumeModel) writeNumber(c *testCluster, name string, number int) {
	backend, result := c.attachVolume(name), make(chan error, 1)
	backend.StartWrite(nil, 0, bytes.Repeat([]byte{byte(number)}, block.Size), func(err error) { result <- err })
	backend.Dispatch()
	require.NoError(m.t, <-result)
}

func moveVolume(ctx context.Context, source *Service, destination string) error {
	moves, err := source.Commands.Prepare(ctx, PrepareRequest{Names: []string{volumeName}, Peer: destination})
	if err == nil {
		_, err = source.Commands.Commit(ctx, []id.Move{moves[0].ID})
	}
	return err
}

// readWriteNumber returns the number of the last write in a copy at an instant.
func (m *volumeModel) readWriteNumber(target volumeCopy, at volume.Instant) (int, error) {
	volumes := target.cluster.Volumes
	view, err := volumes.AttachAt(m.ctx, volume.AttachAtRequest{Name: target.record.Name, At: at})
	if err != nil {
		return 0, err
	}
	content := make([]byte, block.Size)
	err = blockio.Read(m.ctx, target.cluster.exporter.GetBackend(view.ID), 0, content)
	return int(content[0]), errors.Join(err, volumes.DetachView(m.ctx, target.record.Name, view.ID))
}

// listCopies returns the unpurged records in all clusters, with and without the volume's own name.
func (m *volumeModel) listCopies() (owners, renamed []volumeCopy) {
	for _, c := range m.clusters {
		records, err := c.Catalog.ListVolumes(m.ctx)
		require.NoError(m.t, err)
		for _, record := range records {
			switch {
			case record.CreatedAt != m.createdAt || record.Root.IsZero():
			case record.Name == volumeName:
				owners = append(owners, volumeCopy{c, record})
			case strings.HasPrefix(record.Name, volumeName+"-"):
				renamed = append(renamed, volumeCopy{c, record})
			}
		}
	}
	return owners, renamed
}

// requireExactHistory requires that target has at least minWriteNumber writes, that their instants and
// its snapshots are exact, and that it refuses the instants of the writes that it lacks.
func (m *volumeModel) requireExactHistory(target volumeCopy, minWriteNumber int) {
	m.t.Helper()
	_, err := target.cluster.Volumes.Undelete(m.ctx, target.record.Name)
	require.NoError(m.t, err)
	lastNumber, err := m.readWriteNumber(target, volume.Instant{})
	require.NoError(m.t, err)
	require.GreaterOrEqual(m.t, lastNumber, minWriteNumber)
	for expected, instant := range m.instants {
		actual, err := m.readWriteNumber(target, volume.Instant{Time: instant})
		if expected > lastNumber || expected == lastNumber && m.mayRefuseLastInstant && err != nil {
			require.ErrorIs(m.t, err, volume.ErrTimeOutOfRange, "instant of write %d", expected)
			continue
		}
		require.NoError(m.t, err, "instant of write %d", expected)
		require.Equal(m.t, expected, actual)
	}
	snapshots, err := target.cluster.Volumes.ListSnapshots(m.ctx, target.record.Name)
	require.NoError(m.t, err)
	require.NotEmpty(m.t, snapshots)
	for _, snapshot := range snapshots {
		actual, err := m.readWriteNumber(target, volume.Instant{Snapshot: snapshot.Name})
		require.NoError(m.t, err, "snapshot %s", snapshot.Name)
		require.Equal(m.t, snapshot.Name, fmt.Sprint(actual))
	}
}

func (m *volumeModel) purgeVolume(c *testCluster) {
	snapshots, err := c.Volumes.ListSnapshots(m.ctx, volumeName)
	require.NoError(m.t, err)
	for _, snapshot := range snapshots {
		require.NoError(m.t, c.Volumes.DeleteSnapshot(m.ctx, volumeName, snapshot.Name))
	}
	require.NoError(m.t, c.Volumes.Delete(m.ctx, volume.DeleteRequest{Name: volumeName, Force: true}))
	_, err = c.Volumes.Purge(m.ctx, volumeName)
	require.NoError(m.t, err)
}

func (m *volumeModel) checkOneOwner() error {
	if owners, _ := m.listCopies(); len(owners) > 1 {
		return fmt.Errorf("volume %q has %d owners", volumeName, len(owners))
	}
	return nil
}
