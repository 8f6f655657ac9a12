# Log files

The salt, the detection of torn writes and the boot history are reversed by [A log that proves its own end](self-proving-log.md).

## Problem

A member must sync the batches of many volumes at the cost of one overwrite, keep no payloads in memory, start with little
disk space, and tell a torn write from lost data.

Figures are from `go test ./internal/data/writelog -run '^$' -bench . -benchtime 3000x` (200000x for throughput): five nodes in one
process, TLS on loopback, one virtio disk, 32 vCPUs. Other builds shared the machine (load average 8 to 25).

## Decisions

**Files recycled one by one, not a ring.** In a ring, the oldest unpublished record retains everything after it. Separate
files are not enough either: a slow volume that cannot destage leaves one record in each. So when more than eight files are
under a quarter live, the oldest is copied forward. In the test of this case, 100 MiB of traffic retains at most 13 MiB.

**Growth.** A store starts with three files of 1 MiB. A new file is a quarter of the total, up to 8 MiB. Spare files are
deleted after five idle minutes.

**A random salt for each use of a file**, not a generation counter. The scan resynchronizes after a bad entry by searching for
the salt, and a volume's data cannot imitate a value that it never sees. Writing the new header with the first group would
save one sync per file, but a torn write could then leave the old header over a hole, which looks like corruption.

**Torn or corrupt.** Each entry counts the entries synced before its group. A flipped bit in a file's last group is therefore
taken for a torn write. That is safe, because no recovery trusts the absence of a record on a restarted member.

**A boot history** turns an empty or corrupt disk into a known loss, at no cost per segment. Without it, three empty disks
would truncate a log silently.

**Direct I/O.**

| | O_DIRECT | Buffered |
| --- | --- | --- |
| Depth 128, pipeline depth 4, three runs: writes/s | 62,000 to 78,000 | 67,000 to 69,000 |
| The same: CPU µs per write | 41 to 50 | 50 to 52 |
| 1,000 writes/s, eight alternating runs: median p50 (range), µs | 665 (602 to 741) | 720 (552 to 968) |
| The same: median p99 (range), µs | 1,520 (1,020 to 2,260) | 2,080 (780 to 38,900) |

Three earlier runs that did not alternate closely showed buffered writes 100 µs faster at p50. The alternating runs did not
confirm that. The differences are near the noise; direct I/O is the default because it also leaves the page cache to other programs.

**AIO, not io_uring.** `go test ./experiments/logio -bench . -benchtime 2500x` commits 8 KiB at a time on ext4. The asynchronous methods
complete on the polling leader. Cells are the ranges of three rounds on an idle machine, in µs.

| Method | One log: p50 | p99 | Four logs: p50 | p99 |
| --- | --- | --- | --- | --- |
| Buffered write, `fdatasync` | 176 to 213 | 313 to 355 | 307 to 341 | 563 to 631 |
| Direct write, `fdatasync` | 160 to 190 | 285 to 295 | 269 to 299 | 483 to 587 |
| **AIO with `RWF_DSYNC`** | 111 to 151 | 187 to 263 | 205 to 245 | 381 to 441 |
| io_uring with `RWF_DSYNC` | 175 to 219 | 305 to 429 | 234 to 248 | 447 to 477 |

io_uring probably loses because it passes a write that updates the file's time to a worker thread, and completes through the submitting
thread. Its polling mode, which needs a core, was not tried. Containers also usually forbid it.

Not measured: the gain of the second committer goroutine, which lets replies overlap the next blocking write.

## Padding

A lone 4 KiB commit has 4,182 bytes with its headers, and wrote two pages.

| Option | Result |
| --- | --- |
| Continue the next group in the same page | It rewrites a page with acknowledged records, and still writes two pages. |
| Start the next group at the next sector | A disk with 4 KiB internal sectors rewrites acknowledged ones, and may not report its true size. |
| Headers in a separate area | A second write for each commit |
| **End the write at a sector, and start the next group on a new page** | 4,608 bytes. Release 0.1.0 reads such files, because its scan searches for the salt. |

With four copies at the mean load, the log went from 5.2 to 3.8 bytes per written byte. That is what reaches the disk; one with larger internal sectors
still writes both pages, and may have to read one first. No such slow disk was available, so each store times its first 256 small commits and chooses.
The space in the file is not saved.

That choice tolerated sectors that were a quarter slower, and I took less for harmless. On a virtual disk that reports physical sectors of 4 KiB, a lone synced write takes 68 µs with 4,608 bytes and 65 with 8,192.
But when five nodes shared it, [whole pages](commit-latency.md#many-factors-in-one-run) lowered the commits' p50 and p99 by 10 and 9% at 5x, and by 8 and 6% at 10x, for 7 to 9% more disk bytes. A later series showed only 0 to 5%, and up to a fifth more bytes.
A [capped disk](capped-disks.md) has no room for those, so a node writes pages, and sectors only while it is congested.

## Growth under load

Once destage could be deferred, a steady 10x on one slow disk wrote 13 GB of zeros into new files, beside 13.5 GB of records. Files that a commit is about to need now come from
`fallocate`. Five machines at 10x that never trimmed their logs changed the method every 2 s: p50 was 8.3 ms against 7.8 with zeros, and p99 26 against 25.
So it costs half a millisecond where the disk has room, once per file, and halves the bytes where it has none. Preallocated files are still written in full.

An earlier remedy prewrote 512 MiB more while commits were fast, once the preallocation was nearly used. Files that idle volumes retain count as used, so
every node did that at the mean load too: 9.5 disk bytes per written byte over 108 s, of which the log and the pool were 6.5. It was removed.
