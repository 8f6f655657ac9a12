package models

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

// configuration is one instance of a model.
type configuration struct {
	name string
	// defines are the preprocessor definitions that size the instance.
	defines []string
	// mutations are definitions of which each must cause an assertion violation.
	mutations []string
}

var stateCountPattern = regexp.MustCompile(`\S+ states, stored`)

func checkModel(t *testing.T, fileName string, configurations []configuration) {
	testenv.SkipIfShort(t)
	testenv.RequireProgram(t, "spin")
	testenv.RequireProgram(t, "gcc")
	t.Parallel()
	for _, instance := range configurations {
		t.Run(instance.name, func(t *testing.T) {
			t.Parallel()
			report := runVerifier(t, fileName, instance.defines, "-O1")
			require.Contains(t, report, "errors: 0")
			require.NotRegexp(t, "Search not completed|depth too small", report)
			t.Log(stateCountPattern.FindString(report))
		})
		for _, mutation := range instance.mutations {
			t.Run(instance.name+" with "+mutation, func(t *testing.T) {
				t.Parallel()
				report := runVerifier(t, fileName, slices.Concat(instance.defines, []string{mutation}), "-O0")
				require.Contains(t, report, "assertion violated")
				require.NotContains(t, report, "invalid array index")
			})
		}
	}
}

// runVerifier generates, compiles and runs the verifier of a model, and returns its report.
func runVerifier(t *testing.T, fileName string, defines []string, optimization string) string {
	directory := t.TempDir()
	runProgram := func(program string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), program, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", program, output)
		return string(output)
	}
	// Reading the model here makes it an input of Go's test cache.
	source, err := os.ReadFile(fileName)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), source, 0o600))
	var arguments []string
	for _, define := range defines {
		arguments = append(arguments, "-D"+define)
	}
	runProgram("spin", append(arguments, "-a", fileName)...)
	runProgram("gcc", optimization, "-w", "-DSAFETY", "-DMEMLIM=2048", "-o", "pan", "pan.c")
	return runProgram(filepath.Join(directory, "pan"), "-m100000")
}
