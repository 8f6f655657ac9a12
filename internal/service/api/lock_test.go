package api_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// methodsByLockDecision says for each API method why it destroys no history in a locked cluster.
var methodsByLockDecision = map[string]string{
	"changes nothing": readOnlyMethods + "MapOffset GetBlock ListAuditRecords ListRevocations CheckPeer GetLastAborts",
	"adds data or history": "CreateVolume AttachVolume DetachVolume CloneVolume ResizeVolume BeginFormat FinishFormat RestoreVolume UndeleteVolume " +
		"CreateSnapshot CreateGroupSnapshot UndeleteSnapshot CreateBackup CreateStandby CloneStandby PromoteStandbys BeginRestorePlan Scrub",
	"changes no root": "UpdateLabels SetSchedule DeleteSchedule SetWriteLimits SetMaintenance RevokeCredential SetPeer PrepareMove ClaimVolumes",
	"drops only what has outlasted its retention": "CollectGarbage DeleteVolume EndRestorePlan",
	"leaves the volume or a copy in the source":   "CommitMove AbortMove RemovePeer",
	"deletes no readable copy":                    "AddDisk",
	"is refused once a catalog has existed":       "CreateCatalog",
	"takes effect after the delay":                "UnlockCluster",
	"is refused if it would destroy history": "PurgeVolume ExpireHistory SalvageVolume SetRetention SetHold SetClusterHold DeleteSnapshot DeleteStandby " +
		"ReleaseBackups RemoveNode RemoveDisk LockCluster",
}

func TestEveryMethodHasALockDecision(t *testing.T) {
	var names []string
	for _, method := range listMethods() {
		names = append(names, string(method.Name()))
	}
	require.ElementsMatch(t, names, strings.Fields(strings.Join(slices.Collect(maps.Values(methodsByLockDecision)), " ")))
}
