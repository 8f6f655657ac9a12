package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	claimInterval = 250 * time.Millisecond
	// claimTimeout is the time in which a running process rejects a claim to its name.
	claimTimeout = lateThreshold
	// nameConflictTimeout is how long a new process tries to replace one that is up.
	nameConflictTimeout = 3 * livenessTimeout
)

// LockID identifies a resource of one running kernel that only one process can hold, such as a listening port.
type LockID uint64

// claimOutcome is the result of one attempt to register.
type claimOutcome uint8

const (
	// claimAccepted means that this process is registered.
	claimAccepted claimOutcome = iota
	// claimWritten means that the predecessor is up, and has rejected any earlier claim of this process.
	claimWritten
	// claimUnsupported means that the predecessor is up and does not react to claims.
	claimUnsupported
	// claimPending means that the predecessor has not reacted to the claim yet.
	claimPending
	// claimUnlisted means that the cached view lists this node, but the catalog does not.
	claimUnlisted
	// claimPostponed means that the cluster version is too low for this client-only node.
	claimPostponed
)

// registerNode makes this process the owner of the node's name, unless its predecessor still runs.
// The predecessor's silence is measured in attempts, so that a catalog outage does not count. Its
// rejection of a claim that was written after nameConflictTimeout proves that it ran for that long.
func (a *Agent) registerNode(ctx context.Context) error {
	startTime, isFinalClaim := time.Now(), false
	for waited, pendingFor := time.Duration(0), time.Duration(0); ; waited += claimInterval {
		hasTimedOut := time.Since(startTime) >= nameConflictTimeout
		var outcome claimOutcome
		var predecessor nodeRecord
		_, err := a.catalog.Transact(ctx, func(tx *catalog.Transaction) (err error) {
			outcome, predecessor, err = a.claimName(tx, pendingFor >= claimTimeout)
			return err
		})
		switch {
		case err != nil || outcome == claimAccepted:
			return err
		case outcome == claimUnlisted:
			if err := a.checkNotRemoved(ctx); err != nil {
				return err
			}
		case outcome == claimPostponed:
			a.claimLog.Do(func() {
				a.config.Logger.Warn("a client-only node waits until all storage nodes run release 0.3.0 or later")
			})
			startTime, waited = time.Now(), 0
		case outcome == claimPending:
			pendingFor += claimInterval
		case isFinalClaim || outcome == claimUnsupported && waited >= nameConflictTimeout:
			return a.newNameInUseError(predecessor.Address)
		default:
			pendingFor, isFinalClaim = claimInterval, outcome == claimWritten && hasTimedOut
		}
		if err := retry.Sleep(ctx, claimInterval); err != nil {
			return err
		}
	}
}

// claimName registers this process if its predecessor is down, has provably exited, or has left a
// claim pending that hasClaimExpired. An equal address proves nothing, because a clone has it too.
func (a *Agent) claimName(tx *catalog.Transaction, hasClaimExpired bool) (claimOutcome, nodeRecord, error) {
	self := a.config.Self
	node, isListed, nodeErr := a.records.Read(tx, nodeKeyPrefix+string(self.Name))
	liveness, isUp, livenessErr := a.records.Read(tx, livenessKeyPrefix+string(self.Name))
	clusterVersion, versionErr := tx.ReadClusterVersion()
	if err := errors.Join(nodeErr, livenessErr, versionErr); err != nil {
		return claimPending, node.Value, err
	}
	isClaimPending := liveness.Value.Claimant == self.Boot
	hasExited := node.Value.Address == self.Address &&
		slices.ContainsFunc(liveness.Value.Locks, func(lock LockID) bool { return slices.Contains(a.config.Locks, lock) })
	cached, isCached := a.GetSnapshot().GetNode(self.Name)
	switch {
	case self.IsClientOnly && isListed && !node.Value.IsClientOnly:
		return claimPending, node.Value, fmt.Errorf("%s: %w: a storage node has it; choose another name, or drain that node with `varve node remove`", self.Name, ErrNameInUse)
	case self.IsClientOnly && clusterVersion < version.Cluster3:
		return claimPostponed, node.Value, nil
	case !self.IsClientOnly && !isListed && isCached && cached.Directory == self.Directory && cached.State != Destroyed:
		return claimUnlisted, node.Value, nil
	case !isUp || hasExited || isClaimPending && hasClaimExpired:
		return claimAccepted, node.Value, a.writeRegistration(tx, node.Value)
	case isClaimPending:
		return claimPending, node.Value, nil
	case !liveness.Value.RejectsClaims: // Only the expiry of its record shows that a process of release 0.1.0 has exited.
		return claimUnsupported, node.Value, nil
	default:
		liveness.Value.Claimant = self.Boot
		return claimWritten, node.Value, a.records.Write(tx, livenessKeyPrefix+string(self.Name), liveness.Value)
	}
}

// checkNotRemoved returns ErrRemoved if the node was removed after its last process had stopped.
// It then drops the node from the cached view, as a removal of a running node does, so that the next process joins again.
func (a *Agent) checkNotRemoved(ctx context.Context) error {
	self, _ := a.GetSnapshot().GetNode(a.config.Self.Name)
	if isRestored, err := a.recoverDroppedNodes(ctx, NewSnapshot([]Node{self}), nil); err != nil || isRestored {
		return err
	}
	cached := a.GetSnapshot()
	others := slices.DeleteFunc(slices.Clone(cached.nodes), func(node Node) bool { return node.Name == self.Name })
	a.publisher.PublishSnapshot(NewSnapshot(others).WithClusterVersion(cached.clusterVersion))
	if err := a.saveCache(); err != nil {
		a.config.Logger.Warn("cannot save the membership cache", "error", err)
	}
	return a.checkOwnRecord(nil, false)
}

func (a *Agent) writeRegistration(tx *catalog.Transaction, record nodeRecord) error {
	self := a.config.Self
	wasRemoved := !self.IsClientOnly && (record.State == Destroyed || record.Boot == 0 && a.hasJoinedBefore) // A drain deletes the record.
	record.Boot, record.Directory, record.Address = self.Boot, self.Directory, self.Address
	record.Zone, record.CapacityBytes, record.StoreFailed = self.Zone, cmp.Or(a.changedCapacityBytes.Load(), self.CapacityBytes), false
	if record.State == Destroyed || record.IsClientOnly {
		record.State = Active
	}
	record.IsClientOnly = self.IsClientOnly
	if wasRemoved {
		if err := catalog.RequestErasure(0)(tx); err != nil { // Erasures have completed without this node.
			return err
		}
	}
	return errors.Join(a.records.Write(tx, nodeKeyPrefix+string(self.Name), record), a.writeLivenessRecord(tx), a.recordVersionSupport(tx))
}
