package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

// testRunner runs command lines, which are split at spaces, with one configuration file.
type testRunner struct {
	t          *testing.T
	configPath string
}

type jsonObject = map[string]any

func startTestCluster(t *testing.T) testRunner {
	t.Parallel()
	return testRunner{t: t, configPath: nodetest.StartCluster(t, 5).ConfigPath}
}

func (r testRunner) splitArguments(line string) []string {
	isSeparator := func(character rune) bool { return character == ' ' || character == '\n' }
	arguments := strings.FieldsFunc(line, isSeparator)
	if r.configPath == "" {
		return arguments
	}
	return append([]string{"--config=" + r.configPath}, arguments...)
}

func (r testRunner) executeCommand(line string) (exitStatus int, stdout, stderr string) {
	var output, diagnostics bytes.Buffer
	exitStatus = Run(r.t.Context(), r.splitArguments(line), &output, &diagnostics)
	return exitStatus, output.String(), diagnostics.String()
}

func (r testRunner) requireSuccess(line string) string {
	r.t.Helper()
	exitStatus, stdout, stderr := r.executeCommand(line)
	require.Equal(r.t, ExitSuccess, exitStatus, "%s: %s", line, stderr)
	return stdout
}

func (r testRunner) requireFailure(expectedStatus int, line, message string) (stdout string) {
	r.t.Helper()
	exitStatus, stdout, stderr := r.executeCommand(line)
	require.Equal(r.t, expectedStatus, exitStatus, "%s: %s", line, stderr)
	require.Contains(r.t, stderr, message)
	require.NotContains(r.t, stderr, "rpc error")
	return stdout
}

func (r testRunner) requireObject(line string) (object jsonObject) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.requireSuccess(line+" --json")), &object))
	return object
}

func (r testRunner) attachVolume(arguments string) *nbd.Client {
	r.t.Helper()
	export, err := nbd.Dial(r.t.Context(), r.requireObject("volume attach " + arguments)["nbd_uri"].(string))
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = export.Close() })
	return export
}

func readText(t *testing.T, export *nbd.Client, offset block.Offset) string {
	content := make([]byte, block.Size)
	require.NoError(t, export.Read(t.Context(), offset, content))
	return string(bytes.TrimRight(content, "\x00"))
}

func TestUsageErrorsPrintNothingOnStandardOutput(t *testing.T) {
	runner := testRunner{t: t}
	for line, message := range map[string]string{
		"":                                     "a command is required",
		"volume atach data":                    `the closest is "attach"`,
		"volume list":                          "VARVE_CONFIG",
		"volume list --colour":                 "unknown flag",
		"volume list --timeout 5":              "90s",
		"volume show":                          "volume show NAME",
		"volume create data":                   `"size"`,
		"volume create data --size 0":          "greater than zero",
		"volume create data --retention 3M":    "minutes or months",
		"volume restore --to @1":               "either volume names or --selector",
		"volume restore data -l a=b --to @1":   "either volume names or --selector",
		"volume label data team":               "KEY=VALUE",
		"cluster init a --voters n1 --out out": "exactly 5",
		"credential revoke 12ab":               "complete",
		"credential issue x --role node":       "read-only",

		"node run --join j --data-dir d --advertise 0.0.0.0:7400": "wildcard",
	} {
		require.Empty(t, runner.requireFailure(ExitUsage, line+" --json", message), line)
	}
}

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	runner := testRunner{t: t}
	for pending := []*cobra.Command{newRootCommand(&application{})}; len(pending) > 0; pending = append(pending[1:], pending[0].Commands()...) {
		if command := pending[0]; !command.HasSubCommands() && !command.Hidden {
			require.Contains(t, command.Example, command.CommandPath())
			require.Contains(t, runner.requireSuccess(strings.TrimPrefix(command.CommandPath(), "varve")+" --help"), command.Example)
		}
	}
	require.Contains(t, runner.requireSuccess("completion bash"), "__start_varve")
	require.NotEmpty(t, runner.requireObject("version")["version"])
}

func TestRestoreBySelector(t *testing.T) {
	runner := startTestCluster(t)
	require.JSONEq(t, "[]", runner.requireSuccess("volume list --json"))
	exports := map[string]*nbd.Client{}
	for _, name := range []string{"data", "wal", "other"} {
		runner.requireSuccess("volume create " + name + " --size 1Mi --label team=shop")
		exports[name] = runner.attachVolume(name)
		require.NoError(t, exports[name].Write(t.Context(), 0, []byte("old")))
	}
	require.Equal(t, jsonObject{"tier": "web"}, runner.requireObject("volume label other team- tier=web")["labels"])
	instant := runner.requireObject("snapshot create data good")["time"]

	runner.requireFailure(ExitFailure, "volume restore -l team=ads --to good", "matches no volume")
	require.Contains(t, runner.requireFailure(ExitFailure, "volume restore -l team=shop --to good", "no volume was changed"), "--force")
	require.Contains(t, runner.requireSuccess("volume restore -l team=shop --to good --force --dry-run"), "restorable")
	for _, export := range exports {
		require.NoError(t, export.Write(t.Context(), 0, []byte("new")))
	}
	require.Equal(t, []any{jsonObject{"name": "data", "outcome": "restorable", "changed_bytes": 4096.0}},
		runner.requireObject("volume restore data --to good --force --dry-run")["volumes"])

	report := runner.requireObject("volume restore -l team=shop --to good --force")
	require.Equal(t, instant, report["restored_to"])
	require.Len(t, report["volumes"], 2)
	require.Equal(t, "old", readText(t, runner.attachVolume("data"), 0))
	require.Equal(t, "old", readText(t, runner.attachVolume("wal"), 0))
	require.Equal(t, "new", readText(t, exports["other"], 0))

	runner.requireSuccess("volume restore data --force --to " + report["volumes"].([]any)[0].(jsonObject)["undo_time"].(string))
	require.Equal(t, "new", readText(t, runner.attachVolume("data"), 0))
	runner.requireSuccess("snapshot create wal good")
	runner.requireFailure(ExitFailure, "volume restore data wal --to good --force", "ambiguous")
}

func TestInspectThePastBesideTheWriter(t *testing.T) {
	runner := startTestCluster(t)
	runner.requireSuccess("volume create data --size 1Mi")
	writer := runner.attachVolume("data")
	require.NoError(t, writer.Write(t.Context(), 8192, []byte("old")))
	runner.requireSuccess("snapshot create data good")
	require.NoError(t, writer.Write(t.Context(), 8192, []byte("new")))

	view := runner.attachVolume("data --at good")
	require.Equal(t, "old", readText(t, view, 8192))
	require.Error(t, view.Write(t.Context(), 0, []byte("x")))
	require.JSONEq(t, `{"changed_bytes": 4096, "ranges": [{"offset": 8192, "length": 4096}]}`,
		runner.requireSuccess("volume diff data --from good --json"))
	hash := runner.requireSuccess("volume map data --offset 8193 --at good")
	require.Equal(t, "old"+string(make([]byte, block.Size-3)), runner.requireSuccess("block get --node a-3 "+hash))
	require.Equal(t, string(make([]byte, block.Size)), runner.requireSuccess("block get "+runner.requireSuccess("volume map data --offset 0")))
	runner.requireFailure(ExitFailure, "block get --node a-3 "+strings.Repeat("ab", 32), "the pool has no block")
	runner.requireFailure(ExitFailure, "volume map data --offset 0 --at @0", "out of range")
	require.Regexp(t, `(?s)█.*snapshot`, runner.requireSuccess("volume history data"))

	runner.requireSuccess("volume detach data --views")
	require.Eventually(t, func() bool { return view.Read(t.Context(), 0, make([]byte, 1)) != nil }, time.Minute, 10*time.Millisecond)
	require.Equal(t, "new", readText(t, writer, 8192))
}

func TestHoldProtectsADeletedVolumeFromPurge(t *testing.T) {
	runner := startTestCluster(t)
	runner.requireSuccess("volume create data --size 1Mi")
	require.Equal(t, "14d", runner.requireObject("volume set-retention data --retention 2w")["retention"])
	require.Contains(t, runner.requireSuccess("volume hold data"), "on hold")
	runner.requireSuccess("volume delete data")
	runner.requireFailure(ExitFailure, "volume show data", "varve volume undelete data")
	require.NotContains(t, runner.requireSuccess("volume list"), "data")
	require.Contains(t, runner.requireSuccess("volume list --all"), "deleted at")

	runner.requireFailure(ExitFailure, "volume purge data", "hold")
	runner.requireSuccess("volume hold data --release")
	runner.requireSuccess("cluster hold")
	require.Contains(t, runner.requireSuccess("cluster status"), "on hold")
	runner.requireFailure(ExitFailure, "volume purge data", "hold")
	runner.requireSuccess("cluster hold --release")
	runner.requireSuccess("volume purge data")
	runner.requireSuccess("volume create data --size 2Mi")
}

func TestCredentialIsIssuedAuditedRotatedAndRevoked(t *testing.T) {
	administrator := startTestCluster(t)
	alice := testRunner{t: t, configPath: filepath.Join(t.TempDir(), "alice.yaml")}
	serial := administrator.requireObject("credential issue alice --role read-only --validity 1d --out " + alice.configPath)["serial"].(string)
	alice.requireSuccess("volume list")
	alice.requireFailure(ExitFailure, "volume show missing", "Warning: the credential")
	alice.requireFailure(ExitFailure, "volume create data --size 1Mi", "may not call CreateVolume")
	administrator.requireSuccess("volume create data --size 1Mi")
	require.Regexp(t, `alice +read-only +CreateVolume +PermissionDenied .*"data".*\n.*administrator +CreateVolume +OK`,
		administrator.requireSuccess("cluster audit"))

	administrator.requireFailure(ExitFailure, "credential revoke "+administrator.requireObject("credential show")["serial"].(string), "rotate")
	administrator.requireSuccess("credential revoke " + strings.ToUpper(serial))
	require.Contains(t, administrator.requireSuccess("credential list-revoked"), serial)
	require.Eventually(t, func() bool {
		_, _, stderr := alice.executeCommand("volume list")
		return strings.Contains(stderr, "is revoked")
	}, time.Minute, 10*time.Millisecond)
	administrator.requireSuccess("credential rotate --client " + alice.configPath)
	alice.requireSuccess("volume list")
}

func TestCredentialIssueReplacesARevokedCredential(t *testing.T) {
	administrator := startTestCluster(t)
	line := "credential issue alice --role read-only --out " + filepath.Join(t.TempDir(), "alice.yaml")
	serial := administrator.requireObject(line)["serial"].(string)
	require.Equal(t, serial, administrator.requireObject(line)["serial"])
	administrator.requireSuccess("credential revoke " + serial)
	require.Eventually(t, func() bool {
		exitStatus, stdout, _ := administrator.executeCommand(line)
		return exitStatus == ExitSuccess && !strings.Contains(stdout, serial)
	}, time.Minute, 100*time.Millisecond)
}

func TestWriteLimitsChangeIndependently(t *testing.T) {
	runner := startTestCluster(t)
	require.Contains(t, runner.requireSuccess("volume create data --size 1Mi --max-writes-per-second 500"), "500 writes/s")
	require.Contains(t, runner.requireSuccess("volume set-limits data --max-write-bytes-per-second 100MiB"), "500 writes/s, 100 MiB/s")
	volume := runner.requireObject("volume set-limits data --max-writes-per-second 0")
	require.EqualValues(t, 0, volume["max_writes_per_second"])
	require.EqualValues(t, 100<<20, volume["max_write_bytes_per_second"])
	runner.requireFailure(ExitUsage, "volume set-limits data", "max-writes-per-second")
}

func TestRecordWithRemoteVotersRequiresClockUncertainty(t *testing.T) {
	runner, path := testRunner{t: t}, filepath.Join(t.TempDir(), "record.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"format_version":1,"has_remote_voters":true,"time":1}`+"\n"), 0o600))
	runner.requireFailure(ExitUsage, "verify check "+path, "--clock-uncertainty is required")
	_, stdout, _ := runner.executeCommand("verify check --clock-uncertainty 2ms " + path)
	require.Contains(t, stdout, "clock uncertainty: 0.002 s")
}

func TestRepeatedCopyAndPartialPurgeAreReported(t *testing.T) {
	runner := startTestCluster(t)
	runner.requireSuccess("volume create data --size 1Mi")
	for _, line := range []string{"snapshot create data first", "volume clone data copy"} {
		_, _, stderr := runner.executeCommand(line)
		require.Equal(t, "Cluster: a\n", stderr)
		require.Eventually(t, func() bool {
			exitStatus, _, stderr := runner.executeCommand(line)
			return exitStatus == ExitSuccess && strings.Contains(stderr, "is unchanged")
		}, time.Minute, 100*time.Millisecond)
	}
	for name, hasSnapshot := range map[string]bool{"data": true, "copy": false} {
		runner.requireSuccess("volume delete " + name)
		exitStatus, stdout, _ := runner.executeCommand("volume purge " + name)
		require.Equal(t, ExitSuccess, exitStatus)
		require.Equal(t, hasSnapshot, strings.Contains(stdout, "varve snapshot delete "+name), name)
	}
}
