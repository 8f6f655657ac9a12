package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestMain(m *testing.M) {
	runRoleIfChild()
	harness.RunTests(m)
}

func runCommand(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	command := newCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestEveryTargetIsReportedAndRemoved(t *testing.T) {
	dataDirectory := t.TempDir()
	output, err := runCommand(t, "--dir", dataDirectory, "--rounds", "1", "--turn", "10ms", "--depths", "1,32", "new="+harness.GetBinary(t))
	require.NoError(t, err)
	for _, row := range []string{"one-write +1", "three-writes +1", "prototype +1", "polling-prototype +32", "new +1", "new +32"} {
		require.Regexp(t, `(?m)^`+row+` +[1-9]`, output)
	}
	require.NoError(t, os.Remove(dataDirectory), "the directory must be empty")
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	for argument, expected := range map[string]string{"--depths=0": "expected 1 to", "--rounds=0": "must be positive", "./varve": "expected NAME=BINARY"} {
		_, err := runCommand(t, "--floors=false", argument)
		require.ErrorContains(t, err, expected)
	}
}
