# A restart forgot unreadable copies and a pending scrub

Found by a model testing the fixes for disk faults.

## Symptom

A node that reported unreadable or unverified copies was restarted. The status became `healthy`, and after the loss of two more nodes a read timed out.

## Cause

Only memory had those copies and the need for a scrub. The serial on the disks was valid again as soon as the catalog had recorded the loss.

## Fix

The serial stays zero, and the catalog's rises, while a copy is unreadable or a scrub is due. A restart then treats the store as outdated, and scrubs it before the cluster is `healthy`.

## Cost

A restart between a bad copy and the end of its scrub keeps the cluster unhealthy for a whole scrub of that node.

## Test

`TestRestartKeepsPendingVerification` in `internal/data/repair`.
