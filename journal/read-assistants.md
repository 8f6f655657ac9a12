# Threads for frequent misses

## Problem

Cold reads at depth 32 ran at 21,000/s, against a goal of 50,000 at 80 µs of CPU each. The disk allows 80,000, and fio 80,000 to 97,000 on cached blocks.
One loop spends 40 to 50 µs on a read, and its profile, from a loaded machine, is flat: the local disk's path is a third of it, sends 14%, and SHA-256 5%.
[Parallel mode](one-read-path.md#rate-against-cpu) passed each read and completion through Go's scheduler, and could not combine system calls.

## Design

Above 8,000 misses a second, three **assistants** wait in the leader's epoll set, take one event each, and share its queue of tasks. A read stays
on the thread that received its event, deferred sends are still combined, and the kernel wakes a thread only while the others are busy.
While the leader may poll, they poll for 100 µs, also for tasks. That replaced the executors and four special cases in the read path.

## Options

The method is that of [confirmed-read-latency.md](confirmed-read-latency.md#method): one run per cell, so differences below 10% mean little. CPU time is that of all nodes.

| Before loops polled under load | Reads/s | CPU, µs |
| --- | --- | --- |
| Parallel mode | 22,800 | 191 |
| One loop | 20,900 | 95 |
| One loop that prefers two other nodes to its own disk | 21,800 | 108 |
| The same, with all loops polling | 28,500 | 153 |
| 1, 2, 3 and 5 assistants | 25,400; 28,700; 31,200; 32,300 | 110; 125; 135; 160 |
| Two assistants, and no preference for the own disk | 25,200 | 142 |
| Three, and at most four blocks per request | 30,300 | 136 |

| With [polling under load and the lazy alarm](commit-lane-member.md) | Reads/s | CPU, µs | A write at depth 1 beside them: p50, p99, µs |
| --- | --- | --- | --- |
| Parallel mode | 25,700 | 271 | 1,221, 3,424 |
| One loop | 27,600 | 118 | 1,270, 3,916 |
| One loop, `--busy-poll 0s` | 23,700 | 81 | 1,483, 4,424 |
| Three assistants, `--busy-poll 0s` | 37,300 | 126 | 1,171, 2,769 |
| Three assistants | 43,800 | 142 | 1,004, 2,572 |
| The same without confirmations | 42,100 | 150 | 913, 2,179 |
| The same, with a reply per system call | 43,100 | 161 | |
| The same, waking an assistant once two fetches are queued | 39,300 | 177 | |
| **Three that poll for 100 µs** | 48,300 | 149 | |
| Five that do | 47,000 | 174 | |

## The final code, on a contended host

The only alternating runs of the final code do not confirm the rows above. Its virtual CPUs waited for the host for 36 to 77 s per run of about 50 s, and the release's for 8 to 69 s per run of about 25 s.
The scorecard's row `limits` had stages of 2.5 s.

| Three runs | 947b04c | 16508201 | The same, through fio |
| --- | --- | --- | --- |
| Cache hit: p50, µs | 101; 97; 99 | 159; 132; 167 | 120; 153; 167 |
| Cold read: p50, µs | 551; 273; 325 | 371; 293; 313 | 289; 301; 285 |
| Cold read: p99, µs | 3,263; 771; 1,031 | 1,783; 1,423; 1,167 | 1,057; 1,139; 1,012 |
| Thousand reads/s at depth 32 | 10.6; 24.2; 21.1 | 19.3; 25.4; 16.6 | 35.5; 31.7; 25.1; on the loop device 17.6; 19.9; 12.9 |
| CPU per such read, µs | 249; 203; 231 | 239; 211; 251 | 176; 182; 206 |

Why the scorecard's client and the loop device reach less than fio on the socket is unknown. Sending FUSE replies as separate tasks gave 4 to 14% with one loop, in three pairs on a loaded machine.

## The floor

**No variant has both the rate and the CPU time.** Reads that move through one loop together cost 81 µs, but each then waits for the work of all.
At 44,000/s a request carries 2.0 blocks to the local disk and 1.4 to another node, and takes 265 and 370 µs. So nearly every remote read pays for two TCP sends of
about 25 µs and a submission. A read spends about 430 µs in the nodes and 280 in fio and its socket. The rate was chosen, because it uses only idle cores.

## Wrong guesses

- Moving the disk work to other nodes would free the loop. Its share fell from 49 to 40 µs, but each read then waited for another node's wake-ups.
- `cachestat` and the index's `preadv2` looked costly by their count. They are 2% and 1.6% of the reader's CPU time, and stay.
- Allocations are 5%. The five of eight per cached read that were removed, a copy before the hash, and two timers of Go per get were not timed by themselves.

## Open

Assistants could also replace the parallel mode that received bytes start. Scans, 1 MiB writes and writes at depth 128 were equal within 4%, but commits beside them were not measured.
