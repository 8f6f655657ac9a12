package verify

import (
	"cmp"
	"fmt"
	"slices"
)

func (r Request) dropsInstant(instant Time) bool { return r.From < instant && instant < r.To }

// mayBeExpired reports whether an attempt to drop the instant of call, successful or not, may have preceded its response.
func (c *checker) mayBeExpired(volume *volumeHistory, call *Operation) bool {
	return slices.ContainsFunc(volume.expiries, func(expiry *Operation) bool {
		return expiry.dropsInstant(call.Instant) && expiry.SentAt <= call.ReceivedAt.add(2*c.clockUncertainty)
	})
}

// checkExpiredInstants requires that every request for an instant fails after an acknowledged expire has dropped it.
func (c *checker) checkExpiredInstants(volume *volumeHistory) {
	for _, call := range volume.calls {
		expiries := cmp.Or(c.volumes[call.Source], volume).expiries
		index := slices.IndexFunc(expiries, func(expiry *Operation) bool {
			return expiry.dropsInstant(call.Instant) && expiry.isSuccessful() && expiry.ReceivedAt <= call.SentAt && expiry.SentAt < call.ReceivedAt
		})
		if index < 0 || call.RecoveryTime != 0 { // A standby keeps what it has received.
			continue
		}
		c.report.countCheck(PromiseRetention)
		if call.isSuccessful() {
			c.report.addViolation(PromiseRetention, call, fmt.Sprintf("accepted an instant that %s had dropped", expiries[index]))
		}
	}
}
