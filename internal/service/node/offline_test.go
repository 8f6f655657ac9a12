package node

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/sys/audit"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func TestRestoreWithoutAReplicaFindsLaterPeersInTheAuditLog(t *testing.T) {
	directory, backupTime := t.TempDir(), time.Unix(1e9, 0)
	auditLog := audit.NewLog(filepath.Join(directory, auditDirectoryName), slog.New(slog.DiscardHandler))
	addRecord := func(offset time.Duration, method, request string, outcome codes.Code) {
		auditLog.StartRequest(audit.Record{Time: backupTime.Add(offset), Role: "admin", Method: method, Request: request})(outcome)
	}
	addRecord(-time.Second, "SetPeer", `{"name":"earlier"}`, codes.OK)
	addRecord(time.Second, "SetPeer", `{"name": "paired", "addresses":["trunc`, codes.OK)
	addRecord(time.Second, "SetPeer", `{"name":"rejected"}`, codes.InvalidArgument)
	addRecord(time.Second, "PrepareMove", `{"names":["peer"], "peer":"destination"}`, codes.Canceled)
	addRecord(time.Second, "CreateVolume", `{"name":"orders"}`, codes.OK)
	require.NoError(t, auditLog.Close())

	backup := catalog.Backup{CreatedAt: clock.FromTime(backupTime), Entries: []catalog.Entry{{Key: "any", Revision: 7}}}
	require.NoError(t, AddKnownPeers(directory, backup, catalog.Backup{}))
	var revisions map[string]id.Revision
	require.NoError(t, catalog.CacheFile{FS: vfs.Default, Path: filepath.Join(directory, knownPeersPath)}.Load(&revisions, slog.Default()))
	require.Equal(t, map[string]id.Revision{"paired": 8, "destination": 8}, revisions)
}

func TestRestoreWithoutAReplicaFindsDeparturesInTheAuditLog(t *testing.T) {
	directory, backupTime := t.TempDir(), time.Unix(1e9, 0)
	auditLog := audit.NewLog(filepath.Join(directory, auditDirectoryName), slog.New(slog.DiscardHandler))
	for index, record := range []audit.Record{
		{Method: "PrepareMove", Request: `{"names":["orders", "aborted","peer"], "peer":"west"}`},
		{Method: "AbortMove", Request: `{"name":"aborted"}`},
		{Method: "CommitMove", Request: `{"ids":["1","2"]}`},
		{Method: "PrepareMove", Request: `{"names":["warming"], "peer":"west"}`},
	} {
		record.Time, record.Role = backupTime.Add(time.Duration(index+1)*time.Second), "admin"
		auditLog.StartRequest(record)(codes.OK)
	}
	require.NoError(t, auditLog.Close())

	var actual []string
	departures, _ := listAuditedDepartures(directory, catalog.Backup{CreatedAt: clock.FromTime(backupTime)}, nil)
	for _, move := range departures {
		actual = append(actual, move.Name+" "+move.Peer)
	}
	require.Equal(t, []string{"orders west", "peer west"}, actual)
}

func TestAuditedCommitCountsForNoUnrelatedMove(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		commitAddress string
		isDecided     bool
		expected      []string
	}{
		"same connection":         {"client:2", false, []string{"moved"}},
		"new connection":          {"client:3", false, []string{"interrupted", "moved"}},
		"decided":                 {"client:2", true, nil},
		"decided, new connection": {"client:3", true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			directory, backupTime := t.TempDir(), time.Unix(1e9, 0)
			auditLog := audit.NewLog(filepath.Join(directory, auditDirectoryName), slog.New(slog.DiscardHandler))
			for index, record := range []audit.Record{
				{Method: "PrepareMove", Address: "client:1", Request: `{"names":["interrupted"],"peer":"west"}`},
				{Method: "PrepareMove", Address: "client:2", Request: `{"names":["moved"],"peer":"west"}`},
				{Method: "CommitMove", Address: test.commitAddress, Request: `{"ids":["2"]}`},
			} {
				record.Time, record.Role = backupTime.Add(time.Duration(index+1)*time.Second), "admin"
				auditLog.StartRequest(record)(codes.OK)
			}
			require.NoError(t, auditLog.Close())

			var actual []string
			departures, _ := listAuditedDepartures(directory, catalog.Backup{CreatedAt: clock.FromTime(backupTime)}, map[string]bool{"2": test.isDecided})
			for _, move := range departures {
				actual = append(actual, move.Name)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestAuditedGroupCommitCountsDespiteAnErrorOrATruncation(t *testing.T) {
	t.Parallel()
	const prepare, commit = `{"names":["u","v"],"peer":"west"}`, `{"ids":["1","2"]}`
	for name, test := range map[string]struct {
		prepare, commit string
		outcome         codes.Code
		expected        []string
	}{
		"succeeded":         {prepare, commit, codes.OK, []string{"u/west/completed", "v/west/completed"}},
		"aborted member":    {prepare, commit, codes.FailedPrecondition, []string{"u/west/", "v/west/"}},
		"deleted member":    {prepare, commit, codes.NotFound, []string{"u/west/", "v/west/"}},
		"truncated":         {`{"names":["u","v","w`, commit, codes.OK, []string{"u//completed", "v//completed"}},
		"denied":            {prepare, commit, codes.PermissionDenied, nil},
		"single move":       {prepare, `{"ids":["1"]}`, codes.FailedPrecondition, nil},
		"recording release": {`{"names":["u","v"],"peer":"west","command_age":"1s"}`, commit, codes.FailedPrecondition, nil},
	} {
		t.Run(name, func(t *testing.T) {
			directory, backupTime := t.TempDir(), time.Unix(1e9, 0)
			auditLog := audit.NewLog(filepath.Join(directory, auditDirectoryName), slog.New(slog.DiscardHandler))
			auditLog.StartRequest(audit.Record{Time: backupTime.Add(time.Second), Role: "admin", Method: "PrepareMove", Request: test.prepare})(codes.OK)
			auditLog.StartRequest(audit.Record{Time: backupTime.Add(time.Minute), Role: "admin", Method: "CommitMove", Request: test.commit})(test.outcome)
			require.NoError(t, auditLog.Close())

			var actual []string
			departures, _ := listAuditedDepartures(directory, catalog.Backup{CreatedAt: clock.FromTime(backupTime)}, nil)
			for _, move := range departures {
				actual = append(actual, move.Name+"/"+move.Peer+"/"+string(move.State))
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestAuditedPrepareOfAnEarlierReleaseMayBeCommittedElsewhere(t *testing.T) {
	t.Parallel()
	directory, backupTime := t.TempDir(), time.Unix(1e9, 0)
	auditLog := audit.NewLog(filepath.Join(directory, auditDirectoryName), slog.New(slog.DiscardHandler))
	for index, record := range []audit.Record{
		{Method: "PrepareMove", Request: `{"names":["aborted","earlier"],"peer":"west"}`},
		{Method: "PrepareMove", Request: `{"names":["current"],"peer":"west","command_age":"1s"}`},
		{Method: "AbortMove", Request: `{"name":"aborted"}`},
	} {
		record.Time, record.Role = backupTime.Add(time.Duration(index+1)*time.Second), "admin"
		auditLog.StartRequest(record)(codes.OK)
	}
	require.NoError(t, auditLog.Close())

	_, prepared := listAuditedDepartures(directory, catalog.Backup{CreatedAt: clock.FromTime(backupTime)}, nil)
	require.Len(t, prepared, 1)
	require.Equal(t, "earlier", prepared[0].Name)
}

func TestAuditedCommitCountsForAWarmingMoveOfTheBackup(t *testing.T) {
	t.Parallel()
	directory, backupTime := t.TempDir(), time.Unix(1e9, 0)
	move := registry.Move{Proposal: registry.Proposal{ID: 7, Name: "orders"}, Direction: registry.Outgoing, State: registry.Warming, Peer: "west"}
	metadata := catalogtest.New(t)
	_, err := registry.New(metadata).UpdateMove(t.Context(), move.ID, func(stored *registry.Move) error {
		*stored = move
		return nil
	})
	require.NoError(t, err)
	backup, err := metadata.CreateBackup(t.Context(), clock.FromTime(backupTime))
	require.NoError(t, err)
	auditLog := audit.NewLog(filepath.Join(directory, auditDirectoryName), slog.New(slog.DiscardHandler))
	auditLog.StartRequest(audit.Record{Time: backupTime.Add(time.Second), Role: "admin", Method: "CommitMove", Request: `{"ids":["` + move.ID.String() + `"]}`})(codes.OK)
	require.NoError(t, auditLog.Close())

	departures, _ := listAuditedDepartures(directory, backup, nil)
	require.Len(t, departures, 1)
	require.Equal(t, []string{"orders", "west"}, []string{departures[0].Name, departures[0].Peer})
}
