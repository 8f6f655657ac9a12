package blockio

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestVolumeSeriesAreBoundedAndEndWithTheirLastUser(t *testing.T) {
	const excessCount = 50
	shared := NewMetrics(nil)
	var opened []*Metrics
	for index := range maxLabeledVolumeCount + excessCount {
		opened = append(opened, shared.OpenVolume(fmt.Sprint("volume-", index)))
		opened[index].observeRequest(OperationWrite, 1, time.Millisecond)
		opened[index].observeRequest(OperationTrim, 1, time.Millisecond)
	}
	view := shared.OpenVolume("volume-0")
	require.Equal(t, 2*(maxLabeledVolumeCount+1), testutil.CollectAndCount(shared.volumes.durations))
	require.EqualValues(t, excessCount, testutil.ToFloat64(shared.volumes.bytes.WithLabelValues(otherVolumes, "write")))
	for _, metrics := range opened {
		metrics.CloseVolume()
	}
	require.Equal(t, 2, testutil.CollectAndCount(shared.volumes.bytes))
	view.CloseVolume()
	view.observeRequest(OperationRead, 1, time.Millisecond)
	require.Zero(t, testutil.CollectAndCount(shared.volumes.bytes)+testutil.CollectAndCount(shared.volumes.durations))
}
