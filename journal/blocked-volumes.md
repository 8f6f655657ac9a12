# Blocked volumes

## Problem

A get waits while the holders of its block are unreachable. Eight volumes in that state held all tail slots of a node, so the restore of a ninth fenced its
writer and then timed out. The status was computed from records and heartbeats, so it stayed healthy while a write waited behind a wrong MTU.

## Shared slots

A timeout on the operation would abort slow but useful work, and more slots only move the limit. Instead a slot expires, and its operation continues uncounted.
The cost is that concurrency, and so memory, grows by one set of slots per timeout while everything is slow, up to the number of waiting operations.

| Resource | Decision |
| --- | --- |
| Tail slots, commands on many volumes, the CLI's group restore, CSI rollbacks | Expire after 5 s |
| Index merges | Expire after 20 s |
| Recoveries, trims, a gateway's serving and restamping | Expire after 30 s |
| GC's wait for holds before an erasure | Ends after a minute; the hold then limits the sweep |
| Claim locks, the view lock | Unchanged: not held across a get |
| Steps of moves | Unchanged: one goroutine per move |
| GC's marking | Unchanged: a sweep without the marks of one root would delete live blocks. Its age is reported. |
| Retention before `cluster gc` | Each volume gets 5 minutes; the cycle then runs |
| A scrub's walks | Slots unchanged, because a healthy walk may take hours. An unreachable source cost 30 s for each root: 32 timeouts for a volume with 30 snapshots. After one, that volume's later walks in the same scrub skip the source. Each volume of a move still waits once. |
| The pool's put budget | Unchanged: a put waits only while a partition has fewer than three reachable targets, which depends on hashes and so affects all volumes alike |

An idle cluster skipped collections, so their age proved nothing. One now runs at least daily.

## Stalls

A timestamp per request would cost the hot path a clock reading and a list. A sample per second of the acknowledged and published sequences costs writes nothing.
Reads end in any order, so progress would hide one blocked read: they are counted in two generations, and a generation ends only with its last read.

For the MTU, each node sends 64 KiB to the next one every 10 s. All pairs would need a connection per pair. A deadline would mistake congestion for loss, so the
verdict needs the transport to close a silent connection twice, each time followed by an answered small probe.
