# A log that proves its own end

## Problem

An unwritten sector was zeros, and damage produces zeros too. So each commit synced its records and then a count, which cost 331 of the 985 µs of a lone commit.
A loss was recorded by deleting `boots`, so a passing I/O error needed an undo file, which needed its own. Eight kinds of side file had 20 bugs, 11 of them
found in earlier fixes. The last three fixes were undone, because undetected losses rose from 3 to 11 in 568 random sequences.

## Options

| Option | Result |
| --- | --- |
| Write the count in the background | One sync, but the last commits before a crash have no evidence. |
| Overlap the count with the next group | No gain in three of four comparisons. |
| Extend each write by filler, in a file of zeros | A torn write can keep the records and lose the filler, which equals damage. No layout helps: a torn group over zeros is a damaged group. |
| **Every sector validates itself, over filler** | One sync. The trailers take 3.1% of the bytes; a lone 4 KiB commit still writes 4,608. |

## Decisions

**No group checksum.** A sector is written once per generation, and its checksum covers the generation, the file and its index. A second checksum would only add a pass over
the bytes, and force a read of the whole batch for one record.

**The superblock is a snapshot of memory.** Nothing edits it. It is safe to store at any time, and must be stored before a generation is used or a file is overwritten. So a
corrupt entry needs no write: either its file still shows the damage, or the snapshot without that file has the flag. An unreadable file needs no state either: it stays in the table.

**Two copies, both written before anything depends on them.** Then any valid copy suffices, and there is no vote. The damaged or older copy is written first.

**Only files that may hold records are judged**, and only up to their end. Before, a bad sector anywhere in any spare file lost all boots. What remains is ambiguous
in principle: after a crash, damage to the first sector after a file's end, or a deleted spare file (at most five), counts as a loss.

**A boot is stored when it first becomes a member.** The list has a fixed size, so that a full disk can start. A crash loop would otherwise evict the boots that matter.

**Unwritten files stay**, because filler once doubled the bytes on capped disks ([log files](log-files.md)). They take a second sync, to their own first page. Storing that end in the superblock would
write up to 100 KiB per group, and a record in the commit lane would make bulk writes cause commit syncs.

**Old files are renamed, not copied.** A copy needs space and delays the start by up to 24 GiB of I/O. `boots` is renamed first, so a rollback at any step reports a loss and never an absence.
A header that makes old releases refuse the directory was rejected: a rollback is wanted exactly when the new release does not start.

**No `stat` per commit.** A commit to a deleted file is now acknowledged until inotify, or the check every 2 s, has reported it. The open file is then copied. After a crash in between, the table shows the loss.

**Without a readable superblock, the store refuses all requests and retries.** Accepting appends in that state is what needed the chain of suspensions.
The first version failed the start instead, which the simulation rejected: the node's voter and blocks must not depend on the log.
Waiting without limit failed there too, because bad sectors in both copies never pass. So they count as a loss after two minutes in which other files are readable.

## Tests

The verdict is a pure function, checked on 414,640 combinations of torn groups and damage. `TestRandomFaultyStarts` runs sequences of seven starts with torn sectors, failed writes,
unreadable files, full disks and destroyed files; `-seeds` sets their number.

A review found one undetected loss in the first version. A relocation could leave a second copy after a torn group, which a start preferred to the acknowledged
one although it lay after the judged end. Such a file is now copied.

A second review restored the deterministic tests of power loss and bad pages that the random one had replaced; all passed. It found that a start which kept the older of two copies
forgot the boot of the newer. No recovery asks about that boot.

Under the race detector, the in-memory disk dominated: `WriteAt` extends a file byte by byte, and each sync or crash image copies whole files. With sequential writes to new files
and a plain disk where no node restarts, the tests of `writelog` took 255 s instead of 474, on a loaded machine. Those of `logstore` gained as much as the restored tests cost.
CI runs each package as two processes, of which the longest took 185 s.

A wrong guess: on a full disk, the bulk lane first gave up its file, which wasted most of it. Now the commit lane takes that file over.

## Measurements

Median (range) of three alternating scorecard runs of 10 s, five nodes on one machine with 32 cores. The third pair had up to 1.7% steal time.
The figures include all changes between the two commits, not only the log.

| Figure | 947b04c | f8ad5c4 |
| --- | --- | --- |
| Commit p99 at 1x, ms | 4.48 (4.45–9.21) | 3.09 (2.83–4.00) |
| Commit p99 at 5x, ms | 7.04 (7.01–8.10) | 5.50 (5.15–6.27) |
| Commit p99 at 10x, ms | 11.5 (10.8–13.8) | 9.15 (8.83–10.8) |
| Commit p50 at 10x, ms | 4.64 (4.58–5.89) | 3.06 (3.01–3.39) |
| CPU per write at 10x, undrained, µs | 409 (390–449) | 443 (433–444) |
| Commit p99 beside a bulk writer, ms | 9.28 (8.45–9.79) | 6.17 (5.76–6.37) |
| Write at depth 1, p50, µs | 907 (895–991) | 505 (471–607) |
| Write at depth 1, p99, µs | 1,791 (1,647–2,207) | 1,239 (1,215–1,735) |
| Writes/s at depth 128 | 23,869 (22,499–26,923) | 31,997 (25,491–33,010) |
| 1 MiB writes, MiB/s | 335 (299–358) | 365 (287–375) |

## Runs of 60 s

`cd80e38` against `947b04c` at 5x, alternating on a quiet machine, without a drain:

| Commit latency, ms | `947b04c` | `cd80e38` |
| --- | --- | --- |
| p50 | 3.23, 3.13, 3.39 | 1.85, 1.90, 2.01 |
| p99 | 7.93, 7.33, 7.84 | 22.1, 5.47, 6.94 |

The p99 gains less than in runs of 10 s, and the first run is much worse. Its cause is unknown, and its timeline was not kept. The filler of a growing log is an untested suspect.
