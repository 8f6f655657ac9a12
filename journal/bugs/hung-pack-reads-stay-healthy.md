# Hung reads of packs left the status healthy

Found by a model testing the fixes for disk faults.

## Symptom

Reads of one node's packs hung for 60 s while its writes worked, and the status was healthy. With two other nodes killed, a read got no reply.

## Cause

The stall detector covered only appends and the monitor's own probes.

## Fix

It also covers every read of a pack, and the index lookups of gets.

## Cost

Two timers for each batch of gets. The effect on read throughput was not measured.

## Test

`TestHungPackReadMakesTheStoreUnavailable` in `internal/store/blockstore`.
