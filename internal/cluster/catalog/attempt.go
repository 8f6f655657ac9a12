package catalog

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/clock"
)

// ErrSuperseded reports a transaction of a request that its client has since repeated.
var ErrSuperseded = errors.New("a later attempt has superseded this request")

// Attempt is one execution of a client's request. The first has Number 0.
type Attempt struct {
	Request string
	Number  uint64
}

type (
	attemptKey      struct{}
	attemptCheckKey struct{}
)

// GetAttempt returns the attempt that ctx belongs to, or the zero value.
func GetAttempt(ctx context.Context) Attempt {
	attempt, _ := ctx.Value(attemptKey{}).(Attempt)
	return attempt
}

// HashRequest returns the value that identifies the request in the records that it creates. It is 0 for the zero Attempt.
func (a Attempt) HashRequest() uint64 {
	if a.Request == "" {
		return 0
	}
	return xxhash.Sum64String(a.Request)
}

// HasCreated reports whether the request of a has created the record with requestHash and createdAt. A node of an earlier
// release stores no hash, so a repeated attempt accepts such a record unless it is older than the timestamp of the request.
func (a Attempt) HasCreated(requestHash uint64, createdAt clock.Timestamp) bool {
	if requestHash != 0 {
		return requestHash == a.HashRequest()
	}
	timestamp, isTimestamped := parseRequestTimestamp(a.Request)
	return a.Number > 0 && isTimestamped && createdAt >= timestamp
}

// RepeatsRequestBefore reports whether a is a repeated attempt of a request that is timestamped with an earlier second than instant.
func (a Attempt) RepeatsRequestBefore(instant clock.Timestamp) bool {
	timestamp, isTimestamped := parseRequestTimestamp(a.Request)
	return a.Number > 0 && isTimestamped && timestamp.Add(time.Second) <= instant
}

const (
	attemptHorizonKey = "current"
	// The record of a timestamped request is kept while it is among the newest minAttemptRecordCount, or younger than minAttemptRecordAge.
	minAttemptRecordCount = 1000
	minAttemptRecordAge   = 7 * 24 * time.Hour
)

// StartAttempt ends all earlier attempts of a request. Every transaction under the
// returned context fails with ErrSuperseded once a later attempt has started, so a
// node that was paused cannot apply a request after its client has finished it elsewhere.
//
// Only a repeated request leaves a record. A pause has no bound, so the transaction that deletes
// a record also raises a horizon, which refuses every request with the same or an earlier timestamp.
func (c *Catalog) StartAttempt(ctx context.Context, attempt Attempt) (context.Context, error) {
	ctx = context.WithValue(context.WithValue(ctx, attemptKey{}, attempt), attemptCheckKey{}, c.RequireLatestAttempt(attempt))
	if attempt.Number == 0 {
		return ctx, nil
	}
	_, err := c.Transact(ctx, c.getLatestAttempts().PutRecord(attempt.Request, attempt.Number))
	return ctx, err
}

// RequireLatestAttempt is the check of StartAttempt, for a transaction under another context or on another node.
// It accepts the zero Attempt.
func (c *Catalog) RequireLatestAttempt(attempt Attempt) Option {
	return func(tx *Transaction) error {
		if attempt.Request == "" {
			return nil
		}
		latest, _, latestErr := c.getLatestAttempts().Read(tx, attempt.Request)
		horizon, _, horizonErr := c.getAttemptHorizon().Read(tx, attemptHorizonKey)
		if latest.Value > attempt.Number {
			return fmt.Errorf("%w: attempt %d, latest %d", ErrSuperseded, attempt.Number, latest.Value)
		}
		if timestamp, isTimestamped := parseRequestTimestamp(attempt.Request); isTimestamped && timestamp <= horizon.Value {
			return fmt.Errorf("%w, or the client's clock is wrong: the request is stamped %s, expected a time after %s", ErrSuperseded, timestamp, horizon.Value)
		}
		return errors.Join(latestErr, horizonErr)
	}
}

// ExpireAttempts deletes the records of old timestamped requests.
func (c *Catalog) ExpireAttempts(ctx context.Context, now clock.Timestamp) error {
	records, err := c.getLatestAttempts().List(ctx, "")
	records = slices.DeleteFunc(records, func(record Record[uint64]) bool { return !timestampedRequestPattern.MatchString(record.Key) })
	expiredCount, horizon := 0, clock.Timestamp(0)
	for _, record := range records[:max(0, len(records)-minAttemptRecordCount)] {
		if timestamp, _ := parseRequestTimestamp(record.Key); now.Sub(timestamp) > minAttemptRecordAge {
			expiredCount, horizon = expiredCount+1, timestamp
		}
	}
	return errors.Join(err, c.getLatestAttempts().DeleteListed(ctx, records[:expiredCount], func(tx *Transaction) error {
		current, _, err := c.getAttemptHorizon().Read(tx, attemptHorizonKey)
		return errors.Join(err, c.getAttemptHorizon().Write(tx, attemptHorizonKey, max(current.Value, horizon)))
	}))
}

func (c *Catalog) getLatestAttempts() *Collection[uint64] { return NewCollection[uint64](c, "attempt") }

func (c *Catalog) getAttemptHorizon() *Collection[clock.Timestamp] {
	return NewCollection[clock.Timestamp](c, "attempt-horizon")
}

// timestampedRequestPattern matches the request IDs that start with a Unix time in seconds. Their key order is that of the times.
var timestampedRequestPattern = regexp.MustCompile(`^time([1-8]\d{9})`)

func parseRequestTimestamp(request string) (timestamp clock.Timestamp, isTimestamped bool) {
	fields := timestampedRequestPattern.FindStringSubmatch(request)
	if fields == nil {
		return 0, false
	}
	seconds, _ := strconv.ParseInt(fields[1], 10, 64) // Any 10 digits fit.
	return clock.FromTime(time.Unix(seconds, 0)), true
}

// prependAttemptCheck adds the check of the attempt that ctx belongs to, if any.
func prependAttemptCheck(ctx context.Context, steps []Option) []Option {
	if requireLatest, ok := ctx.Value(attemptCheckKey{}).(Option); ok {
		return append([]Option{requireLatest}, steps...)
	}
	return steps
}
