package migration

import (
	"fmt"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/migration/hydration"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// stepProgress is the state of one call of repeatStep.
type stepProgress struct {
	move       registry.Move
	advancedAt time.Time
	// lastErr is that of the last attempt since advancedAt.
	lastErr error
}

// isBlocked excludes a warm-up, which ends by itself, and a source that only waits for its destination.
func (p stepProgress) isBlocked() bool {
	isWaiting := p.move.Direction == registry.Outgoing && p.move.State == registry.Hydrating && p.lastErr == nil
	return p.move.State != registry.Warming && !isWaiting && time.Since(p.advancedAt) >= hydration.StallTimeout
}

// stepTracker holds the progress of the steps that this node runs.
type stepTracker struct {
	mutex sync.Mutex
	steps map[stepKey]stepProgress
}

func (t *stepTracker) addStep(key stepKey, move registry.Move) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.steps[key] = stepProgress{move: move, advancedAt: time.Now()}
}

func (t *stepTracker) removeStep(key stepKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.steps, key)
}

// recordResult takes a nil err for progress.
func (t *stepTracker) recordResult(key stepKey, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if progress, isRunning := t.steps[key]; isRunning {
		if progress.lastErr = err; err == nil {
			progress.advancedAt = time.Now()
		}
		t.steps[key] = progress
	}
}

func (t *stepTracker) recordStoredBatch(moveID id.Move) {
	t.recordResult(stepKey{move: moveID, state: registry.Hydrating}, nil)
}

// findBlockedSteps returns the number of blocked steps, and the one that has waited longest.
func (t *stepTracker) findBlockedSteps() (blockedCount int, oldest stepProgress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, progress := range t.steps {
		if !progress.isBlocked() {
			continue
		}
		if blockedCount++; blockedCount == 1 || progress.advancedAt.Before(oldest.advancedAt) {
			oldest = progress
		}
	}
	return blockedCount, oldest
}

func (s *driver) listWarnings() []string {
	warnings := s.Link.ListRelayWarnings()
	blockedCount, oldest := s.steps.findBlockedSteps()
	if blockedCount == 0 {
		return warnings
	}
	warning := fmt.Sprintf("the %s move of volume %q with cluster %q is %s, and has not advanced for %s",
		oldest.move.Direction, oldest.move.Name, oldest.move.Peer, oldest.move.State, time.Since(oldest.advancedAt).Round(time.Second))
	if oldest.lastErr != nil {
		warning += fmt.Sprintf(" (%.300s)", oldest.lastErr.Error())
	}
	if blockedCount > 1 {
		warning += fmt.Sprintf("; %d moves of this node are blocked", blockedCount)
	}
	return append(warnings, warning+"; see `varve volume moves`")
}
