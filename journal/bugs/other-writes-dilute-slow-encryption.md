# Other writes diluted a slow encryption

Found by a model reading the code.

## Symptom

An encryption in place with an eighth of the writes, beside ordinary overwrites and appends, was reported as `incompressible-data`, which raises no warning.

## Cause

A bucket counts incompressible writes and overwrites, but not the writes that are both. One sampled lookup also stood for neighboring writes of both classes.

## Fix

Destage samples the two classes separately. For a listed `incompressible-data` finding, the analysis takes 8 writes from its first incompressible MiB, and subdivides the bucket of each until the totals show whether it is an overwrite.
A majority makes the finding `possible-encryption`. The positions are fixed, so later writes cannot change that.

## Cost

Up to about 50 more history requests for such a finding, and up to 64 more cache lookups per publish. With the same load and an archive instead of the attack, 3 of 8 runs gave a false
`possible-encryption` before the change, and 4 of 8 after it.

## Test

`TestInterleavedWritesDoNotChangeTheKindOfAFinding` in `internal/volumes/volume`.
