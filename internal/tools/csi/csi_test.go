package csi

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

func TestSelectSize(t *testing.T) {
	for _, test := range []struct {
		required, limit    int64
		minBytes, expected uint64
		expectedCode       codes.Code
	}{
		{expected: defaultSizeBytes},
		{required: 1, expected: 4096},
		{required: 8192, limit: 8192, expected: 8192},
		{limit: 10_000, expected: 8192},
		{required: 1, minBytes: 1 << 20, expected: 1 << 20},
		{limit: 100, expectedCode: codes.OutOfRange},
		{required: 5000, limit: 6000, expectedCode: codes.OutOfRange},
		{limit: 8192, minBytes: 1 << 20, expectedCode: codes.OutOfRange},
		{required: math.MaxInt64, expectedCode: codes.OutOfRange},
		{limit: -1, expectedCode: codes.InvalidArgument},
	} {
		actual, err := selectSize(&spec.CapacityRange{RequiredBytes: test.required, LimitBytes: test.limit}, test.minBytes, defaultSizeBytes)
		require.Equal(t, test.expectedCode, status.Code(err), "%+v", test)
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

func TestPagesCoverEachItemOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		items := rapid.SliceOfDistinct(rapid.StringN(1, 4, -1), rapid.ID).Draw(t, "items")
		maxEntries := rapid.IntRange(1, 5).Draw(t, "maxEntries")
		var listed []string
		for token, hasNext := "", true; hasNext; hasNext = token != "" {
			page, nextToken, err := selectPage(slices.Clone(items), rapid.ID, token, maxEntries)
			require.NoError(t, err)
			require.LessOrEqual(t, len(page), maxEntries)
			listed, token = append(listed, page...), nextToken
		}
		require.Equal(t, slices.Sorted(slices.Values(items)), listed)
	})
}

func TestParseFixedInstant(t *testing.T) {
	expected := time.Date(2027, 1, 7, 14, 2, 10, 0, time.UTC)
	for _, text := range []string{"2027-01-07T14:02:10Z", "2027-01-07 15:02:10+01:00\n", fmt.Sprint("@", expected.Unix())} {
		instant, err := parseFixedInstant(text)
		require.NoError(t, err)
		require.Equal(t, expected, instant.GetTime().AsTime())
	}
	instant, err := parseFixedInstant("nightly")
	require.NoError(t, err)
	require.Equal(t, "nightly", instant.GetSnapshot())
	for _, text := range []string{"", "15m ago", "2027-01-07T14:02:10", "other-volume/nightly"} {
		_, err := parseFixedInstant(text)
		require.Error(t, err, text)
	}
}

func FuzzSnapshotID(f *testing.F) {
	f.Add("pvc-1", "snapshot-1")
	f.Add("A/b", "é.1")
	f.Add(strings.Repeat("a", maxNameLength), strings.Repeat("b", maxNameLength))
	f.Fuzz(func(t *testing.T, volumeName, snapshotName string) {
		snapshot := &varvev1.Snapshot{Volume: fmt.Sprintf("%s.%d", encodeName(volumeName), maxNameSuffix), Name: fmt.Sprintf("%s.%d", snapshotPrefix+encodeName(snapshotName), maxNameSuffix)}
		require.LessOrEqual(t, len(formatSnapshotID(snapshot)), 128)
		parsedVolume, parsedName, isValid := parseSnapshotID(formatSnapshotID(snapshot))
		require.True(t, isValid)
		require.Equal(t, []string{snapshot.Volume, snapshot.Name}, []string{parsedVolume, parsedName})
	})
}

func TestUpdatePassesOnlyADeadMachineThatTheClusterTolerates(t *testing.T) {
	for _, test := range []struct {
		state, otherState   string
		isHealthy, expected bool
	}{
		{state: "down", otherState: "up", expected: true},
		{state: "down", otherState: "down"},
		{state: "down", otherState: "down", isHealthy: true, expected: true},
		{state: "unresponsive", otherState: "up"},
		{state: "up", otherState: "up", isHealthy: true},
	} {
		cluster := &varvev1.ClusterStatus{
			Healthy: test.isHealthy, CatalogAvailable: true, Nodes: []*varvev1.NodeStatus{{Name: "a", State: test.state}, {Name: "b", State: test.otherState}},
		}
		require.Equal(t, test.expected, canUpdateWithout(cluster, "a"), "%+v", test)
	}
}
