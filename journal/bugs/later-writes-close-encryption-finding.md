# Writes to unused blocks closed an open `possible-encryption`

Found by a model testing roles and input.

## Symptom

An archive written after an attack turned its finding into `incompressible-data`, and the group's `restore_time` moved past the attack.

## Cause

The kind came from the overwritten share of the whole run, which falls as the run grows.

## Fix

A run also has this kind if one of its prefixes meets the rule, or if any range does once the incompressible writes that may have gone to unused blocks are subtracted. The second test finds an
attack after or during an archive. Testing every range without the subtraction was rejected: the end of an archive and the ordinary overwrites after it could meet the rule together.

## Cost

An archive that partly lands on previously used blocks is more often reported as `possible-encryption`.

## Test

`TestAdjacentArchiveDoesNotHideEncryption` in `internal/volumes/anomaly`.
