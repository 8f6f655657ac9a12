# Finding the onset of encryption

## Problem

A 60-row chart of 7 days has rows of 2.8 hours. The operator needs the instant before the first damaging write, and must
not be told that a checkpoint is ransomware.

## Signal

The timeline had only the mean stored size. Encryption that is a tenth of the writes moves it from 30% to 37%, which
ordinary data can do too, so this option was not built. Reading block content costs time in proportion to the data.
Instead each timeline summary counts the blocks stored uncompressed: one more varint per subtree, and nothing per write.
PostgreSQL's bursts have 0 to 1% of those, and encrypted source files 65%.

## Search

A CUSUM test runs on 400 buckets. The buckets at the edges of each run are then split in 128, and the test repeats on the
mixed widths; three splits take 7 days to a millisecond. The four buckets with the most unexpected incompressible bytes are
split too, because 10 s of encryption is under the allowed share in a 25-minute bucket. The search runs in the client on
`GetHistory`, which needed no new call, but pays for one catalog pin per request: 0.1 to 0.4 s in all.

## Thresholds

The first thresholds were guesses. Both sets ran on the same 9 attacks and 8 innocent workloads.

| Margin, minimum excess | Attacks reported | Innocent workloads reported as incompressible |
| --- | --- | --- |
| 10 points, 2 MiB | 6 | 2 (gzip, UUIDs) |
| 5 points, 1 MiB (chosen) | 8 | 3 (also executables) |

A missed attack costs more than a note about executables. Nine workloads written afterwards gave 5 of 5 attacks, one of
them late, and 0 of 4 false alarms. The other constants were not tuned.

## Wrong guesses

- Encrypted files are not 100% incompressible. The last block of each is padded with zeros, which gives 65%. With an
  `fsync` per copied file, the journal lowers that to 14%.
- The instant before the first incompressible write is not always safe. In a slow copy and delete it had 41 of 1,500 files:
  ext4 had committed the deletions while the copies were in the page cache. A fixed 35 s earlier gave 1,178, because the
  machine's writeback delay was 10 minutes. Stepping back over the journal commits to the preceding idle period gives 1,500.
  A busy volume has no idle period, so the fixed offset remains as a second command.
- A minimum baseline of 4 MiB, meant to exclude LUKS volumes, also hid an attack on a volume with no retained writes.
  Incompressible overwrites now count there.
- The overwritten share separates the kinds weakly: in-place encryption with `fsync` had 49%, and a table of UUIDs 48%.

## Open

Slow encryption under pgbench is about 3% of the writes, and was found only near its end. Extending a run backwards
with a smaller margin might find its start, but would also move the restore point back by days after any small change
of workload. It was not built. Counts per region of the volume would separate the two writers.

## The page

It is plain ES modules and SVG, so `go build` stays the only build step. The volume list is one response (3.7 MB for 12,000),
filtered in the browser, because a node reads the whole catalog for each page of the list anyway. The content security
policy requires trusted types, so a later use of `innerHTML` fails instead of rendering a label as markup.
