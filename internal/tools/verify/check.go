package verify

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
)

// Promise names a guarantee of docs/guarantees.md.
type Promise string

// The promises that CheckRecords checks.
const (
	PromiseDurability   Promise = "durability"
	PromiseSingleWriter Promise = "single-writer"
	PromiseFreshReads   Promise = "fresh-reads"
	PromiseExactRestore Promise = "exact-restore"
	PromiseIntegrity    Promise = "integrity"
	PromiseRetention    Promise = "retention"
	PromiseNoIOErrors   Promise = "no-io-errors"
)

var allPromises = []Promise{
	PromiseDurability, PromiseSingleWriter, PromiseFreshReads, PromiseExactRestore, PromiseIntegrity, PromiseRetention, PromiseNoIOErrors,
}

type checker struct {
	clockUncertainty time.Duration
	volumes          map[string]*volumeHistory
	// writesByToken has the write of each token that is not shared.
	writesByToken map[Token]*Operation
	// fencedTokens is true for those tokens that were sent to a fenced writer.
	fencedTokens map[Token]bool
	report       *Report
}

// CheckRecords merges records and checks them against each promise. clockUncertainty bounds the difference
// between the clock of any recording machine and cluster time. An error means that the records do not
// fit together; violations are in the report.
func CheckRecords(records []Record, clockUncertainty time.Duration) (*Report, error) {
	volumes, err := buildHistories(records, clockUncertainty)
	if err != nil {
		return nil, err
	}
	c := &checker{
		clockUncertainty: clockUncertainty, volumes: volumes, report: newReport(records, volumes, clockUncertainty),
		writesByToken: map[Token]*Operation{}, fencedTokens: map[Token]bool{},
	}
	names := slices.Sorted(maps.Keys(volumes))
	for _, name := range names {
		c.indexTokens(volumes[name])
	}
	// Reads and takeovers narrow the states that a past instant may have, so they are checked first.
	for _, name := range names {
		for index, session := range volumes[name].sessions {
			c.checkResponses(session)
			c.checkReads(session)
			c.checkSize(volumes[name], index)
			c.checkTakeover(volumes[name], index)
		}
	}
	for _, name := range names {
		if err := c.checkPastStates(volumes[name]); err != nil {
			return nil, err
		}
		c.checkCalls(volumes[name])
		c.checkExpiredInstants(volumes[name])
		c.checkStandbyCalls(volumes[name])
	}
	return c.report, nil
}

func (c *checker) indexTokens(volume *volumeHistory) {
	for _, session := range volume.sessions {
		for index, request := range slices.Concat(session.requests, session.fencedRequests) {
			if request.Token > MaxSharedContentCount {
				c.writesByToken[request.Token], c.fencedTokens[request.Token] = request, index >= len(session.requests)
			}
		}
	}
}

// checkResponses requires failure from a fenced writer, and no I/O error from any other.
func (c *checker) checkResponses(session *sessionHistory) {
	for _, request := range session.fencedRequests {
		c.report.countCheck(PromiseSingleWriter)
		if request.isSuccessful() {
			c.report.addViolation(PromiseSingleWriter, request, fmt.Sprintf("succeeded on a writer that was fenced by %s", session.fence))
		}
	}
	for _, request := range session.requests {
		if request.ReceivedAt < session.fenceSentAt {
			c.report.countCheck(PromiseNoIOErrors)
			if request.Code == CodeIOError {
				c.report.addViolation(PromiseNoIOErrors, request, "received an error from a writer that was not fenced")
			}
		}
	}
}

// checkReads requires linearizable reads. Assigning the oldest matching state to each read, in the
// order of completion, constrains later reads least, so it finds a linearization if one exists.
func (c *checker) checkReads(session *sessionHistory) {
	reads := selectOperations(session.requests, KindRead)
	slices.SortStableFunc(reads, func(a, b *Operation) int { return cmp.Compare(a.ReceivedAt, b.ReceivedAt) })
	for _, read := range reads {
		if !read.isSuccessful() || !c.checkIntegrity(read) {
			continue
		}
		c.report.countCheck(PromiseFreshReads)
		for _, part := range newImage(read).splitByRegion() {
			region := session.getRegion(part.firstSector)
			prefixLengths, difference := region.matchStates(part, region.getReadableRange(read))
			if difference != nil {
				c.report.addViolation(PromiseFreshReads, read, "returned no state that the volume had during the request: "+c.describeMismatch(difference))
				break
			}
			capTimes(region.visibleAt[:prefixLengths[0]], read.ReceivedAt)
		}
	}
}

// checkIntegrity reports whether all content of read is what some writer was entitled to store.
func (c *checker) checkIntegrity(read *Operation) bool {
	c.report.countCheck(PromiseIntegrity)
	sector := read.Sector
	for _, run := range read.Content {
		switch {
		case run.Token == corruptToken:
			c.report.addViolation(PromiseIntegrity, read, fmt.Sprintf("returned bytes at offset %d that no client wrote there", sector*sectorSize))
			return false
		case c.fencedTokens[run.Token]:
			c.report.addViolation(PromiseSingleWriter, read,
				fmt.Sprintf("returned at offset %d %s, which was sent to a fenced writer", sector*sectorSize, c.describeToken(run.Token)))
			return false
		}
		sector += run.SectorCount
	}
	return true
}

// checkSize requires that a volume is at least as large as at the previous scan and as each acknowledged size.
func (c *checker) checkSize(volume *volumeHistory, sessionIndex int) {
	session := volume.sessions[sessionIndex]
	earlier := slices.Concat(selectOperations(session.transition, KindCreate), selectOperations(session.transition, KindResize))
	if sessionIndex > 0 {
		earlier = append(earlier, volume.sessions[sessionIndex-1].scan)
	}
	for _, operation := range earlier {
		if operation.isSuccessful() && operation.SectorCount > session.scan.SectorCount {
			c.report.addViolation(PromiseDurability, session.scan, fmt.Sprintf("found a size of %d bytes, but it was %d at %s",
				session.scan.SectorCount*sectorSize, operation.SectorCount*sectorSize, operation))
		}
	}
}

// checkTakeover checks a scan that follows neither a clone nor a restore.
func (c *checker) checkTakeover(volume *volumeHistory, sessionIndex int) {
	session := volume.sessions[sessionIndex]
	if len(session.listContentChanges()) > 0 || !c.checkIntegrity(session.scan) {
		return
	}
	if sessionIndex == 0 {
		if slices.ContainsFunc(session.scan.Content, func(run Run) bool { return run.Token != zeroToken }) {
			c.report.addViolation(PromiseIntegrity, session.scan, "returned data from a new volume")
		}
		return
	}
	c.report.countCheck(PromiseDurability)
	previous := volume.sessions[sessionIndex-1]
	prefixLengths, problem := c.matchFinalState(previous, newImage(session.scan))
	if problem != "" {
		c.report.addViolation(PromiseDurability, session.scan, problem)
	}
	for index, length := range prefixLengths {
		previous.regions[index].retainedCount = length
	}
}

// matchFinalState returns the longest prefix of each region of session that explains content, or else a problem.
func (c *checker) matchFinalState(session *sessionHistory, content image) (prefixLengths []int, problem string) {
	for _, part := range content.splitByRegion() {
		region := session.getRegion(part.firstSector)
		matches, difference := region.matchStates(part, region.getFinalRange())
		if difference != nil {
			return nil, "returned no prefix of the earlier writer's requests that has all acknowledged writes: " + c.describeMismatch(difference)
		}
		prefixLengths = append(prefixLengths, slices.Max(matches))
	}
	return prefixLengths, ""
}

// checkCalls finds the failures of operator requests and scans that no tolerated fault explains.
func (c *checker) checkCalls(volume *volumeHistory) {
	for _, call := range volume.calls {
		isRetained := c.isRetained(volume, call, call.SentAt) || call.Instant == 0 && call.Snapshot != ""
		if isRetained {
			c.report.countCheck(PromiseRetention)
		}
		isLost := call.Code == codes.DataLoss.String()
		if call.Kind == KindLookup { // Nothing pins the block between the two calls of a lookup.
			isLost = isRetained && (isLost || call.Code == codes.NotFound.String())
		}
		switch {
		case isLost:
			c.report.addViolation(PromiseDurability, call, "did not find retained data")
		case call.Code == CodeIOError:
			c.report.addViolation(PromiseNoIOErrors, call, "received an error from an export that was not fenced")
		case call.Code == codes.OutOfRange.String() && isRetained:
			c.report.addViolation(PromiseRetention, call, fmt.Sprintf("refused an instant that a snapshot or the retention of %s keeps", volume.retention))
		}
	}
}

// isRetained reports whether volume must have the instant of call, if its history ends at end.
func (c *checker) isRetained(volume *volumeHistory, call *Operation, end Time) bool {
	createdAt := volume.creation[len(volume.creation)-1].ReceivedAt
	window := interval{max(createdAt, call.ReceivedAt.add(-volume.retention)), end}.addMargin(-c.clockUncertainty)
	return window.first <= call.Instant && call.Instant <= window.last && !c.mayBeExpired(volume, call)
}

func (c *checker) describeMismatch(difference *mismatch) string {
	expected := c.describeToken(difference.expected)
	if difference.expectedFrom != nil && difference.expected <= MaxSharedContentCount {
		expected += fmt.Sprintf(" from %s", difference.expectedFrom)
	}
	return fmt.Sprintf("%d sectors differ from the closest permitted state; offset %d has %s, expected %s",
		difference.sectorCount, difference.sector*sectorSize, c.describeToken(difference.actual), expected)
}

func (c *checker) describeToken(token Token) string {
	if write := c.writesByToken[token]; write != nil {
		return fmt.Sprintf("the data of %s", write)
	}
	if token == zeroToken {
		return "zeros"
	}
	return fmt.Sprintf("content %d", token)
}
