# A passing read error made an intact log count as lost

Reversed by [A log that proves its own end](../self-proving-log.md).

Found by a model testing the core.

## Symptom

After 3 s of read errors on three log members, every attach failed with `log records are lost` until the nodes were restarted. No byte was lost.

## Cause

The fix for unreadable log files marked their segments as damaged, which only a publish cleared. A seal then answered that the member had lost its storage,
and without a recovery nothing could be published.

## Fix

An unreadable or deleted file leaves its segments complete, since the store still knows all their batches. The file itself keeps the status unhealthy until they are copied or
published. Only corruption and truncation, which are final, discard a batch.

## Cost

A record that stays unreadable on all its holders makes its reads wait. `volume salvage` gives it up after 30 s.

## Test

`TestUnreadableBatchIsNoCopyButOutlastsTheError` and `TestScrubFindsReplacedOrTruncatedFile` in `internal/store/logstore`.
