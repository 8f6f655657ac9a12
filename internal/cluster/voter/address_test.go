package voter

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/testenv"
)

// newAddress stands for an unused address in the argument of changeAddresses.
const newAddress = -1

// changeAddresses gives node i the previous address of node sources[i].
func (c *testCluster) changeAddresses(sources ...int) {
	previous := slices.Clone(c.settings)
	for index, source := range sources {
		if source == newAddress {
			c.settings[index].Address = testenv.AllocateAddresses(c.t, 1)[0]
		} else {
			c.settings[index].Address = previous[source].Address
		}
	}
}

func (c *testCluster) waitUntilRedundant() {
	c.t.Helper()
	c.waitUntil("the catalog can lose two voters", func() bool {
		status := c.service.GetStatus(c.ctx)
		return status.Available && len(status.Problems) == 0
	})
}

// addClone copies a running node's directory and settings to a new index. The clone listens at an unused address.
func (c *testCluster) addClone(source int, advertisesOwnAddress bool) (index int) {
	clone := c.settings[source]
	clone.Directory, clone.ListenAddress = c.t.TempDir(), testenv.AllocateAddresses(c.t, 1)[0]
	if advertisesOwnAddress {
		clone.Address = clone.ListenAddress
	}
	c.signalNodes(syscall.SIGSTOP, source)
	c.waitUntil("the directory has stopped changing and is copied", func() bool {
		return os.RemoveAll(clone.Directory) == nil && os.CopyFS(clone.Directory, os.DirFS(c.settings[source].Directory)) == nil
	})
	c.signalNodes(syscall.SIGCONT, source)
	index = len(c.settings) - 1
	c.settings = slices.Insert(c.settings, index, clone)
	return index
}

func (c *testCluster) postAs(identity peerIdentity, address, path string) (statusCode int) {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, "https://"+address+path, nil)
	require.NoError(c.t, err)
	identity.writeHeader(request.Header)
	request.Header.Set("X-Server-From", identity.MemberID.String())
	response, err := c.service.peerClient.Load().Do(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

func TestVotersRestartAtOtherAddresses(t *testing.T) {
	t.Parallel()
	for name, sources := range map[string][]int{
		"warm/two new":  {newAddress, newAddress},
		"warm/swapped":  {1, 0},
		"cold/majority": {1, 2, newAddress},
		"cold/one new":  {newAddress, 1, 2, 3, 4},
		"cold/rotated":  {1, 2, 3, 4, 0},
		"cold/only the observer keeps its address": slices.Repeat([]int{newAddress}, 5),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5, 5, time.Hour)
			c.createVolume("before")
			restarted := c.listIndexes()[:len(sources)]
			for _, index := range restarted {
				c.waitUntil("the node has saved the observer's address", func() bool {
					content, _ := os.ReadFile(filepath.Join(c.settings[index].Directory, "members"))
					return bytes.Contains(content, []byte(c.settings[5].Address))
				})
			}
			c.killNodes(restarted...)
			c.changeAddresses(sources...)
			c.startNodes(restarted...)
			c.waitUntilUp(restarted...)
			c.waitForVoters(c.listIndexes()...)
			c.waitUntilRedundant()
			c.killNodes(3, 4)
			c.createVolume("after")
			c.requireVolumes("before", "after")
		})
	}
}

func TestColdStartFindsOnlyHolderOfCommitAtAnotherAddress(t *testing.T) {
	t.Parallel()
	c := startMajorityWithoutCommit(t)
	c.killNodes(1)
	c.changeAddresses(newAddress, 0)
	c.startNodes(1)
	c.waitUntilBlockedBy(0)
	require.Contains(t, c.service.GetStatus(c.ctx).Message, "node n-1 answers at its address")
	c.startNodes(0)
	c.requireVolumes("committed")
}

func TestOutdatedMemberSendsToTheNewestAddress(t *testing.T) {
	newest := configuration{Index: 2, Members: []member{{ID: 1, Address: "b"}, {ID: 2, Address: "2@127.0.0.1:0"}}}
	book := addressBook{routes: map[types.ID]string{2: "d"}}
	require.Equal(t, "b", book.resolveMember(1, "a", 1, newest))
	require.Equal(t, "a", book.resolveMember(1, "a", 3, newest))
	require.Equal(t, "d", book.resolveMember(2, "b", 1, newest))
	require.Equal(t, "d", book.resolveMember(2, "127.0.0.1:0", 2, newest))
	require.Equal(t, "b", book.resolveMember(3, "b", 1, newest))
}

// A member that has just copied its replica has applied no entry, and others miss the latest address changes.
func TestAddressesChangeAgainDuringColdStarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.createVolume("committed")
	for _, milliseconds := range []int{1500, 700, 2000, 1000, 0} {
		c.killNodes(c.listIndexes()...)
		c.changeAddresses(1, 2, 3, 4, 0)
		c.startNodes(c.listIndexes()...)
		time.Sleep(time.Duration(milliseconds) * time.Millisecond)
	}
	c.requireVolumes("committed")
	c.waitUntilRedundant()
}

func TestColdStartWithTwoAddressesThatReachOneVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.createVolume("committed")
	c.killNodes(0, 1, 2)
	c.changeAddresses(newAddress)
	var aliases []string
	for index := range 3 {
		aliases = append(aliases, strings.Replace(c.settings[index].Address, ":", ":0", 1))
	}
	for index := range 3 {
		c.settings[index].InitialVoters = aliases
	}
	c.startNodes(0, 1, 2)
	c.requireVolumes("committed")
}

func TestNodeAtAddressOfLostVoterReplacesIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.killNodes(4)
	c.clearDisks(4)
	c.settings[4].Name = "n-4-successor"
	c.startNodes(4)
	c.waitForVoters(c.listIndexes()...)
	c.waitUntilRedundant()
}

func TestCloneOfRunningVoterExitsAndLeavesOriginalUndisturbed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.waitUntilRedundant()
	expected := c.service.pollVoters(c.ctx, false).newest.Members
	clones := []int{c.addClone(0, false), c.addClone(1, true)}
	c.startNodes(clones...)
	for _, clone := range clones {
		require.Equal(t, 1, c.waitForExit(clone))
	}
	require.Equal(t, expected, c.service.pollVoters(c.ctx, false).newest.Members)
	c.killNodes(3, 4)
	c.createVolume("needs-both-originals")
}

func TestOnlyOneProcessRunsAMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.waitUntilRedundant()
	current := c.service.pollVoters(c.ctx, false).newest
	sender, recipient := current.Members[0], current.Members[1]
	postAs := func(identity peerIdentity, path string) int { return c.postAs(identity, recipient.Address, path) }
	original := peerIdentity{CatalogID: c.service.GetCatalogID(), Process: sender.Process, MemberID: sender.ID}
	other, foreign := original, original
	other.Process.Boot++
	foreign.CatalogID = "another"
	require.Equal(t, http.StatusPreconditionFailed, postAs(original, "/raft"), "etcd receives the request, which lacks its cluster ID")
	require.Equal(t, http.StatusMisdirectedRequest, postAs(other, "/raft"))
	require.Equal(t, http.StatusMisdirectedRequest, postAs(foreign, "/raft"))
	c.waitUntil("a second process gets no replica", func() bool { return postAs(other, databasePath) == http.StatusConflict })
}

func TestColdStartCountsEachReportForItsOwnMemberOnly(t *testing.T) {
	state := storedState{Configuration: configuration{Index: 1}, Registrations: buildRegistrations()}
	for index := range 5 {
		state.Configuration.Members = append(state.Configuration.Members, newMember(index))
	}
	rapid.Check(t, func(t *rapid.T) {
		// Any endpoint may reach any process, as after swaps and wrong name resolutions.
		var reports []report
		reachedIndexes := rapid.SliceOfN(rapid.IntRange(0, 4), 5, 12).Draw(t, "reached_indexes")
		for endpoint, index := range reachedIndexes {
			m := newMember(index)
			reports = append(reports, report{
				endpoint: fmt.Sprint(endpoint), Address: m.Address, Process: m.Process, Phase: PhaseWaiting, State: state,
				Log: &logPosition{MemberID: m.ID, Index: uint64(index)},
			})
		}
		var expectedSilent, starters []string
		for index, m := range state.Configuration.Members {
			if !slices.Contains(reachedIndexes, index) {
				expectedSilent = append(expectedSilent, m.getLabel())
			}
		}
		result := buildSurvey(reports, true)
		plan := result.planColdStart(nil)
		for _, endpoint := range plan.starters {
			starters = append(starters, string(result.reports[endpoint].Process.Node))
		}
		require.Equal(t, expectedSilent, plan.waitingFor)
		if len(expectedSilent) == 0 {
			require.Equal(t, []string{"n-4", "n-3", "n-2"}, starters)
		} else {
			require.Empty(t, starters)
		}
	})
}

func TestNodesAtNewAddressesAnswerWhileTheCatalogWaits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 4, time.Hour)
	c.terminateNodes(c.listIndexes()...) // A graceful stop saves the membership cache.
	addresses := testenv.AllocateAddresses(t, 2)
	c.settings[0].Address, c.settings[3].Address = addresses[0], addresses[1]
	c.startNodes(0, 1, 3)
	c.waitUntil("the status names the running nodes", func() bool {
		answering := c.service.GetStatus(c.ctx).Answering
		return slices.Contains(answering, c.settings[0].Name) && slices.Contains(answering, c.settings[3].Name)
	})
	require.ErrorIs(t, c.service.DeclareDestroyed(c.ctx, c.settings[3].Name, c.agent.GetSnapshot()), ErrRunning)
}

func TestVoterThatMissesAPollIsNotDeclaredDestroyed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.signalNodes(syscall.SIGSTOP, 0)
	paused := c.processes[0].Process
	// The process can answer a poll until the signal has stopped all its threads.
	require.NoError(t, unix.Waitid(unix.P_PID, paused.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
	defer time.AfterFunc(pollTimeout*3/2, func() { _ = paused.Signal(syscall.SIGCONT) }).Stop()
	require.ErrorIs(t, c.service.DeclareDestroyed(c.ctx, c.settings[0].Name, c.agent.GetSnapshot()), ErrRunning)
}

func TestColdStartUsesTheLogOfAMovedVoterThatAloneHasACommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.killNodes(3, 4)
	c.createVolume("committed")
	c.killNodes(0, 1, 2)
	c.clearDisks(1, 2)
	c.changeAddresses(newAddress)
	c.startNodes(c.listIndexes()...)
	c.requireVolumes("committed")
	c.waitForVoters(c.listIndexes()...)
	c.waitUntilRedundant()
}
