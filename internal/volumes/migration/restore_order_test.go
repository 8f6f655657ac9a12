package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestMovedRecordHasNoRestoreRevisionOfItsSourceCatalog(t *testing.T) {
	t.Parallel()
	source := catalog.Volume{ID: 1, LastRestore: catalog.VolumeRestore{To: 10, UndoTime: 20, Time: 21, RequestRevision: 900}}
	require.Equal(t, catalog.VolumeRestore{To: 10, UndoTime: 20, Time: 21}, newDetachedCopy(source, 2, "moved").LastRestore)
}
