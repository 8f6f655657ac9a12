// Package clock provides the local clocks and cluster time.
//
// Cluster time is the median of the voters' wall clocks. A node tracks it as an
// offset to its own monotonic clock, with a measured error bound.
//
// Invariants:
//   - Monotonic time never decreases, and it advances while the machine is suspended.
//   - A minority of wrong or stepped wall clocks does not move cluster time
//     outside the range of the correct ones.
package clock

import "time"

// Timestamp is an instant in nanoseconds since the Unix epoch.
type Timestamp int64

// Monotonic is a reading of one machine's monotonic clock, in nanoseconds.
type Monotonic int64

// Local is one machine's clocks.
type Local interface {
	Sleeper
	ReadMonotonic() Monotonic
	ReadWall() Timestamp
}

// Sleeper waits for less than the resolution of Go's timers, which is 1 ms.
type Sleeper interface {
	// SleepBriefly may block its thread, and may return early.
	SleepBriefly(duration time.Duration)
}

// Cluster is a node's estimate of cluster time.
type Cluster interface {
	// ReadInterval returns bounds on the present cluster time. It does not block.
	ReadInterval() Interval
}

// Interval bounds an instant of cluster time, inclusively.
type Interval struct {
	Earliest, Latest Timestamp
}

// Midpoint returns the best single estimate of the instant.
func (i Interval) Midpoint() Timestamp { return i.Earliest.Add(i.ErrorBound()) }

// ErrorBound returns half the width of the interval.
func (i Interval) ErrorBound() time.Duration { return i.Latest.Sub(i.Earliest) / 2 }

// Contains reports whether instant is in i.
func (i Interval) Contains(instant Timestamp) bool {
	return i.Earliest <= instant && instant <= i.Latest
}

// Overlaps reports whether i and other have an instant in common.
func (i Interval) Overlaps(other Interval) bool {
	return i.Earliest <= other.Latest && other.Earliest <= i.Latest
}

// OpenInterval is the instants strictly between From and To. The zero value is empty.
type OpenInterval struct{ From, To Timestamp }

// Contains reports whether instant is after From and before To.
func (i OpenInterval) Contains(instant Timestamp) bool { return i.From < instant && instant < i.To }

// IsZero reports whether i is the zero value.
func (i OpenInterval) IsZero() bool { return i == OpenInterval{} }

// FromTime converts a time.Time between the years 1678 and 2262.
func FromTime(instant time.Time) Timestamp { return Timestamp(instant.UnixNano()) }

// Time converts t to a time.Time in UTC.
func (t Timestamp) Time() time.Time { return time.Unix(0, int64(t)).UTC() }

// Add returns t plus duration.
func (t Timestamp) Add(duration time.Duration) Timestamp { return t + Timestamp(duration) }

// Sub returns t minus other.
func (t Timestamp) Sub(other Timestamp) time.Duration { return time.Duration(t - other) }

// String formats t as RFC 3339 in UTC, with nine fractional digits.
func (t Timestamp) String() string { return t.Time().Format("2006-01-02T15:04:05.000000000Z") }

// Add returns m plus duration.
func (m Monotonic) Add(duration time.Duration) Monotonic { return m + Monotonic(duration) }

// Sub returns m minus other.
func (m Monotonic) Sub(other Monotonic) time.Duration { return time.Duration(m - other) }
