package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestDestinationRefusesAMoveThatNeedsAHigherClusterVersion(t *testing.T) {
	source, destination := newServicePair(t, 0)
	require.NoError(t, source.CheckPeer(t.Context(), "b"))
	request := checkRequest{Version: int(version.Cluster2)}
	_, err := callPeer[checkResponse](t.Context(), source, "b", checkMethod, request)
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "needs cluster version 2")

	_, err = destination.Catalog.Transact(t.Context(), catalog.RaiseClusterVersion(version.Cluster2))
	require.NoError(t, err)
	_, err = callPeer[checkResponse](t.Context(), source, "b", checkMethod, request)
	require.NoError(t, err)
}
