package anomaly

import (
	"slices"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

// expiry removed, at time, the instants and the writes within times. The state at times.To still has the effect of those writes.
type expiry struct {
	time  clock.Timestamp
	times clock.OpenInterval
}

func parseExpiries(events []timeindex.Event) (expiries []expiry) {
	for _, event := range events {
		if event.Kind != timeindex.EventExpire {
			continue
		}
		// The detail is "after TIME and before TIME".
		fromText, toText, _ := strings.Cut(strings.TrimPrefix(event.Detail, "after "), " and before ")
		from, fromErr := time.Parse(time.RFC3339Nano, fromText)
		to, toErr := time.Parse(time.RFC3339Nano, toText)
		if fromErr == nil && toErr == nil {
			expiries = append(expiries, expiry{event.Time, clock.OpenInterval{From: clock.FromTime(from), To: clock.FromTime(to)}})
		}
	}
	return expiries
}

func (reader seriesReader) getLastExpiryTime() clock.Timestamp {
	if len(reader.expiries) == 0 {
		return 0
	}
	return reader.expiries[len(reader.expiries)-1].time
}

// findInstantBeforeExpiries returns instant, unless an expired range contains it or ends less than margin before it. The result is then
// an ancestor of its state that precedes the range: the start of the range, or the target of a restore within it.
func (reader seriesReader) findInstantBeforeExpiries(instant clock.Timestamp, margin time.Duration) clock.Timestamp {
	for {
		var lastRestore restore
		if count := reader.countRestoresThrough(instant); count > 0 {
			lastRestore = reader.restores[count-1]
		}
		index := slices.IndexFunc(reader.expiries, func(e expiry) bool {
			return e.times.From < instant && instant < e.times.To.Add(margin) && lastRestore.time < e.times.To
		})
		if index < 0 {
			return instant
		}
		if instant = reader.expiries[index].times.From; instant < lastRestore.time {
			instant = min(lastRestore.target, lastRestore.time-1)
		}
	}
}

// findInstantAfterExpiries returns the first instant from instant on that no expired range contains.
func (reader seriesReader) findInstantAfterExpiries(instant clock.Timestamp) clock.Timestamp {
	for _, e := range reader.expiries {
		if e.times.From < instant && instant < e.times.To {
			return reader.findInstantAfterExpiries(e.times.To)
		}
	}
	return instant
}
