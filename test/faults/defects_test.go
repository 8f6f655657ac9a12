package faults

import (
	"testing"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// defectCase is a fault that breaks a promise only if a safety rule is missing.
type defectCase struct {
	defect  defect.Name
	promise verify.Promise
	options testbed.Options
	// writerCount is the number of nodes, counted from the last, to which volumes are attached.
	writerCount int
	actions     []string
	injectFault func(*testbed.Cluster)
}

var defectCases = []defectCase{
	{
		defect: defect.AcknowledgeAtTwoCopies, promise: verify.PromiseDurability, writerCount: 1,
		injectFault: func(cluster *testbed.Cluster) {
			writerAndPeer := cluster.Nodes[3:]
			heal := cluster.IsolateNodes(writerAndPeer...)
			time.Sleep(time.Second)
			cluster.KillNodes(writerAndPeer...)
			cluster.DeleteData(writerAndPeer...)
			heal()
			cluster.StartNodes(writerAndPeer...)
		},
	},
	{
		defect: defect.SkipLogSync, promise: verify.PromiseDurability, writerCount: 5, options: testbed.Options{DataMode: testbed.DataJournal},
		injectFault: cutAllPower,
	},
	{
		defect: defect.SkipAsyncLogSync, promise: verify.PromiseDurability, writerCount: 5, options: testbed.Options{DataMode: testbed.DataJournal},
		injectFault: cutAllPower,
	},
	{
		// The old writer reaches a quorum of its log, but neither the catalog nor its successor.
		defect: defect.SkipSeal, promise: verify.PromiseDurability, writerCount: 2, actions: []string{"failover"}, options: testbed.Options{NodeCount: 10},
		injectFault: func(cluster *testbed.Cluster) {
			defer cluster.IsolateNodes(cluster.Nodes[5:9]...)()
			time.Sleep(3 * time.Second)
		},
	},
	{
		defect: defect.SkipConfirmation, promise: verify.PromiseSingleWriter, writerCount: 2, actions: []string{"failover"},
		injectFault: isolateLastWriter,
	},
	{
		defect: defect.SkipReadConfirmation, promise: verify.PromiseSingleWriter, writerCount: 2, actions: []string{"failover"},
		injectFault: isolateLastWriter,
	},
	{
		defect: defect.RestoreOffByOne, promise: verify.PromiseExactRestore, writerCount: 5, actions: []string{"restore"},
		injectFault: func(*testbed.Cluster) {},
	},
}

func cutAllPower(cluster *testbed.Cluster) {
	cluster.CutPower(cluster.Nodes...)
	cluster.StartNodes(cluster.Nodes...)
}

func isolateLastWriter(cluster *testbed.Cluster) {
	defer cluster.IsolateNodes(cluster.Nodes[4])()
	time.Sleep(3 * time.Second)
}

// startCase returns the workload, and a function that injects the fault once and waits for the
// recovery or a violation. A cluster that notices its own data loss does not recover.
func (c defectCase) startCase(t *testing.T, binary string, enabledDefect defect.Name) (*testbed.Workload, func()) {
	c.options.Binary, c.options.Environment = binary, []string{"VARVE_DEFECT=" + string(enabledDefect)}
	cluster := testbed.StartCluster(t, c.options)
	config := cluster.NewWorkloadConfig(cluster.Nodes[len(cluster.Nodes)-c.writerCount:]...)
	config.Actions, config.VolumeCount = c.actions, 8
	workload := cluster.StartWorkload(config)
	return workload, func() {
		workload.WaitForWrites(200)
		c.injectFault(cluster)
		writeCount := workload.CheckRecord().Requests[verify.KindWrite].SuccessCount
		cluster.WaitForStatus("the cluster recovers or violates the promise", func(status *varvev1.ClusterStatus) bool {
			report := workload.CheckRecord()
			return report.Promises[c.promise].ViolationCount > 0 || status.Healthy && report.Requests[verify.KindWrite].SuccessCount >= writeCount+200
		})
		if enabledDefect == "" {
			// Without a defect, every node must be up, and writes must succeed after that.
			cluster.WaitUntilHealthy()
			workload.WaitForWrites(200)
		}
	}
}

func TestVerifyCatchesSeededDefects(t *testing.T) {
	t.Parallel()
	binary := harness.GetDefectsBinary(t)
	for _, testCase := range defectCases {
		t.Run(string(testCase.defect), func(t *testing.T) {
			t.Parallel()
			workload, runFault := testCase.startCase(t, binary, testCase.defect)
			var counterexamples []string
			faultCount := 0
			harness.WaitUntil(t, "the record shows a violation", func() bool {
				runFault()
				faultCount++
				counterexamples = workload.CheckRecord().Promises[testCase.promise].Counterexamples
				return len(counterexamples) > 0
			})
			t.Logf("result: after %d faults: %s", faultCount, counterexamples[0])
		})
		t.Run("control-for-"+string(testCase.defect), func(t *testing.T) {
			t.Parallel()
			workload, runFault := testCase.startCase(t, binary, "")
			runFault()
			workload.RequirePromises()
		})
	}
}
