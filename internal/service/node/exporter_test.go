package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

func TestRepeatedAttachReplacesDeletedSocket(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	content := writeRandomContent(t, dialExport(t, attachNewVolume(t, cluster, "a-2")))
	for _, request := range []*varvev1.AttachVolumeRequest{
		{Name: "data", Node: "a-2"},
		{Name: "data", Node: "a-2", At: &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: timestamppb.Now()}}},
	} {
		first, err := cluster.AttachVolume(t.Context(), request)
		require.NoError(t, err)
		connected := dialExport(t, first.NbdUri)
		socketPath, _, err := nbd.ParseURI(first.NbdUri)
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(filepath.Dir(socketPath)))

		repeated, err := cluster.AttachVolume(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, first.NbdUri, repeated.NbdUri)
		require.FileExists(t, socketPath)
		requireContent(t, dialExport(t, repeated.NbdUri), content)
		requireContent(t, connected, content)
	}
}
