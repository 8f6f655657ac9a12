package voter

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreNamesAVoterThatIsOlderThanItsStagingCommand(t *testing.T) {
	t.Parallel()
	for _, phase := range []Phase{PhaseWaiting, PhaseStarting} { // Release 0.1.0 alternates between them.
		staged := report{Phase: PhaseWaiting, StatesIdentity: true, State: storedState{SeedDigest: "v2:ab"}}
		result := newSurvey(staged, staged, staged)
		earlier := result.reports["1"]
		earlier.Phase, earlier.StatesIdentity = phase, false
		result.reports["1"] = earlier
		require.Contains(t, result.planColdStart([]string{"0", "1", "2"}).message, "needs one release on all voters; stop n-1, upgrade")
	}
}

func TestRestoreNamesAVoterThatCannotUseItsStagedBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	c.createVolume("in-backup")
	backup, err := c.catalog.CreateBackup(c.ctx, 1)
	require.NoError(t, err)
	c.stopObserver()
	c.killNodes(0)
	c.eraseDisks(1)
	c.stageRestore(backup, 0)
	require.NoError(t, os.Truncate(filepath.Join(c.settings[0].Directory, seedFileName), 1))
	c.startNodes(0)
	c.startObserver()
	c.waitUntil("the status has the next step", func() bool {
		message := c.service.GetStatus(c.ctx).Message
		return strings.Contains(message, "n-0 cannot start") && strings.Contains(message, "run `varve cluster restore`")
	})
	c.killNodes(0)
	c.stageRestore(backup, 0)
	c.startNodes(0)
	c.requireVolumes("in-backup")
}
