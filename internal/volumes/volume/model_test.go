package volume_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

const modelBytes = 12 * block.Size

// volumeModel compares a volume and its history with byte slices.
type volumeModel struct {
	fixture  *fixture
	name     string
	disk     disk
	content  []byte
	instants []volume.Instant
	history  map[volume.Instant][]byte
	// lastRestore is zero if a write has followed it.
	lastRestore volume.RestoreResult
}

func drawRange(t *rapid.T) (offset, end int) {
	unit := rapid.SampledFrom([]int{1, 512, block.Size}).Draw(t, "unit")
	first := rapid.IntRange(0, modelBytes/unit-1).Draw(t, "first")
	return first * unit, rapid.IntRange(first+1, modelBytes/unit).Draw(t, "end") * unit
}

func (m *volumeModel) WritePipelined(t *rapid.T) {
	count := rapid.IntRange(1, 12).Draw(t, "count")
	results := make(chan error, count)
	done := func(err error) { results <- err }
	for range count {
		offset, end := drawRange(t)
		switch rapid.SampledFrom([]string{"data", "data", "zero data", "zero"}).Draw(t, "kind") {
		case "data":
			copy(m.content[offset:], generateData(rapid.Int().Draw(t, "seed"), end-offset))
			m.disk.StartWrite(nil, block.Offset(offset), m.content[offset:end], done)
		case "zero data":
			clear(m.content[offset:end])
			m.disk.StartWrite(nil, block.Offset(offset), m.content[offset:end], done)
		default:
			clear(m.content[offset:end])
			m.disk.StartZero(nil, block.Offset(offset), uint64(end-offset), done)
		}
	}
	m.disk.Dispatch()
	m.lastRestore = volume.RestoreResult{}
	for range count {
		require.NoError(t, m.fixture.waitForResult(results))
	}
}

func (m *volumeModel) ReadRange(t *rapid.T) {
	offset, end := drawRange(t)
	m.disk.requireData(block.Offset(offset), m.content[offset:end])
}

func (m *volumeModel) ListExtents(t *rapid.T) {
	offset, end := drawRange(t)
	require.NoError(t, m.disk.ListExtents(m.fixture.ctx, block.Offset(offset), uint64(end-offset), func(length uint64, allocated bool) bool {
		require.Positive(t, length)
		if !allocated {
			requireSameBytes(t, make([]byte, length), m.content[offset:][:length])
		}
		offset += int(length)
		return true
	}))
	require.Equal(t, end, offset)
}

func (m *volumeModel) MoveWriter(t *rapid.T) {
	if rapid.Bool().Draw(t, "detachesFirst") {
		m.fixture.detachVolume(m.name)
	}
	previous := m.disk
	m.disk = m.fixture.attachVolume(m.name, rapid.IntRange(0, 2).Draw(t, "node"))
	previous.requireFenced()
}

func (m *volumeModel) RestoreInstant(t *rapid.T) {
	instant := m.drawInstant(t)
	result := m.fixture.restoreVolume(m.name, instant)
	m.disk.requireFenced()
	if instant.Time == m.lastRestore.RestoredTo {
		require.Equal(t, m.lastRestore.UndoTime, result.UndoTime)
	} else {
		m.recordInstant(volume.Instant{Time: result.UndoTime})
	}
	m.lastRestore = result
	m.content, m.disk = bytes.Clone(m.history[instant]), m.fixture.attachVolume(m.name, 0)
}

func (m *volumeModel) ReadInstant(t *rapid.T) {
	instant := m.drawInstant(t)
	requireSameBytes(t, m.history[instant], m.fixture.readAt(m.name, instant))
}

func (m *volumeModel) CollectGarbage(t *rapid.T) {
	require.NoError(t, m.fixture.CollectGarbage(m.fixture.ctx))
}

func (m *volumeModel) Check(*rapid.T) {
	m.disk.requireData(0, m.content)
	m.recordInstant(m.fixture.readInstant())
}

func (m *volumeModel) drawInstant(t *rapid.T) volume.Instant {
	return m.instants[rapid.IntRange(0, len(m.instants)-1).Draw(t, "instant")]
}

func (m *volumeModel) recordInstant(instant volume.Instant) {
	m.instants, m.history[instant] = append(m.instants, instant), bytes.Clone(m.content)
}

func TestVolumeMatchesModel(t *testing.T) {
	shared := newFixture(t, volumetest.Options{Limits: smallLimits})
	runCount := 0
	rapid.Check(t, func(t *rapid.T) {
		// The timeout detects a hang in one run. All runs together can exceed it under the race detector.
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		f := *shared
		f.t, f.ctx = t, ctx
		runCount++
		name := fmt.Sprintf("model-%d", runCount)
		f.createVolume(name, modelBytes)
		t.Repeat(rapid.StateMachineActions(&volumeModel{
			fixture: &f, name: name, disk: f.attachVolume(name, 0), content: make([]byte, modelBytes), history: map[volume.Instant][]byte{},
		}))
		require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: name, Force: true}))
		require.NoError(t, getError(f.manager.Purge(f.ctx, name)))
	})
}
