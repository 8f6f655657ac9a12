package hint

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddClusterChangesOnlyCommandsWithoutACluster(t *testing.T) {
	const unchanged = "`varve volume moves --cluster east`, `varve --cluster east cluster gc`, `varve cluster init`, `varve dev up --dir DIR`, `ls`, varve cluster gc"
	require.Equal(t, unchanged, AddCluster(unchanged, "west"))
	require.Equal(t, "`varve cluster hold --cluster west`, then `varve volume restore a --abort --cluster west`",
		AddCluster("`varve cluster hold`, then `varve volume restore a --abort`", "west"))

	err := AddClusterToError(fmt.Errorf("%w; run `varve cluster gc`", io.EOF), "west")
	require.EqualError(t, AddClusterToError(err, "east"), "EOF; run `varve cluster gc --cluster west`")
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, AddClusterToError(nil, "west"))
}
