package move_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// faultDuration exceeds the timeouts after which a silent gateway or shard is replaced.
const faultDuration = 3 * time.Second

func stallLink(t *testing.T, f *fixture, _ harness.Node, release func()) func() {
	defer release()
	return f.cutLink(t)
}

func TestVerifyWithKillAtEachStep(t *testing.T)    { verifyAtEachStep(t, killNode) }
func TestVerifyWithPauseAtEachStep(t *testing.T)   { verifyAtEachStep(t, pauseNode) }
func TestVerifyWithLinkCutAtEachStep(t *testing.T) { verifyAtEachStep(t, stallLink) }

func verifyAtEachStep(t *testing.T, inject injectFault) {
	f := startFixture(t, "--clusters", "a,b", "--wan-rtt", "4ms", "--wan-rate", "100Mbit")
	workload := verify.Config{
		Clusters: f.connectToClusters(t), VolumeCount: 2, RequestRate: 100, Retention: time.Hour, GCInterval: time.Second,
		ActionInterval: 100 * time.Millisecond, StallTimeout: harness.Timeout, Actions: []string{"move", "abort", "restore", "lookup"},
	}
	record, err := os.Create(filepath.Join(t.TempDir(), "record.jsonl"))
	require.NoError(t, err)
	stop, result := make(chan struct{}), make(chan error, 1)
	go func() {
		result <- errors.Join(verify.RecordWorkload(t.Context(), workload, record, stop), record.Close())
	}()

	for _, point := range handOverPoints {
		release := f.holdPoint(t, point)
		heal := inject(t, f, f.waitForPoint(t, point), release)
		time.Sleep(faultDuration)
		heal()
	}

	close(stop)
	require.NoError(t, <-result)
	records, err := verify.LoadRecords(record.Name())
	require.NoError(t, err)
	report, err := verify.CheckRecords(records, 0)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	t.Logf("%d moves, %d writes", report.Requests[verify.KindMove].SuccessCount, report.Requests[verify.KindWrite].SuccessCount)
}

func TestResumedRecordCompletesAnInterruptedMove(t *testing.T) {
	checkResumedMove(t, func(f *fixture, release func()) {
		release()
		waitUntilNoMoveIsOpen(t, f.a, f.b)
	})
}

// This is the state after a recorder whose abort has won is killed during its next attempt.
func TestResumedRecordCompletesAMoveThatWasAbortedAndPreparedAgain(t *testing.T) {
	checkResumedMove(t, func(f *fixture, release func()) {
		var volumes []harness.Volume
		f.a.RunJSON(t, &volumes, "volume", "list")
		require.Len(t, volumes, 1)
		f.a.Run(t, "volume", "move", volumes[0].Name, "--abort")
		release()
		waitUntilNoMoveIsOpen(t, f.a, f.b)
		request := &varvev1.PrepareMoveRequest{Names: []string{volumes[0].Name}, Peer: "b"}
		_, err := f.connectToClusters(t)[0].Client.PrepareMove(harness.NewContext(t), request)
		require.NoError(t, err)
		require.Len(t, listMoves(t, f.a), 1)
	})
}

// checkResumedMove kills a recorder at the offer of its move, calls continueMove, and resumes the record.
func checkResumedMove(t *testing.T, continueMove func(f *fixture, release func())) {
	f := startFixture(t, "--clusters", "a,b")
	firstPath, secondPath := filepath.Join(t.TempDir(), "first.jsonl"), filepath.Join(t.TempDir(), "second.jsonl")
	release := f.holdPoint(t, defect.PointMoveOffered) // The destination would finish a move that is held at the source.
	recorder := f.a.NewCommand(harness.NewContext(t), t,
		"verify", "record", "--peers", "b", "--volumes", "1", "--actions", "move", "--duration", "3m", "--out", firstPath)
	require.NoError(t, recorder.Start())
	f.waitForPoint(t, defect.PointMoveOffered)
	require.NoError(t, recorder.Process.Kill())
	require.Error(t, recorder.Wait())
	continueMove(f, release)

	var first, merged verify.Report
	f.a.RunJSON(t, &first, "verify", "check", firstPath)
	f.a.RunJSON(t, &merged, "verify", "--peers", "b", "--duration", "1s", "--resume", firstPath, "--out", secondPath)
	require.Zero(t, first.Requests[verify.KindMove].SuccessCount)
	require.Positive(t, merged.Requests[verify.KindMove].SuccessCount)
	require.Greater(t, merged.Promises[verify.PromiseDurability].CheckCount, first.Promises[verify.PromiseDurability].CheckCount)
}

func (f *fixture) connectToClusters(t *testing.T) (clusters []verify.Cluster) {
	configuration, err := config.LoadClient(f.a.ConfigPath)
	require.NoError(t, err)
	for _, settings := range configuration.Clusters {
		cluster := verify.Cluster{Name: settings.Name}
		cluster.Client, err = client.New(settings)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, cluster.Client.Close()) })
		for _, node := range f.a.ListNodes(t) {
			if node.Cluster == cluster.Name {
				cluster.LocalNodes = append(cluster.LocalNodes, node.Name)
			}
		}
		clusters = append(clusters, cluster)
	}
	return clusters
}
