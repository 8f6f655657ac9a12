# A scrub ignored I/O errors in log files

Found by a model testing disk faults.

## Symptom

A flushed write was unreadable on all holders but two. The scrub passed and the status was healthy, and after the loss of those two its read waited without limit.

## Cause

Scrubs and reads counted only a checksum mismatch as a lost copy.

## Fix

An I/O error marks the file as lost: its batches are no copies, and the status is unhealthy, until they are copied or published.
The store keeps their locations, because treating the error as corruption would let one outage of shared storage destroy every copy. It copies them to a new file
once they are readable, and then deletes the old one.

## Cost

A single passing read error replaces one file of up to 8 MiB.

## Test

`TestUnreadableBatchIsNoCopyButOutlastsTheError` in `internal/store/logstore`.
