package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/sys/audit"
	"github.com/varve-storage/varve/internal/volumes/migration"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func TestNodeStartReportsTheSucceededDeparturesOfItsAuditLog(t *testing.T) {
	t.Parallel()
	ctx, backupTime := t.Context(), time.Unix(1e9, 0)
	metadata, store := catalogtest.NewWithStore(t)
	_, err := metadata.Transact(ctx, catalog.NewCollection[registry.Peer](metadata, catalog.PeerCollection).PutRecord("west", registry.Peer{Name: "west"}))
	require.NoError(t, err)
	backup, err := metadata.CreateBackup(ctx, clock.FromTime(backupTime))
	require.NoError(t, err)
	p := &process{
		options: Options{DataDirectory: t.TempDir()}, environment: newSystemEnvironment(), logger: slog.New(slog.DiscardHandler),
		moves: &migration.Service{Config: migration.Config{Registry: registry.New(metadata)}},
	}
	auditLog := audit.NewLog(p.getDataPath(auditDirectoryName), p.logger)
	for _, move := range []struct {
		name    string
		offset  time.Duration
		outcome codes.Code
	}{{"earlier", -time.Minute, codes.OK}, {"moved", time.Minute, codes.OK}, {"interrupted", 2 * time.Minute, codes.Unavailable}} {
		record := audit.Record{Time: backupTime.Add(move.offset), Role: "admin", Method: "PrepareMove", Request: `{"names":["` + move.name + `"],"peer":"west"}`}
		auditLog.StartRequest(record)(codes.OK)
		record.Time, record.Method, record.Request = record.Time.Add(time.Second), "CommitMove", `{"ids":["1"]}`
		auditLog.StartRequest(record)(move.outcome)
	}
	require.NoError(t, auditLog.Close())
	require.NoError(t, store.RestoreBackup(backup, clock.FromTime(backupTime.Add(time.Hour))))

	require.NoError(t, p.useKnownPeers(ctx))
	recordedMoves, err := p.moves.Registry.ListRecordedMoves(ctx)
	require.NoError(t, err)
	require.Len(t, recordedMoves, 1)
	require.Equal(t, "moved", recordedMoves[0].Move.Name)
	require.NotNil(t, recordedMoves[0].Move.PeerIdentity)
}
