package csi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestParametersOfCopiesAndRepetitions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver, sourceRequest := startDriver(t, cluster, "a-0"), newCreateRequest("source", rawBlock)
	sourceRequest.Parameters = map[string]string{"retention": "1h", "sectorSize": "4096"}
	source := driver.provisionVolume(t, sourceRequest)

	t.Run("a clone has the default retention", func(t *testing.T) {
		request := newCreateRequest("clone", rawBlock)
		request.VolumeContentSource, request.Parameters = newVolumeSource(source.id), map[string]string{"sectorSize": "512"}
		var clone, empty map[string]any
		cluster.RunJSON(t, &empty, "volume", "show", driver.provisionVolume(t, newCreateRequest("empty", rawBlock)).id)
		for range 2 {
			cluster.RunJSON(t, &clone, "volume", "show", driver.provisionVolume(t, request).id)
			require.NotNil(t, clone["retention"])
			require.Equal(t, empty["retention"], clone["retention"])
		}
	})
	t.Run("a repetition needs the same sector size", func(t *testing.T) {
		driver.provisionVolume(t, sourceRequest)
		sourceRequest.Parameters["sectorSize"] = "512"
		requireCreateFailure(t, driver, codes.AlreadyExists, sourceRequest)
	})
}
