package devices

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// Another volume's block device stands for the source. Two nodes are down during the copy.
func TestImportRunbookCopiesAFileSystem(t *testing.T) {
	testenv.RequireProgram(t, "nbdcopy")
	testenv.RequireProgram(t, "jq")
	cluster, content := startCluster(t), harness.GenerateBytes(8<<20)
	source := createExt4(t, cluster, "source", "a-0")
	require.NoError(t, os.WriteFile(filepath.Join(source.directory, "file"), content, 0o600))
	source.unmount(t)
	cluster.KillNodes(t, "a-3", "a-4")

	text, err := os.ReadFile("../../docs/runbooks/import.md")
	require.NoError(t, err)
	script := `varve() { "$binary" "$@"; }` + "\n"
	for _, match := range shellBlockPattern.FindAllStringSubmatch(string(text), -1) {
		script += strings.ReplaceAll(match[1], " attach orders", " attach orders --node a-1")
	}
	command := exec.CommandContext(harness.NewContext(t), "bash", "-euo", "pipefail", "-c", script)
	command.Env = slices.Concat(os.Environ(), cluster.Environment, []string{"binary=" + harness.GetBinary(t), "source=" + source.device})
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)

	imported, err := os.ReadFile(filepath.Join(mountDevice(t, attachDevice(t, cluster, "orders", "a-2"), "rw").directory, "file"))
	require.NoError(t, err)
	require.True(t, slices.Equal(content, imported))
}

func TestDroppedTableReturnsFromClonesWhileTheDatabaseRuns(t *testing.T) {
	cluster := startCluster(t)
	data, wal, database := createExt4(t, cluster, "data", "a-0"), createExt4(t, cluster, "wal", "a-1"), newPostgres(t)
	database.grantDirectory(wal.directory)
	database.createDatabase(data.directory, 1, "--waldir", filepath.Join(wal.directory, "wal"))
	for _, name := range []string{"data", "wal"} {
		cluster.Run(t, "volume", "label", name, "app=orders")
	}
	database.runQuery("CREATE TABLE invoices AS SELECT generate_series(1, 1000) AS amount")
	instant := harness.FormatTime(time.Now())
	database.runQuery("DROP TABLE invoices")

	cluster.Run(t, "volume", "clone", "--selector", "app=orders", "--suffix=-rescue", "--at", instant, "--retention", "1h")
	rescuedData, rescuedWAL := attachDevice(t, cluster, "data-rescue", "a-2"), attachDevice(t, cluster, "wal-rescue", "a-3")
	withLock := mountDevice(t, rescuedData, "rw")
	require.NoError(t, os.Remove(filepath.Join(withLock.directory, "data", "postmaster.pid")))
	withLock.unmount(t)
	rescue, _, _ := startPostgresWithWAL(t, rescuedData, rescuedWAL)
	dumpPath := filepath.Join(rescue.workDirectory, "invoices.sql")
	rescue.runProgram("pg_dump", "--table", "invoices", "--file", dumpPath)
	database.runProgram("psql", "--single-transaction", "-v", "ON_ERROR_STOP=1", "--file", dumpPath)
	require.Equal(t, 500500, database.queryInteger("SELECT sum(amount) FROM invoices"))
}
