package verify

import (
	"cmp"
	"fmt"
	"slices"
)

// listContentChanges returns the attempts to clone or restore that precede the scan.
func (s *sessionHistory) listContentChanges() []*Operation {
	copies := slices.DeleteFunc(slices.Clone(s.transition), func(operation *Operation) bool { return !operation.Kind.isCopying() })
	return append(copies, selectOperations(s.transition, KindRestore)...)
}

// checkPastStates checks everything that was read from a restore, clone, view or lookup.
func (c *checker) checkPastStates(volume *volumeHistory) error {
	for index, session := range volume.sessions {
		if attempts := session.listContentChanges(); len(attempts) > 0 {
			if err := c.checkPastState(volume, session.scan, attempts, volume.sessions[:index]); err != nil {
				return err
			}
		}
	}
	for _, call := range volume.calls {
		if (call.Kind == KindView || call.Kind == KindLookup) && call.isSuccessful() {
			if err := c.checkPastState(volume, call, []*Operation{call}, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkPastState checks that read returned the state that attempts selected, which followed the sessions in earlier.
func (c *checker) checkPastState(volume *volumeHistory, read *Operation, attempts []*Operation, earlier []*sessionHistory) error {
	if !c.checkIntegrity(read) {
		return nil
	}
	content, request := newImage(read), attempts[len(attempts)-1]
	if len(earlier) > 0 && !slices.ContainsFunc(attempts, (*Operation).isSuccessful) {
		if _, problem := c.matchFinalState(earlier[len(earlier)-1], content); problem == "" {
			c.report.countCheck(PromiseDurability) // The restore failed and had no effect.
			return nil
		}
	}
	if request.Kind.isCopying() {
		if volume = c.volumes[request.Source]; volume == nil {
			return fmt.Errorf("%s: no record creates volume %s; give all records of the run", request.Location, request.Source)
		}
	}
	window, err := c.resolveWindow(volume, attempts)
	if err != nil {
		return err
	}
	c.report.countCheck(PromiseExactRestore)
	var problem string
	if request.Undo && len(earlier) >= 2 {
		_, problem = c.matchFinalState(earlier[len(earlier)-2], content)
	} else {
		problem = c.matchInstant(volume, content, window)
	}
	if problem != "" {
		if request != read {
			problem = fmt.Sprintf("after %s %s", request, problem)
		}
		c.report.addViolation(PromiseExactRestore, read, problem)
	}
	return nil
}

// resolveWindow returns the interval of recorded time that contains the instant which attempts select.
func (c *checker) resolveWindow(volume *volumeHistory, attempts []*Operation) (interval, error) {
	if request := attempts[0]; request.Snapshot != "" {
		if attempts = volume.snapshots[request.Snapshot]; attempts == nil {
			return interval{}, fmt.Errorf("%s: no record creates snapshot %s; give all records of the run", request.Location, request.Snapshot)
		}
	}
	window := interval{attempts[0].SentAt, attempts[len(attempts)-1].ReceivedAt}
	if instant := cmp.Or(attempts[len(attempts)-1].PromotedTo, attempts[0].Instant); instant != 0 {
		window = interval{instant, instant}
	}
	return window.addMargin(c.clockUncertainty), nil
}

// matchInstant returns a problem unless one instant in window explains all regions of content.
func (c *checker) matchInstant(volume *volumeHistory, content image, window interval) (problem string) {
	common := []interval{window}
	for _, part := range content.splitByRegion() {
		instants, difference := volume.findInstants(part, window)
		if len(instants) == 0 && difference != nil {
			return fmt.Sprintf("did not return the state at %s: %s", window, c.describeMismatch(difference))
		}
		if common = intersectIntervals(common, instants); len(common) == 0 {
			return fmt.Sprintf("did not return the state at %s: the data before and after offset %d belongs to different instants",
				window, part.firstSector*sectorSize)
		}
	}
	return ""
}

// findInstants returns the instants in window at which a region may have had the content part,
// and the least mismatch of the sessions that have no such instant.
func (v *volumeHistory) findInstants(part image, window interval) (instants []interval, closest *mismatch) {
	for _, session := range v.sessions {
		overlap := window.intersect(session.validity)
		if overlap.isEmpty() {
			continue
		}
		region := session.getRegion(part.firstSector)
		prefixLengths, difference := region.matchStates(part, region.getRestorableRange(overlap))
		for _, length := range prefixLengths {
			instants = append(instants, overlap.intersect(region.getValidity(length)))
		}
		if difference != nil && (closest == nil || difference.sectorCount < closest.sectorCount) {
			closest = difference
		}
	}
	return instants, closest
}
