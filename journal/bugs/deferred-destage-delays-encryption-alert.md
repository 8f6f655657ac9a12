# A burst delayed the alert for an encryption

Found by a model reading the code.

## Symptom

While another volume of the node had a burst, the warning of `cluster status` came 93 s after the attack began. The manual says a minute, plus 5 s.

## Cause

The background analysis sees only published writes, and a congested node deferred destage for up to 160 s.

## Fix

That bound is 50 s, and destage resumes gradually from 25 s. The same run warned after 52 s. A longer bound for compressible tails would have left `write-burst` late.

## Cost

Destage now competes with the commits of a burst that lasts over 25 s. That was not measured again. In [earlier runs](../scheduler.md) of 10x for 80 s,
the commit p99 was 25 ms with the whole burst deferred, and 75 ms with 40 s of it.

## Test

`TestCongestedNodePublishesWithinAMinute` in `internal/volumes/volume`.
