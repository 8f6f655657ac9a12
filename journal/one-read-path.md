# One read path

## Problem

A serial read of one block took a chain without goroutines. Any other read, and any miss in an index, started over on a blocking chain with two pools of workers. Both had to check leases and handle
failures. A miss in the hash index blocked a thread.

## Design

Every layer has one call with a callback. A step that must wait for a page of the time index, a log record, a lease or a search continues on a goroutine. The packs, the hash index and
the disk cache share `fileio.StartReads`.

Linux has no asynchronous buffered read that containers allow. An index miss is therefore a direct read, and `readahead(2)` fills the page cache beside it: at once for an index of up to 64 MiB, and at
the second miss for a larger one, so that a get of a huge index still costs one index read. For packs that would double the traffic of a second scan, so their second miss stays a blocking read.

## Rate against CPU

The event loop spends about 40 µs on a miss, and the misses of one iteration share system calls. At depth 32 they also move through each stage together, so one waits for the work of all.

Five nodes on a shared machine with 32 cores. All clusters ran side by side, and took turns with 48 MiB of cold reads. Medians of 9 to 14 turns, relative to 0.1.0 in the same series,
which made 39,500 to 53,200 reads/s for 159 to 172 µs each.

| Variant | Rate | CPU per read |
| --- | --- | --- |
| Everything in the loop | 0.48, 0.56 | 0.63, 0.57 |
| The same with shared reply writes | 0.62 | 0.55 |
| Two spinning threads for submissions and completions | 0.61 | 0.82 |
| The leader gives up its role before each iteration | 0.77 | 0.82 |
| The same, with a goroutine per three reads | 0.74 | 0.95 |
| **The same, with a goroutine per read and per completion** | 0.87, 0.84 | 1.03, 0.98 |

No variant had both the rate and the CPU. A node with 16 cores used the last row above 8,000 misses/s, until [assistants](read-assistants.md) replaced it. On four cores the loop alone made 0.8 to 1.25 times the rate of 0.1.0, for 0.5 to 0.9 times the CPU.

## What gained nothing

- Splitting a batch into sixes, or passing whole batches to goroutines. The leader yields after its tasks, and probably ran them itself.
- Three or five spinning threads were slower than sleeping ones.
- Leaving the loop for scans: 1,128 against 1,100 MiB/s, for 7% more CPU.
- At depth 1, replying before the block enters the memory cache, submitting without a deferred task, and omitting the takeover alarm all stayed within the noise.
