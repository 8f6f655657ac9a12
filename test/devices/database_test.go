package devices

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const clientCount = 4

// transferScript is a TPC-B transaction that also records its client.
const transferScript = `
\set account random(1, 100000)
\set teller random(1, 10)
\set amount random(1, 5000)
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + :amount WHERE aid = :account;
UPDATE pgbench_tellers SET tbalance = tbalance + :amount WHERE tid = :teller;
INSERT INTO transfers VALUES (:client_id, :amount);
COMMIT;
`

// postgres runs the programs of Debian's PostgreSQL against one server, which listens only on a Unix socket.
type postgres struct {
	t                testing.TB
	programDirectory string
	// workDirectory holds the socket and pgbench's files.
	workDirectory string
	userID        int
	server        process
}

func newPostgres(t testing.TB) *postgres {
	programs, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	account, err := user.Lookup("postgres")
	if len(programs) == 0 || err != nil {
		testenv.ReportMissing(t, "the Debian package postgresql")
	}
	p := &postgres{t: t, programDirectory: filepath.Dir(programs[len(programs)-1]), workDirectory: createPublicDirectory(t)}
	p.userID, err = strconv.Atoi(account.Uid)
	require.NoError(t, err)
	p.grantDirectory(p.workDirectory)
	return p
}

func (p *postgres) grantDirectory(path string) { require.NoError(p.t, os.Chown(path, p.userID, -1)) }

func (p *postgres) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(p.t.Context(), filepath.Join(p.programDirectory, program), arguments...)
	command.Dir, command.Env = p.workDirectory, []string{"PGHOST=" + p.workDirectory, "PGDATABASE=postgres"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(p.userID), Gid: uint32(p.userID)}}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	return command
}

func (p *postgres) runProgram(program string, arguments ...string) string {
	p.t.Helper()
	output, err := p.newCommand(program, arguments...).CombinedOutput()
	require.NoError(p.t, err, "%s %q: %s", program, arguments, output)
	return strings.TrimSpace(string(output))
}

func (p *postgres) runQuery(query string) string {
	p.t.Helper()
	return p.runProgram("psql", "--no-psqlrc", "--no-align", "--tuples-only", "--command", query)
}

func (p *postgres) queryInteger(query string) int {
	p.t.Helper()
	value, err := strconv.Atoi(p.runQuery(query))
	require.NoError(p.t, err)
	return value
}

// createDatabase initializes the subdirectory "data", starts the server and creates pgbench's tables.
func (p *postgres) createDatabase(directory string, scale int, initdbArguments ...string) *postgres {
	p.grantDirectory(directory)
	p.runProgram("initdb", append(initdbArguments, "--data-checksums", "--auth", "peer", filepath.Join(directory, "data"))...)
	p.startServer(directory)
	p.runProgram("pgbench", "--initialize", "--quiet", "--scale", strconv.Itoa(scale))
	p.runQuery("CREATE TABLE transfers (client int, amount int); CREATE INDEX ON transfers (client); CREATE EXTENSION amcheck")
	return p
}

// startServer returns once recovery is complete.
func (p *postgres) startServer(directory string) *postgres {
	p.server = startProcess(p.t, p.newCommand("postgres", "-D", filepath.Join(directory, "data"), "-k", p.workDirectory,
		"-c", "listen_addresses=", "-c", "restart_after_crash=off"))
	harness.WaitUntil(p.t, "PostgreSQL accepts connections", func() bool {
		p.server.requireRunning(p.t)
		return p.newCommand("pg_isready").Run() == nil
	})
	return p
}

// abortServer stops the server without a checkpoint, unless it has exited.
func (p *postgres) abortServer() {
	_ = p.server.command.Cancel()
	p.server.waitForExit(p.t)
}

// startTransfers runs pgbench until the server stops.
func (p *postgres) startTransfers() process {
	require.NoError(p.t, os.WriteFile(filepath.Join(p.workDirectory, "transfer.sql"), []byte(transferScript), 0o644))
	load := startProcess(p.t, p.newCommand("pgbench", "--no-vacuum", "--log", "--file", "transfer.sql", "--client", strconv.Itoa(clientCount), "--time", "3600"))
	p.waitForTransfers()
	p.runQuery("CHECKPOINT") // Recovery then depends on data pages that were written under load.
	p.waitForTransfers()
	return load
}

func (p *postgres) waitForTransfers() {
	const query = "SELECT count(*) FROM transfers"
	target := p.queryInteger(query) + 300
	harness.WaitUntil(p.t, "more transactions are committed", func() bool { return p.queryInteger(query) >= target })
}

// commit is a line of pgbench's log: a transaction whose commit the client saw.
type commit struct {
	client  int
	endTime time.Time
}

// takeCommits reads and deletes the logs of a pgbench that has exited.
func (p *postgres) takeCommits() (commits []commit) {
	paths, err := filepath.Glob(filepath.Join(p.workDirectory, "pgbench_log.*"))
	require.NoError(p.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(p.t, err)
		require.NoError(p.t, os.Remove(path))
		for line := range strings.Lines(string(content)) {
			var client, number, latency, script, seconds, microseconds int64
			_, err := fmt.Sscan(line, &client, &number, &latency, &script, &seconds, &microseconds)
			require.NoError(p.t, err, line)
			commits = append(commits, commit{int(client), time.Unix(seconds, microseconds*1000)})
		}
	}
	require.NotEmpty(p.t, commits)
	return commits
}

// requireStateAt requires a sound database that has, per client, exactly the transactions
// that were committed before instant and at most the one that was in flight.
func (p *postgres) requireStateAt(instant time.Time, commits []commit) {
	p.t.Helper()
	var expectedCounts [clientCount]int
	for _, c := range commits {
		if c.endTime.Before(instant) {
			expectedCounts[c.client]++
		}
	}
	p.t.Logf("of %d commits, the clients had %v at %s", len(commits), expectedCounts, harness.FormatTime(instant))
	for client, expected := range expectedCounts {
		actual := p.queryInteger(fmt.Sprintf("SELECT count(*) FROM transfers WHERE client = %d", client))
		require.Contains(p.t, []int{expected, expected + 1}, actual, "transactions of client %d", client)
	}
	total := p.queryInteger("SELECT sum(amount) FROM transfers")
	require.Equal(p.t, total, p.queryInteger("SELECT sum(abalance) FROM pgbench_accounts"))
	require.Equal(p.t, total, p.queryInteger("SELECT sum(tbalance) FROM pgbench_tellers"))
	require.Empty(p.t, p.runProgram("pg_amcheck", "--heapallindexed", "--parent-check"))
	p.runProgram("pgbench", "--no-vacuum", "--transactions", "20")
}
