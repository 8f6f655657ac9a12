package devices

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/anomaly"
)

var isSurveyEnabled = flag.Bool("findings-survey", false, "run the workloads of journal/anomaly-detection.md, which takes several minutes")

func (v *documentVolume) listFindings() []anomaly.Finding {
	v.syncFileSystem()
	var report anomaly.Report
	start := time.Now()
	v.cluster.RunJSON(v.t, &report, "volume", "history", v.name)
	v.t.Logf("%s: %d findings in %s", v.name, len(report.Findings), time.Since(start))
	for _, finding := range report.Findings {
		v.t.Logf("%s: %s: %s", v.name, finding.Kind, finding.Description)
	}
	return report.Findings
}

func (v *documentVolume) listIncompressibleFindings() []anomaly.Finding {
	return slices.DeleteFunc(v.listFindings(), func(f anomaly.Finding) bool { return f.Kind == anomaly.KindWriteBurst })
}

// runDatabaseQueries runs queries, each followed by a checkpoint, on a new database under load.
func (v *documentVolume) runDatabaseQueries(queries ...string) {
	v.runDuringTransfers(func(database *postgres) {
		for _, query := range queries {
			database.runQuery(query)
			database.runQuery("CHECKPOINT")
		}
	})
}

func (v *documentVolume) runDuringTransfers(action func(*postgres)) {
	database := newPostgres(v.t).createDatabase(v.directory, 2)
	load := database.startTransfers()
	action(database)
	database.abortServer()
	load.waitForExit(v.t)
}

const updateAllAccounts = "UPDATE pgbench_accounts SET abalance = abalance + 1"

func TestFindings(t *testing.T) {
	cluster := startCluster(t)
	t.Run("EncryptionIsUndoneByPrintedCommand", func(t *testing.T) {
		v := createDocumentVolume(t, cluster, "documents")
		encryption{}.encryptDocuments(v)
		findings := v.listIncompressibleFindings()
		require.Len(t, findings, 1)
		require.Equal(t, anomaly.KindPossibleEncryption, findings[0].Kind)
		require.Contains(t, cluster.Run(t, "volume", "history", v.name), "◀ finding 1")
		v.unmount(t)
		cluster.Run(t, strings.Fields(findings[0].RestoreCommand)[1:]...)
		require.Equal(t, len(v.documents), v.countIntactDocuments(v.name))
	})
	t.Run("CheckpointIsNotEncryption", func(t *testing.T) {
		v := createDocumentVolume(t, cluster, "database")
		v.runDatabaseQueries(updateAllAccounts)
		require.Empty(t, v.listIncompressibleFindings())
	})
}

func newScriptWorkload(script string) func(*documentVolume) {
	return func(v *documentVolume) { v.runScript(script) }
}

func newQueryWorkload(queries ...string) func(*documentVolume) {
	return func(v *documentVolume) { v.runDatabaseQueries(queries...) }
}

func newMixedWorkload(attack encryption) func(*documentVolume) {
	return func(v *documentVolume) { v.runDuringTransfers(func(*postgres) { attack.encryptDocuments(v) }) }
}

const sysbenchScript = `
mariadb-install-db --no-defaults --user=root --datadir="$PWD/mysql"
mariadbd --no-defaults --user=root --datadir="$PWD/mysql" --skip-networking --socket=socket &
trap "kill $!; wait" EXIT
timeout 120 sh -c 'until mariadb --no-defaults -S mysql/socket -e "CREATE DATABASE sbtest"; do sleep 1; done'
for step in prepare run; do
	sysbench oltp_read_write --mysql-socket=mysql/socket --mysql-user=root --table-size=100000 --threads=4 --time=40 $step
done`

func encryptAfterSysbench(v *documentVolume) {
	v.runScript(sysbenchScript)
	encryption{}.encryptDocuments(v)
}

const (
	slowFileDelay = 30 * time.Millisecond
	// lateOnsetWorkload is a known limit: it is too small a share of the writes for its start to be found.
	lateOnsetWorkload = "held-out-fsync-slow-load"
)

// surveyWorkloads includes the known false alarms, so that the table in journal/anomaly-detection.md can be reproduced.
var surveyWorkloads = map[string]struct {
	run        func(*documentVolume)
	isReported bool
}{
	"encrypt-in-place":       {encryption{}.encryptDocuments, true},
	"encrypt-in-place-slow":  {encryption{delay: slowFileDelay}.encryptDocuments, true},
	"encrypt-prefix":         {encryption{prefixLength: 4096}.encryptDocuments, true},
	"encrypt-short-prefix":   {encryption{prefixLength: 512}.encryptDocuments, false},
	"encrypt-copy":           {encryption{usesCopy: true}.encryptDocuments, true},
	"encrypt-copy-fsync":     {encryption{usesCopy: true, usesFsync: true}.encryptDocuments, true},
	"encrypt-copy-slow":      {encryption{usesCopy: true, delay: slowFileDelay}.encryptDocuments, true},
	"encrypt-with-load":      {newMixedWorkload(encryption{}), true},
	"encrypt-with-load-slow": {newMixedWorkload(encryption{delay: slowFileDelay}), true},
	"database-checkpoint":    {newQueryWorkload(updateAllAccounts, updateAllAccounts), false},
	"database-vacuum":        {newQueryWorkload("VACUUM FULL pgbench_accounts", "REINDEX TABLE pgbench_accounts"), false},
	"database-uuid":          {newQueryWorkload("CREATE TABLE keys AS SELECT gen_random_uuid() FROM generate_series(1, 400000)", "CREATE INDEX ON keys (gen_random_uuid)"), true},
	"database-wal-zstd":      {newQueryWorkload("ALTER SYSTEM SET wal_compression = zstd", "SELECT pg_reload_conf()", updateAllAccounts, updateAllAccounts), false},
	"files-copy":             {newScriptWorkload("for i in 1 2 3 4; do cp -r documents copy$i; done"), false},
	"files-edit":             {newScriptWorkload("sed -i s/err/failure/g documents/*"), false},
	"files-binaries":         {newScriptWorkload(`cp -r "$(go env GOTOOLDIR)" tools`), false},
	"files-gzip":             {newScriptWorkload("tar -czf documents.tar.gz documents"), true},

	"database-sysbench":      {newScriptWorkload(sysbenchScript), false},
	"encrypt-after-sysbench": {encryptAfterSysbench, true},

	// These were added after the thresholds were chosen.
	"held-out-openssl":    {newScriptWorkload("for f in documents/*; do openssl enc -chacha20 -iter 1 -k test -in $f -out $f.enc; rm $f; done"), true},
	"held-out-base64":     {newScriptWorkload("tar -c documents | openssl enc -aes-256-cbc -iter 1 -k test -a >archive; rm -r documents"), true},
	"held-out-fsync-slow": {encryption{usesFsync: true, delay: slowFileDelay}.encryptDocuments, true},
	lateOnsetWorkload:     {newMixedWorkload(encryption{usesFsync: true, delay: slowFileDelay}), true},
	"held-out-copy-load":  {newMixedWorkload(encryption{usesCopy: true}), true},
	"held-out-tar":        {newScriptWorkload("tar -cf archive documents; rm -r documents; sync -f .; tar -xf archive"), false},
	"held-out-log":        {newScriptWorkload("seq -f 'GET /orders/%.0f 200' 3000000 >log"), false},
	"held-out-json":       {newQueryWorkload("CREATE TABLE copies AS SELECT to_jsonb(a) FROM pgbench_accounts a", "DELETE FROM copies", "VACUUM"), false},
	"held-out-md5":        {newQueryWorkload("UPDATE pgbench_accounts SET filler = md5(aid::text)"), false},
}

func TestFindingsSurvey(t *testing.T) {
	if !*isSurveyEnabled {
		t.Skip("needs -findings-survey")
	}
	cluster := startCluster(t)
	for name, workload := range surveyWorkloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := createDocumentVolume(t, cluster, name)
			time.Sleep(36 * time.Second) // The fallback instant must follow the creation of the documents.
			start := time.Now()
			workload.run(v)
			findings := v.listIncompressibleFindings()
			require.Equal(t, workload.isReported, len(findings) > 0)
			if !workload.isReported {
				return
			}
			var intactCounts []int
			for index, command := range []string{findings[0].RestoreCommand, findings[0].FallbackCommand} {
				clone, arguments := fmt.Sprintf("%s-%d", name, index), strings.Fields(command)
				cluster.Run(t, "volume", "clone", name, clone, "--at", arguments[slices.Index(arguments, "--to")+1])
				intactCounts = append(intactCounts, v.countIntactDocuments(clone))
			}
			t.Logf("%s: onset after %s; intact documents at the restore and fallback instants: %v", name, findings[0].StartTime.Sub(start), intactCounts)
			require.Equal(t, name != lateOnsetWorkload, slices.Contains(intactCounts, len(v.documents)))
		})
	}
}
