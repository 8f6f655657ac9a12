# Move expires history that an outage had kept

Found by a model testing moves.

- **Symptom:** A move expired history that an outage of the source had kept.
- **Cause:** The gaps of the retention clock stayed in the source's catalog.
- **Fix:** The record carries `RetentionGaps`. Their union with the local gaps applies to history, deletion and deleted snapshots.
- **Cost:** One optional field, which a destination on an earlier release drops.
- **Test:** `TestOutageOfTheSourceDoesNotCountTowardRetentionAfterAMove`.
