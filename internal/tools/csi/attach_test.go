package csi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

func TestUnstageEndsAnAbandonedAttach(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), nodetest.StartCluster(t, 5)
	volume, err := cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: block.Size})
	require.NoError(t, err)
	d := &driver{Config: Config{Cluster: cluster.Client, Node: cluster.Nodes[0].Options.Name}}
	delayed := &varvev1.AttachVolumeRequest{Name: "data", Node: string(d.Node), Precondition: newPrecondition(volume)}

	require.NoError(t, d.detachVolume(ctx, "data"))
	_, err = cluster.AttachVolume(ctx, delayed)
	require.Equal(t, codes.Aborted, status.Code(err), "error: %v", err)
}
