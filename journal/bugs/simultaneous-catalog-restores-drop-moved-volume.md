# Simultaneous catalog restores drop a moved volume

Found by a model testing operator tools.

## Symptom

Both ends of a move were restored together to before it. Neither had the volume afterwards, and there was no warning.

## Cause

The destination's nodes had recorded the move, but the merge skipped it if the paired source had lost it too.

## Fix

The destination repeats such an import from its own record, and the claims then select the owner. If the hydration had not ended, it asks the source to reopen the move. It does not ask a source that was hydrating the volume itself, because that may have lost its own source; the import then needs all blocks locally, or the status reports it as lost. A move whose source was already released sends no release, which a restored source would refuse for good.

## Cost

The merge checks every block of such a volume.

## Test

`TestSimultaneousRestoresKeepTheLastArrival`.
