package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousFlagsAreUsageErrors(t *testing.T) {
	for line, message := range map[string]string{
		"volume delete data --cluster=":                  "empty",
		"volume detach data --node=":                     "empty",
		"volume attach data --force --node=\t":           "empty",
		"volume expire --selector= -l a=b --from @1":     "empty",
		"credential rotate --join=":                      "empty",
		"cluster restore file --data-dir d --peers=":     "empty",
		"cluster restore file --data-dir d --peers=a,":   "empty",
		"volume delete data --cluster a --cluster b":     `already has the value "a"`,
		"volume restore data --to @1 --to @2":            `already has the value "@1"`,
		"volume detach data --node a --node b":           `already has the value "a"`,
		"volume clone a b --label k=1 --label k=2":       `already has the value "1"`,
		"volume clone a b --label k=1,k=2":               `already has the value "1"`,
		"volume label data k=1 k-":                       "same key",
		"volume restore data --abort=false":              "[to abort] is required",
		"volume set-retention data --retention 3M2w":     "minutes or months",
		"credential rotate --validity 12M":               "minutes or months",
		"volume expire data --from 3M\tago --to 1M\tago": "minutes or months",
	} {
		t.Run(line, func(t *testing.T) {
			require.Empty(t, testRunner{t: t}.requireFailure(ExitUsage, line, message))
		})
	}
}

func TestRepeatedSelectorsAreJoinedAndCountsAreDecimal(t *testing.T) {
	runner := startTestCluster(t)
	for _, name := range []string{"prod", "staging"} {
		runner.requireSuccess("volume create " + name + " --size 1Mi --size 1Mi --label team=shop --label env=" + name)
	}
	listing := runner.requireSuccess("volume list --selector env=staging -l team=shop")
	require.Contains(t, listing, "staging")
	require.NotContains(t, listing, "prod")
	require.EqualValues(t, 100, runner.requireObject("volume set-limits prod --max-writes-per-second 0100")["max_writes_per_second"])
}

// The systemd unit passes an empty --metrics-address, and appends the operator's flags to its own.
func TestNodeAcceptsEmptyAndOverridingFlags(t *testing.T) {
	testRunner{t: t}.requireFailure(ExitUsage, "node run --join j --data-dir d --metrics-address= --advertise n1:7400 --advertise 0.0.0.0:7400", "wildcard")
}
