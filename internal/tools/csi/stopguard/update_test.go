package stopguard

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

// newTestObservation takes "MACHINE:REVISION:STATE" for each pod. The zone is the first letter of MACHINE.
func newTestObservation(description string) *observation {
	state, status := &kubernetes.DaemonState{Revision: "new", Pods: map[string]*kubernetes.Pod{}}, &varvev1.ClusterStatus{}
	for entry := range strings.FieldsSeq(description) {
		fields, pod := strings.Split(entry, ":"), &kubernetes.Pod{}
		pod.Labels = map[string]string{appsv1.DefaultDaemonSetUniqueLabelKey: fields[1]}
		if fields[2] == "up" {
			pod.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}}
		}
		state.Pods[fields[0]] = pod
		status.Nodes = append(status.Nodes, &varvev1.NodeStatus{Name: fields[0], Zone: fields[0][:1], State: fields[2]})
	}
	return newObservation(state, status)
}

func TestBatchesGrowWithinOneZone(t *testing.T) {
	for description, expected := range map[string][][]string{
		"a1:old:up a2:old:up b1:old:up":                     {{"a1"}},
		"a1:new:up a2:new:up b1:old:up b2:old:up b3:old:up": {{"b1", "b2"}, {"b1"}},
		"a1:new:up a2:new:up a3:old:up b1:old:up":           {{"a3"}},
		"a1:old:up b1:old:starting b2:old:starting":         {{"b1", "b2"}, {"b1"}, {"a1"}},
		"a1:new:up": nil,
	} {
		o := newTestObservation(description)
		require.Equal(t, expected, o.listBatches(o.getUpdateProgress(time.Now())), description)
	}
}

func TestImageThatCannotStartEndsTheUpdateAndCanBeRolledBack(t *testing.T) {
	c := &controller{logger: slog.New(slog.DiscardHandler), loggedWaits: map[string]string{}}
	require.Empty(t, c.selectRestarts(t.Context(), newTestObservation("a1:new:down a2:old:up")))
	require.Contains(t, c.loggedWaits[updateWaitMessage], "[a1] are not available")
	require.Equal(t, []string{"a1"}, c.selectRestarts(t.Context(), newTestObservation("a1:old:down a2:new:up")))
}
