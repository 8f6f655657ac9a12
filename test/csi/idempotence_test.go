package csi

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestNamesAreIdempotent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	drivers := []*driverProcess{startDriver(t, cluster, "a-0"), startDriver(t, cluster, "a-1")}
	t.Run("Volume", func(t *testing.T) { checkVolumeNameIsIdempotent(t, cluster, drivers) })
	t.Run("Snapshot", func(t *testing.T) { checkSnapshotNameIsIdempotent(t, cluster, drivers) })
}

func checkVolumeNameIsIdempotent(t *testing.T, cluster *harness.Cluster, drivers []*driverProcess) {
	request := newCreateRequest("x", rawBlock)
	var deletedIDs []string
	purgedCount := 0
	for round := range 9 {
		var calls sync.WaitGroup
		volumeIDs := make([]string, len(drivers))
		for index, driver := range drivers {
			calls.Go(func() {
				response, err := driver.CreateVolume(harness.NewContext(t), request)
				assert.NoError(t, err)
				volumeIDs[index] = response.GetVolume().GetVolumeId()
			})
		}
		calls.Wait()
		require.Equal(t, volumeIDs[0], volumeIDs[1])
		require.NotContains(t, deletedIDs, volumeIDs[0])
		if round%3 > 0 {
			cluster.Run(t, "volume", "purge", deletedIDs[purgedCount])
			purgedCount++
		}
		for _, deletedID := range deletedIDs { // These are delayed duplicates.
			_, err := drivers[1].DeleteVolume(t.Context(), &spec.DeleteVolumeRequest{VolumeId: deletedID})
			require.NoError(t, err)
		}
		require.Equal(t, volumeIDs[0], drivers[0].provisionVolume(t, request).id)
		var volumes []harness.Volume
		cluster.RunJSON(t, &volumes, "volume", "list")
		require.Len(t, volumes, 1)
		_, err := drivers[1].DeleteVolume(t.Context(), &spec.DeleteVolumeRequest{VolumeId: volumeIDs[0]})
		require.NoError(t, err)
		deletedIDs = append(deletedIDs, volumeIDs[0])
	}
}

// Two controllers request one snapshot name for different volumes.
func checkSnapshotNameIsIdempotent(t *testing.T, cluster *harness.Cluster, drivers []*driverProcess) {
	var requests []*spec.CreateSnapshotRequest
	for index, driver := range drivers {
		source := driver.provisionVolume(t, newCreateRequest(fmt.Sprint("source-", index), rawBlock))
		requests = append(requests, &spec.CreateSnapshotRequest{Name: "nightly", SourceVolumeId: source.id})
	}
	var deleted *spec.Snapshot
	var deletedIDs []string
	for range 10 {
		var calls sync.WaitGroup
		responses, results := make([]*spec.CreateSnapshotResponse, len(drivers)), make([]codes.Code, len(drivers))
		for index, driver := range drivers {
			calls.Go(func() {
				response, err := driver.CreateSnapshot(harness.NewContext(t), requests[index])
				responses[index], results[index] = response, status.Code(err)
			})
		}
		calls.Wait()
		require.ElementsMatch(t, []codes.Code{codes.OK, codes.AlreadyExists}, results)
		index := slices.Index(results, codes.OK)
		created := responses[index].Snapshot
		if deleted != nil {
			require.NotContains(t, deletedIDs, created.SnapshotId)
			cluster.Run(t, "snapshot", "delete", deleted.SourceVolumeId, deleted.SnapshotId[len(deleted.SourceVolumeId+"/"):])
		}
		repeated, err := drivers[0].CreateSnapshot(t.Context(), requests[index])
		require.NoError(t, err)
		require.Equal(t, created.SnapshotId, repeated.Snapshot.SnapshotId)
		_, err = drivers[1].DeleteSnapshot(t.Context(), &spec.DeleteSnapshotRequest{SnapshotId: created.SnapshotId})
		require.NoError(t, err)
		deleted, deletedIDs = created, append(deletedIDs, created.SnapshotId)
	}
}
