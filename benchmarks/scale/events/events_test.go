package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func TestEventsPrintARowPerSizeAndRemoveTheCluster(t *testing.T) {
	directory := t.TempDir()
	var output strings.Builder
	command := newCommand()
	command.SetArgs([]string{"--dir", directory, "--nodes", "5", "--sizes", "0.01,0.02", "--events", "purge", "--probe-rate", "20", harness.GetBinary(t)})
	command.SetOut(&output)
	command.SetErr(io.Discard)
	require.NoError(t, command.ExecuteContext(t.Context()))
	require.Regexp(t, `(?s)fill +0\.01 .*purge +0\.01 .*fill +0\.02 .*purge +0\.02 `, output.String())
	require.NoError(t, os.Remove(directory), "the directory must be empty")
}
