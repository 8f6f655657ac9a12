# The chart rendered `keepFreePercent=12.5` as 0

Found by a model testing the product; the list of suspicions does not say which part.

## Symptom

The pool then left nothing free for the kubelet.

## Cause

Helm's `int` returns 0 for a string that is no integer.

## Fix

The chart fails unless the value is a whole number from 0 to 99.

## Cost

None.

## Test

`TestAPIServerAcceptsChart` in `test/kubernetes`.
