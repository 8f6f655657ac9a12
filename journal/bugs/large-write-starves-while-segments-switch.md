# A large write starved while segments kept switching

Found by a model reading the suspected bugs, after one earlier sighting.

## Symptom

In a test with a round trip of 100 ms, in which a member of each new segment was drained at once, a request of 32 MiB was not durable after 10 s.

## Cause

A switch sends an incomplete request again from its start, and nothing bounded the rate of switches by the length of that request.

## Fix

A switch waits while the segment's first request has several batches and keeps advancing, so each segment completes at least one request. It does not wait for a sealed segment.

## Cost

If such a request stops advancing, its segment is replaced up to one member timeout later, normally 1 s.

## Test

`TestLargeRequestCompletesWhileSegmentsKeepSwitching` in `internal/data/writelog`.
