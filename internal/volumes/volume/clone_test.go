package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// runForCloneFormats runs test with a function that clones as this release does, and with one that stores only Origin.
func runForCloneFormats(t *testing.T, test func(*testing.T, *fixture, func(volume.CloneRequest))) {
	for _, format := range []string{"current", "earlier"} {
		t.Run(format, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			test(t, f, func(request volume.CloneRequest) {
				_, err := f.manager.Clone(f.ctx, request)
				require.NoError(t, err)
				if format == "earlier" {
					_, err = f.Catalog.UpdateVolume(f.ctx, f.getRecord(request.Name), func(record *catalog.Volume) error {
						record.OriginTime, record.Ancestors = 0, nil
						return nil
					})
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestCloneOfARecreatedSnapshotIsNoRepetition(t *testing.T) {
	runForCloneFormats(t, func(t *testing.T, f *fixture, createClone func(volume.CloneRequest)) {
		source := f.createDisk("source")
		request := volume.CloneRequest{Source: "source", Name: "standby", At: volume.Instant{Snapshot: "nightly"}}
		_, err := f.manager.CreateSnapshot(f.ctx, "source", "nightly", volume.Instant{})
		require.NoError(t, err)
		createClone(request)
		createClone(request)

		source.writeData(0, generateBlock(1))
		require.NoError(t, f.manager.DeleteSnapshot(f.ctx, "source", "nightly"))
		_, err = f.manager.CreateSnapshot(f.ctx, "source", "nightly", volume.Instant{})
		require.NoError(t, err)
		_, err = f.manager.Clone(f.ctx, request)
		require.ErrorIs(t, err, volume.ErrExists)
	})
}

func TestPurgeListsTheClonesOfPurgedClones(t *testing.T) {
	runForCloneFormats(t, func(t *testing.T, f *fixture, createClone func(volume.CloneRequest)) {
		names := []string{"source", "first", "second", "third"}
		f.createVolume(names[0], volumeBytes)
		for index, name := range names[1:] {
			createClone(volume.CloneRequest{Source: names[index], Name: name})
		}
		createClone(volume.CloneRequest{Source: "source", Name: "sibling"})
		listRetainers := func(name string) []volume.Retainer {
			require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: name}))
			retainers, err := f.manager.Purge(f.ctx, name)
			require.NoError(t, err)
			return retainers
		}
		third := volume.Retainer{Kind: volume.RetainerClone, Name: "third"}
		require.Equal(t, []volume.Retainer{third}, listRetainers("second"))
		require.Equal(t, []volume.Retainer{third}, listRetainers("first"))
		require.Equal(t, []volume.Retainer{{Kind: volume.RetainerClone, Name: "sibling"}, third}, listRetainers("source"))
	})
}

func TestPurgeListsTheClonesOfUnknownDescent(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	cloneVolume := func(source, name string) {
		require.NoError(t, getError(f.manager.Clone(f.ctx, volume.CloneRequest{Source: source, Name: name})))
	}
	// An earlier release stores no Ancestors, and its purge transfers none.
	cloneWithEarlierRelease := func(source, name string) {
		cloneVolume(source, name)
		require.NoError(t, getError(f.Catalog.UpdateVolume(f.ctx, f.getRecord(name), func(record *catalog.Volume) error {
			record.OriginTime, record.Ancestors, record.HasAllAncestors = 0, nil, false
			return nil
		})))
	}
	purgeVolume := func(name string) []volume.Retainer {
		require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: name}))
		retainers, err := f.manager.Purge(f.ctx, name)
		require.NoError(t, err)
		return retainers
	}
	for _, name := range []string{"source", "other", "template"} {
		f.createVolume(name, volumeBytes)
	}
	cloneWithEarlierRelease("other", "clone-of-other")
	cloneVolume("template", "clone-of-template")
	require.Len(t, purgeVolume("template"), 1)
	cloneVolume("source", "first")
	cloneWithEarlierRelease("first", "second")
	f.removeRecord("first")
	cloneVolume("second", "third")

	expected := []volume.Retainer{{Kind: volume.RetainerPossibleClone, Name: "second"}, {Kind: volume.RetainerPossibleClone, Name: "third"}}
	require.Equal(t, expected, purgeVolume("source"))
	f.Clock.Advance(48 * time.Hour)
	f.createVolume("later", volumeBytes)
	require.Empty(t, purgeVolume("later"))
}
