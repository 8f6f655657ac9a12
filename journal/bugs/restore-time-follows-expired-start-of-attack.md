# A finding's instant held ciphertext after its start was expired

Found by a model testing findings.

## Symptom

After `volume expire` of the first half of an encryption, the state at `restore_time` had 4 MiB of ciphertext, although a clean instant was retained.

## Cause

An expiry removes the records of its range but keeps their effect. The analysis took the range for an idle period, and could also offer an instant within it, which is refused.

## Fix

The analysis reads the ranges from the history's events. A finding that starts within 2 minutes after one, the longest pause of a finding, offers the start of the range,
or the target of a restore within it. A fallback within a range moves likewise.
A tester showed that the first version offered a refused instant if the range itself began before the retention. Such a finding now keeps its instant after the range.

If the start has left the retention instead, every retained instant has ciphertext. That was seen too, and no choice of instant can fix it.

## Cost

If an attack really began just after an expired range, the offered instant is earlier than necessary. `start_time` still shows the first retained write.

## Test

`TestOfferedInstantsPrecedeExpiredRanges` in `internal/volumes/anomaly`.
