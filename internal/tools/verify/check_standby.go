package verify

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
)

// maxCatchUpTime is how long a promotion waits for the last writes of a fenced source.
const maxCatchUpTime = time.Minute

// checkStandbyCalls requires that a standby has every retained instant through a recovery time that it has reported.
func (c *checker) checkStandbyCalls(volume *volumeHistory) {
	for _, call := range volume.creation {
		source := c.volumes[call.Source]
		if call.RecoveryTime == 0 || source == nil {
			continue
		}
		if call.Instant != 0 && c.isRetained(source, call, call.RecoveryTime) {
			c.report.countCheck(PromiseRetention)
			if call.Code == codes.OutOfRange.String() {
				c.report.addViolation(PromiseRetention, call, fmt.Sprintf("refused the instant %s, although the standby had reached %s", call.Instant, call.RecoveryTime))
			}
		}
		if call.Kind != KindPromote || !call.isSuccessful() {
			continue
		}
		c.report.countCheck(PromiseDurability)
		if call.Instant != 0 && call.PromotedTo != call.Instant || call.Instant == 0 && call.PromotedTo < call.RecoveryTime {
			c.report.addViolation(PromiseDurability, call, fmt.Sprintf("promoted to %s, although the standby had reached %s and the request was for %s",
				call.PromotedTo, call.RecoveryTime, call.Instant))
		}
		if isPrompt := call.ReceivedAt < volume.creation[0].SentAt.add(maxCatchUpTime); isPrompt && call.Instant == 0 && !call.Force && len(volume.sessions) > 0 {
			c.checkLosslessPromotion(source, call, volume.sessions[0].scan)
		}
	}
}

// checkLosslessPromotion requires that scan has every write that a running source has acknowledged.
func (c *checker) checkLosslessPromotion(source *volumeHistory, promotion, scan *Operation) {
	for _, session := range slices.Backward(source.sessions) {
		if session.scan.SentAt >= promotion.SentAt {
			continue
		}
		if _, problem := c.matchFinalState(session, newImage(scan)); problem != "" {
			c.report.addViolation(PromiseDurability, scan, fmt.Sprintf("after %s %s", promotion, problem))
		}
		return
	}
}
