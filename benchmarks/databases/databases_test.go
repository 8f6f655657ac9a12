package main

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// The private mount namespace of testbed keeps other processes from inheriting the mounts.
func TestMain(m *testing.M) { testbed.RunTests(m) }

func TestDatabasesKeepTheirCommitsOnAVolume(t *testing.T) {
	testenv.RequireBlockDevices(t)
	for program, flags := range map[string]string{
		"redis-server": "--databases redis --filesystem ext4",
		"mariadbd":     "--databases mariadb --filesystem xfs --scenarios crash,scan",
		"nats-server":  "--databases postgres --filesystem xfs --scenarios queue,import,restore,index,crash",
	} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			testenv.RequireProgram(t, program)
			var output strings.Builder
			command, dataDirectory := newCommand(), t.TempDir()
			arguments := strings.Fields(flags + " --local=false --rounds 1 --duration 600ms --rate-factor 0.1 --data-mib 1")
			command.SetArgs(append(arguments, "--dir", dataDirectory, "new="+harness.GetBinary(t)))
			command.SetOut(&output)
			command.SetErr(io.Discard)
			require.NoError(t, command.ExecuteContext(t.Context()))
			require.Regexp(t, `crash recovery: first commit s +new +\d`, output.String())
			require.NoError(t, os.Remove(dataDirectory), "the directory must be empty")
		})
	}
}

type constantStore struct {
	store
	rowCount, commitCount int64
}

func (s constantStore) scanRows(context.Context) (rowCount, commitCount int64, err error) {
	return s.rowCount, s.commitCount, nil
}

func TestVerificationAcceptsOnlyCommitsThatWereInFlight(t *testing.T) {
	const rowCount = 1 << 20 / payloadSize
	for content, isValid := range map[constantStore]bool{
		{nil, rowCount, 9}: false, {nil, rowCount, 10}: true, {nil, rowCount, 12}: true, {nil, rowCount, 13}: false, {nil, rowCount - 1, 10}: false,
	} {
		r := &run{options: &options{dataMiB: 1}, store: content}
		r.acknowledgedCount.Store(10)
		r.startedCount.Store(12)
		require.Equal(t, isValid, r.verifyCommits(t.Context()) == nil, "%+v", content)
	}
}

func TestReportShowsFailedRounds(t *testing.T) {
	var results report
	key := row{"redis", "xfs", "rate"}
	for round, value := range []float64{400, 100, 200} {
		results.addValue(cell{key, "local", round}, value)
	}
	results.addValue(cell{key, "new", 0}, 40)
	results.addValue(cell{key, "new", 2}, 60)
	var output strings.Builder
	require.NoError(t, results.writeTable(&output, []target{{name: "failed"}, {name: "local"}, {name: "new"}}, 3))
	require.Regexp(t, `local +400 100 200 +1\n.* new +40 - 60 +0.25\n$`, output.String())
}
