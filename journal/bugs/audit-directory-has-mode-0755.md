# The audit directory had mode 0755

Found by a model testing roles and input.

## Symptom

`DATA_DIR/audit` was the only directory of a node that was not 0700.

## Cause

The log rotation library created it.

## Fix

A stream creates the directory itself, before its first write and after a failed one.

## Cost

None. An existing directory keeps its mode.

## Test

`TestDirectoryIsPrivate` in `internal/sys/audit`.
