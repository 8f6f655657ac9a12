package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestAttachIsRefusedByADrainThatNoViewShowsYet(t *testing.T) {
	cluster := volumetest.NewCluster(t, volumetest.Options{RequireActiveNode: func(*catalog.Transaction) error { return membership.ErrNotActive }})
	_, err := cluster.Catalog.CreateVolume(t.Context(), catalog.Volume{ID: id.NewRandom[id.Volume](), Name: "data"})
	require.NoError(t, err)
	node := cluster.Nodes[0]
	_, err = node.Manager.Attach(t.Context(), volume.AttachRequest{Name: "data"})
	require.ErrorIs(t, err, volume.ErrNodeUnavailable)
	attached, err := cluster.Catalog.ListAttachments(t.Context(), node.Name)
	require.NoError(t, err)
	require.Empty(t, attached)
}
