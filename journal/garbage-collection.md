# Garbage collection: sessions, exact marks, no resumable state

## Problem

A node with 1.3 billion blocks must learn which of them are reachable, in bounded memory. It must never mistake missing
marks for garbage: not after a restart, a lost message or a change of the placement table.

## Completeness of marks

| Option | Assessment |
| --- | --- |
| Durable marks, with a completion record per shard and partition on each holder | Survives restarts, but an old disk can bring back stale records, and every mark needs a sync. |
| Volatile sessions with random IDs | Chosen. Every mark and the sweep name the session. A worker reports each holder that did not acknowledge, and the coordinator excludes it. |

The generation alone cannot identify a session: a delayed begin request would give a restarted node an empty session of the same
generation. The restart test sends exactly that request, and loses blocks when the ID check is removed.

The price is that a restarted node skips one sweep, and a lost coordinator repeats the whole mark.

## Representation of marks

Figures for 1.3 billion blocks are calculated.

| Option | Memory | Disk | Garbage that survives a cycle |
| --- | --- | --- | --- |
| Bloom filter, 10 bits per block | 1.6 GB | none | 1% |
| One unsorted file per partition | 50 MB to sort one | unbounded, since duplicates accumulate | none |
| External merge sort of 63-bit prefixes (chosen) | 8 MiB, and 64 KiB per run | about 6 bytes per mark | a share of 10^-7 or less, by prefix collision |

The sort yields hash order, as the index does, so the sweep is one merge. The 64th bit tells live data from history, so the usage split
needs no second pass. `BenchmarkSpool` measured 256 ns per mark from message to sweep, with 50 million marks, in one run on a shared machine.
Extrapolated to the 2.2 billion marks that such a node receives as owner and spare, that is about 10 minutes.

The spool files first used the S2 stream format for its checksums. Its chunk type has no checksum, and one flipped bit turns a
data chunk into a skippable one, which would drop marks from the middle without an error. Fixed frames with a running checksum replaced it before the first test.

## Many snapshots

Walking each root separately would mark a volume's whole image once per snapshot. One walker now takes the live state, the history and then
the snapshots in time order, and visits only the differences. Clones are separate volumes and are still walked in full.

## The model

The first Spin model had two writes and a separate begin step per node, and its search did not finish in 60 s. Starting with the block
already written, and beginning both sessions in one step, leaves 4.7 million states and 9 s. All eleven mutations still fail.

## On five processes

One run, on tmpfs and a shared machine: a volume with 5 s retention was overwritten three times with 64 MiB of random data. Five calls of
`cluster gc` took 0.31 to 0.62 s, one of them with two nodes killed. The pool files then had 1.03 times the size of three copies
of the live data, and 4,810 bytes in all after the volume was deleted.
