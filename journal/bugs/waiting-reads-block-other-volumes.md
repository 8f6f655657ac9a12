# Reads that waited for a failed link blocked the reads of other volumes

Found by a model testing the write path.

## Symptom

While 15 moved volumes waited for remote blocks, reads of 256 KiB and 4 MiB from a local volume got no reply.

## Cause

A read kept its reply buffer however long the backend waited, so such reads filled the node's reply memory.

## Fix

While another read waits for memory, a read that has been in the backend for 2 s is canceled, and releases its buffer once the backend has returned. It is then repeated
whole from a second queue, whose reads share a quota of a third of the reply memory. The timeout doubles with each attempt, up to 32 s, so slow reads end.
Repeating them in the same queue would let them take all memory again. The stall detector counts a read until its last attempt has ended.

## Cost

When an outage begins, other reads can wait about 2 s for each time that the blocked ones fill the memory. Under memory pressure, a read that takes over 2 s is
done twice or more, and one that always takes over 32 s ends only with that pressure.

## Test

`TestBlockedReadsYieldTheirMemoryAndStillComplete` in `internal/export/blockio`.
