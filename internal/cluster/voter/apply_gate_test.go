package voter

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestFollowerThatIsKilledDuringALogWriteKeepsItsReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.waitUntilRedundant()
	followers := c.listIndexes(c.findLeader())
	slow := followers[0]
	segments, err := filepath.Glob(datadir.ToWALDir(filepath.Join(c.settings[slow].Directory, replicaDirectoryName)) + "/*.wal")
	require.NoError(t, err)
	c.attachTracer(slow, "--trace", "write", "--trace-path", segments[0], "--inject", "write:delay_enter=1500ms")
	c.createVolume("blocks-the-log")
	c.createVolume("arrives-with-its-commit")
	c.waitUntil("the follower has committed the volume to its database", func() bool {
		var database strings.Builder
		_ = c.service.callPeer(c.ctx, http.MethodPost, c.settings[slow].Address, appliedDatabasePath, nil, func(body io.Reader) error {
			_, err := io.Copy(&database, body)
			return err
		})
		return strings.Contains(database.String(), "arrives-with-its-commit")
	})
	c.killNodes(c.listIndexes()...)
	c.clearDisks(followers[1:3]...)
	c.startNodes(c.listIndexes()...)
	c.requireVolumes("blocks-the-log", "arrives-with-its-commit")
}
