package voter

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// replicaFaultTimeout is the time for which a cold start waits for a replica that the other voters can do without.
	replicaFaultTimeout = 10 * time.Second
	// faultyReplicaDirectoryName keeps the last replica that was given up. Its bad sectors thus stay allocated.
	faultyReplicaDirectoryName = "replica.faulty"
)

// replicaFault describes a replica that gives media errors, or whose content etcd cannot load.
type replicaFault struct {
	// startTime is zero without a fault.
	startTime     time.Time
	isLoadFailure bool
	// logEnd is nil while the end of the log is unknown.
	logEnd *logPosition
	// isGivenUp means that the node reports no log.
	isGivenUp bool
}

func (f *replicaFault) recordOccurrence() {
	if f.startTime.IsZero() {
		f.startTime = time.Now()
	}
}

func (f *replicaFault) recordInspection(err error) {
	if f.isGivenUp = false; fileio.IsMediaError(err) {
		f.recordOccurrence()
	} else if !f.isLoadFailure {
		*f = replicaFault{}
	}
}

func readAllFiles(directory string) error {
	return visitFiles(directory, os.O_RDONLY, func(file *os.File) error {
		_, err := io.Copy(io.Discard, file)
		return err
	})
}

// updateFaultyReplica counts this node's replica as lost while its fault has timed out, the intact replicas of other nodes are a
// quorum, and one of them is at least as complete. Two may be older disks, so only an administrator can waive the last condition.
// It reports whether it has changed the phase.
func (s *supervisor) updateFaultyReplica(result *survey) (hasChangedPhase bool) {
	// Unless the fault was reported before the survey, two voters could each count the other as intact.
	wasReported := s.isReplicaFaulty.Swap(!s.fault.startTime.IsZero())
	var intact []report
	voters := result.newest.listVoters()
	for _, voter := range voters {
		if r, _ := result.findReport(voter); r.Process != s.getProcess() && !r.IsReplicaFaulty && (r.hasStarted(voter) || result.findVoterForReplica(r) == voter.ID) {
			intact = append(intact, r)
		}
	}
	isDispensable := wasReported && !s.fault.startTime.IsZero() && time.Since(s.fault.startTime) >= replicaFaultTimeout && len(intact) >= computeQuorum(len(voters))
	if isDispensable && s.fault.logEnd == nil {
		s.fault.logEnd = s.findOwnLogEnd()
	}
	isGivenUp := isDispensable && (s.isReplicaReleased.Load() || s.fault.logEnd != nil && isLogCovered(s.fault.logEnd, result.listLogs(intact)))
	s.awaitsRelease.Store(isDispensable && !isGivenUp)
	if isGivenUp == s.fault.isGivenUp {
		return false
	}
	if s.fault.isGivenUp = isGivenUp; isGivenUp {
		s.config.Logger.Warn("the catalog starts without this node's faulty replica", "error", s.buildReport().StartFailure)
		s.setWaiting(replicaSummary{isReleased: true})
	} else {
		s.setPhase(PhaseStarting, 0)
	}
	return true
}

// keepFaultyReplica links the files of a replica that was given up, before a copy replaces it.
func (s *supervisor) keepFaultyReplica() {
	if !s.fault.startTime.IsZero() {
		path := s.getPath(faultyReplicaDirectoryName)
		removalErr := os.RemoveAll(path)
		if _, err := vfs.Clone(vfs.Default, vfs.Default, s.getPath(replicaDirectoryName), path, vfs.CloneTryLink); err != nil {
			s.config.Logger.Warn("cannot keep the faulty catalog replica", "error", errors.Join(removalErr, err))
		}
	}
	s.clearFault()
}

func (s *supervisor) clearFault() {
	s.fault = replicaFault{}
	s.isReplicaFaulty.Store(false)
	s.awaitsRelease.Store(false)
	s.isReplicaReleased.Store(false)
}

func (s *supervisor) findOwnLogEnd() *logPosition {
	directory := s.getPath(replicaDirectoryName)
	if position, _, err := readLog(directory, 0); err == nil {
		return position
	}
	return findLogEnd(directory)
}
