package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
)

// presentAge is a relative time with a no-break space, so that it stays one argument.
const presentAge = "0s\u00a0ago"

// interruptingWriter cancels a command once its output contains trigger.
type interruptingWriter struct {
	output  bytes.Buffer
	trigger string
	cancel  context.CancelFunc
}

func (w *interruptingWriter) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(w.trigger)) {
		w.cancel()
	}
	return w.output.Write(data)
}

// interruptCommand returns the instant that the command printed before trigger.
func (r testRunner) interruptCommand(line, trigger string) string {
	r.t.Helper()
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	stderr := &interruptingWriter{trigger: trigger, cancel: cancel}
	require.Equal(r.t, ExitFailure, Run(ctx, r.splitArguments(line), io.Discard, stderr))
	return findReportedInstant(r.t, stderr.output.String())
}

func findReportedInstant(t *testing.T, stderr string) string {
	t.Helper()
	match := regexp.MustCompile(`(?m)^Using the instant (\S+Z)`).FindStringSubmatch(stderr)
	require.NotNil(t, match, stderr)
	return match[1]
}

func TestInterruptedGroupRestoreEndsAtOneInstant(t *testing.T) {
	const volumeCount, restoreLine = volumeConcurrency + 2, "volume restore -l team=shop --to " + presentAge
	runner, last := startTestCluster(t), fmt.Sprint("data-", volumeCount-1)
	for index := range volumeCount {
		runner.requireSuccess(fmt.Sprintf("volume create data-%03d --size 1Mi --label team=shop", index))
	}
	writeText := func(text string) {
		require.NoError(t, runner.attachVolume(last).Write(t.Context(), 0, []byte(text)))
		runner.requireSuccess("volume detach " + last)
	}
	writeText("old")
	instant := runner.interruptCommand(restoreLine, "Checking")
	writeText("new")
	require.Equal(t, instant, runner.interruptCommand(restoreLine, "Restoring"))
	runner.requireFailure(ExitFailure, "volume attach "+last, "--to "+instant)
	require.Contains(t, fmt.Sprint(runner.requireObject("cluster status")["warnings"]), "--to "+instant)

	runner.requireSuccess("volume create added --size 1Mi --label team=shop")
	runner.requireFailure(ExitFailure, restoreLine, "before the retention window")
	report := runner.requireObject(restoreLine + " --skip-newer")
	require.Equal(t, instant, report["restored_to"])
	require.Equal(t, jsonObject{"name": "added", "outcome": "skipped"}, report["volumes"].([]any)[0])
	require.NotContains(t, runner.requireSuccess("cluster status"), "restore")
	require.Equal(t, "old", readText(t, runner.attachVolume(last), 0))

	t.Log("a finished or rejected command leaves no instant behind")
	runner.requireFailure(ExitFailure, restoreLine, "no volume was changed")
	writeText("end")
	require.Greater(t, runner.requireObject(restoreLine)["restored_to"], instant)
	require.Equal(t, "end", readText(t, runner.attachVolume(last), 0))
	runner.requireSuccess("volume detach " + last)

	runner.interruptCommand(restoreLine, "Restoring")
	require.Contains(t, runner.requireSuccess("volume restore --abort "+last), "Ended the restore")
	runner.attachVolume(last)
}

func TestRepeatedGroupRestoreKeepsLaterWrites(t *testing.T) {
	runner := startTestCluster(t)
	for index := range volumeConcurrency + 2 {
		runner.requireSuccess(fmt.Sprintf("volume create data-%03d --size 1Mi --label team=shop", index))
	}
	instant := runner.interruptCommand("volume restore -l team=shop --to "+presentAge, "Restoring")
	restoredIndex := 0
	for !strings.Contains(runner.requireSuccess(fmt.Sprintf("volume history data-%03d --json", restoredIndex)), `"restore"`) {
		restoredIndex++
	}
	attachment := runner.attachVolume(fmt.Sprintf("data-%03d", restoredIndex))
	require.NoError(t, attachment.Write(t.Context(), 0, []byte("new")))

	volumes := runner.requireObject("volume restore -l team=shop --force --to " + instant)["volumes"].([]any)
	require.Equal(t, "new", readText(t, attachment, 0))
	require.Equal(t, true, volumes[restoredIndex].(jsonObject)["already_restored"])
	for _, volume := range volumes {
		require.Equal(t, "restored", volume.(jsonObject)["outcome"])
		require.Greater(t, volume.(jsonObject)["undo_time"], instant)
	}
}

func TestDryRunReportsTheUnfinishedRestore(t *testing.T) {
	const restoreLine = "volume restore -l team=shop --to " + presentAge
	runner := startTestCluster(t)
	for index := range volumeConcurrency + 2 {
		runner.requireSuccess(fmt.Sprintf("volume create data-%03d --size 1Mi --label team=shop", index))
	}
	instant := runner.interruptCommand(restoreLine, "Restoring")
	report := runner.requireObject(restoreLine + " --dry-run")
	require.Equal(t, instant, report["restored_to"])
	require.Contains(t, fmt.Sprint(report["volumes"]), "already_restored:true")
	require.Greater(t, runner.requireObject("volume restore data-000 --dry-run --to " + presentAge)["restored_to"], instant)
	require.Equal(t, 1, strings.Count(runner.requireSuccess("volume restore --abort data-000"), "Ended the restore"))
}

func TestFailedCheckKeepsAPlanThatAnotherCommandHasResumed(t *testing.T) {
	runner := startTestCluster(t)
	for _, name := range []string{"a", "b"} {
		runner.requireSuccess("volume create --size 1Mi " + name)
	}
	runner.attachVolume("a")
	const line = "volume restore a b --to " + presentAge
	// The first command prints its instant between its plan and its check.
	stderr := &interruptingWriter{trigger: "Using the instant", cancel: func() { runner.interruptCommand(line+" --force", "Using the instant") }}
	require.Equal(t, ExitFailure, Run(t.Context(), runner.splitArguments(line), io.Discard, stderr))
	require.Contains(t, stderr.output.String(), "no volume was changed")
	require.Contains(t, runner.requireSuccess("volume restore --abort b"), "Ended the restore")
}

func TestFinishedRestoreKeepsAnEarlierPlanThatALaterCommandHasResumed(t *testing.T) {
	runner := startTestCluster(t)
	for _, name := range []string{"a", "b"} {
		runner.requireSuccess("volume create --size 1Mi " + name)
	}
	const line = "volume restore a b --to "
	instant := runner.interruptCommand(line+presentAge, "Using the instant")
	stderr := &interruptingWriter{trigger: "Using the instant", cancel: func() { runner.interruptCommand(line+instant, "Using the instant") }}
	otherInstant := runner.requireObject("snapshot create a other")["time"].(string)
	require.Equal(t, ExitSuccess, Run(t.Context(), runner.splitArguments(line+otherInstant), io.Discard, stderr))
	require.Contains(t, runner.requireSuccess("volume restore --abort b"), instant)
}

func TestRestoreOfTheLastPendingVolumeEndsAnEarlierPlan(t *testing.T) {
	runner := startTestCluster(t)
	for _, name := range []string{"a", "b"} {
		runner.requireSuccess("volume create --size 1Mi " + name)
	}
	require.NoError(t, runner.attachVolume("a").Write(t.Context(), 0, []byte("old")))
	instant := runner.requireObject("snapshot create a baseline")["time"].(string)
	line := "volume restore a b --force --to " + instant
	runner.interruptCommand(line, "Using the instant")
	runner.requireSuccess("volume restore a --force --to " + instant)
	runner.requireFailure(ExitFailure, "volume attach b", "--abort")
	runner.requireSuccess("volume restore b --to " + instant)

	require.NoError(t, runner.attachVolume("a").Write(t.Context(), 0, []byte("new")))
	runner.requireSuccess(line)
	require.Equal(t, "old", readText(t, runner.attachVolume("a"), 0))
}

func TestRepeatedCopyOfAnAgeKeepsItsInstant(t *testing.T) {
	runner := startTestCluster(t)
	runner.requireSuccess("volume create data --size 1Mi")
	runner.requireSuccess("volume create other --size 1Mi")
	for _, line := range []string{"snapshot create data past", "volume clone data past"} {
		var instants [2]string
		for index := range instants {
			exitStatus, _, stderr := runner.executeCommand(line + " --at " + presentAge)
			require.Equal(t, ExitSuccess, exitStatus, stderr)
			instants[index] = findReportedInstant(t, stderr)
		}
		require.Equal(t, instants[0], instants[1])
		runner.requireSuccess(line + " --at " + instants[0])
		runner.requireFailure(ExitFailure, line+" --at 1us\u00a0ago", "already exists")
		runner.requireFailure(ExitFailure, line, "already exists")
	}
	runner.requireFailure(ExitFailure, "volume clone other past --at "+presentAge, "already exists")
	runner.requireSuccess("volume delete past")
	runner.requireFailure(ExitFailure, "volume clone data past", "undelete or purge")
}

func TestRepeatedCopyFailsOnceItsSourceHasChanged(t *testing.T) {
	runner := startTestCluster(t)
	runner.requireSuccess("volume create data --size 1Mi --label team=shop")
	runner.requireSuccess("volume create other --size 1Mi --label team=shop")
	export := runner.attachVolume("data")
	lines := []string{
		"snapshot create data single", "volume clone data copy", "snapshot create --selector team=shop group", "snapshot create other grown",
		"snapshot create data past --at " + presentAge,
	}
	for _, line := range lines {
		runner.requireSuccess(line)
		runner.requireSuccess(line)
	}
	require.NoError(t, export.Write(t.Context(), 0, []byte("later")))
	runner.requireSuccess("volume resize other --size 2Mi")
	runner.requireSuccess("snapshot create data barrier") // Cluster time is after the write when this returns.
	for _, line := range lines {
		runner.requireFailure(ExitFailure, line, "has changed since")
	}
}

func TestCopyIsARepetitionOnlyWithinTheWindow(t *testing.T) {
	now := time.Now()
	app, cluster := &application{stderr: io.Discard}, &client.Client{ClusterServiceClient: fixedTimeClient{now: now}}
	for _, at := range []units.Instant{{}, {Kind: units.InstantRelative, Age: 2 * time.Hour}} {
		resolveAfter := func(elapsed time.Duration) error {
			existing := newTimeInstant(timestamppb.New(now.Add(-elapsed - at.Age)))
			if at.Age > 0 {
				existing = newRelativeInstant(existing.GetTime(), at.Age)
			}
			_, err := app.resolveCopyInstant(t.Context(), cluster, at, "snapshot", existing)
			return err
		}
		require.NoError(t, resolveAfter(59*time.Minute))
		require.ErrorContains(t, resolveAfter(61*time.Minute), "already exists")
	}
}

type fixedTimeClient struct {
	varvev1.ClusterServiceClient
	now time.Time
}

func (c fixedTimeClient) Ping(context.Context, *varvev1.PingRequest, ...grpc.CallOption) (*varvev1.PingResponse, error) {
	return &varvev1.PingResponse{Time: timestamppb.New(c.now)}, nil
}

func TestRestoreReadsALocalTimeInTheZoneOfTZ(t *testing.T) {
	runner := testRunner{t: t, configPath: nodetest.StartCluster(t, 5).ConfigPath}
	created := runner.requireObject("volume create data --size 1Mi")["created_time"].(string)
	instant, err := time.Parse(time.RFC3339Nano, created)
	require.NoError(t, err)
	line := "volume restore data --to " + instant.Add(9*time.Hour).Format("2006-01-02T15:04:05.999999999")
	t.Setenv("TZ", "JST-9")
	require.Equal(t, created, runner.requireObject(line)["restored_to"])
	t.Setenv("TZ", "Asia/Tokio")
	runner.requireFailure(ExitUsage, line, "Asia/Tokio")
}

func TestRestoreAfterAnUnreportedOneNamesBothChoices(t *testing.T) {
	const line = "volume restore data --to golden --force"
	runner := startTestCluster(t)
	runner.requireSuccess("volume create data --size 1Mi")
	require.NoError(t, runner.attachVolume("data").Write(t.Context(), 0, []byte("old")))
	runner.requireSuccess("snapshot create data golden")
	for choice, expected := range map[string]string{"--resume": "new", "--abort": "old"} {
		_, closedOutput := io.Pipe()
		require.NoError(t, closedOutput.Close())
		require.Equal(t, ExitFailure, Run(t.Context(), runner.splitArguments(line), closedOutput, io.Discard))
		attachment := runner.attachVolume("data")
		require.NoError(t, attachment.Write(t.Context(), 0, []byte("new")))

		runner.requireFailure(ExitFailure, line+" --dry-run", choice)
		runner.requireFailure(ExitFailure, line, choice)
		require.Equal(t, "new", readText(t, attachment, 0))
		if choice == "--resume" {
			runner.requireSuccess(line + " --resume")
		} else {
			runner.requireSuccess("volume restore data --abort")
			runner.requireSuccess(line)
			attachment = runner.attachVolume("data")
		}
		runner.requireFailure(ExitFailure, line+" --resume", "unfinished restore of these volumes")
		require.Equal(t, expected, readText(t, attachment, 0))
	}
}
