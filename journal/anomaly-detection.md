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

## InnoDB

`sysbench oltp_read_write` fills its rows with random digits. The codec finds no matches in them and has no entropy coder, so
65% of the writes were incompressible, which is the share of encrypted source files. No threshold on the totals separates the two.

The number of distinct values among a few bytes does. For the blocks that the codec stores uncompressed:

| Content | 64 samples: minimum, median, 99th percentile, maximum | 128 samples |
| --- | --- | --- |
| InnoDB table | 13, 16, 17, 17 | 18, 21, 24, 24 |
| InnoDB redo log | 16, 30, 40, 46 | 22, 46, 69, 82 |
| Base64 of random bytes | 30, 41, 46, 51 | 46, 56, 60, 64 |
| Random bytes | 47, 57, 62, 64 | 85, 101, 109, 116 |

64 samples and a limit of 46 suffice. Base64 overlaps the redo log at both sizes, so it is recognized by its alphabet. With this
alone, sysbench has 0% incompressible writes, copied executables are no longer a false alarm, and no attack of the survey is lost.

The result is recorded as a stored size of 4,095, which every release already counts as compressible, so no format changes.
Destage takes the sample. A direct write has no content by then, and takes it where it hashes the block: 84 ns, beside 8.8 µs to
encode and hash in the same run on a loaded machine. Two options were not built. Reading blocks of a suspect run would leave
InnoDB in the baseline, where it hides a later attack. An entropy coder would put its cost on every commit.

## Dependence on the view

The first search used 400 buckets of the viewed range and ignored later writes. A zoom to the first second of an attack cut
the run short, so it fell below the threshold, or became too small for the step back over journal commits, which moved the instant by 14 s.
The analysis now always covers the whole history. Its bucket widths are powers of two, aligned to the epoch and selected by
the first and last write, so the present time does not move them either. Further writes can still double the width, which may
change a marginal finding. At 7 days a bucket became 37 minutes instead of 25, which hid a one-minute burst; bursts now get probes too.

A restore ends a run. Otherwise an attack that resumed within 2 minutes would share the finding, and the mark, of the restored one.

## All volumes

Running the client's search for each volume would cost about ten pins, of two catalog writes each, per volume. Nodes instead read the
published root without a pin; if it is collected meanwhile, the next scan has a newer one. The maintenance scan already lists all
volumes, so an unchanged root costs a comparison. For a changed one, the CUSUM sums continue over 16 buckets of the new writes, and
the full search runs only when a sum reaches a quarter of its threshold, a finding may have grown, or a restore or expiry has touched one.

A detector inside the writer would be a minute faster, but would lose its state at every detach and need a stored format. Keeping the
results in the catalog would add writes just when the cluster is in trouble. Neither was built.

| Attached volumes, encrypted, found | Command just after the attack | Command again |
| --- | --- | --- |
| 200, 150, 150 | 0.7 s | 0.1 s |
| 4,000, 3,000, 3,000 | 2.7 s | 1.6 s |

Each row is one run of `go test ./test/e2e -run TestFindingsOfAllVolumes -v -fleet-volumes N`, with five nodes on tmpfs and 32 shared cores. Each volume
had only 4 MiB of history. Longer histories take longer if they are under attack, or if the results were just lost.

## Survey

Each workload ran on ext4 with 1,500 Go source files (about 16 MiB). Slow is one file per 30 ms; load is pgbench on the same
file system. Workloads marked * were added after the thresholds were chosen. Each result is from one run.

| Attack | Finding | Intact files: restore, fallback |
| --- | --- | --- |
| In place: fast or slow, with or without load (4 cases) | `possible-encryption` | all, all |
| In place, first 4 KiB of each file | `possible-encryption` | all, all |
| In place, first 512 bytes of each file | **none** | |
| In place, after `sysbench` on the same volume | `possible-encryption` | all, all |
| In place, slow, with `fsync` * | `possible-encryption` | all, all |
| In place, slow, with `fsync`, under load * | `possible-encryption`, **late** | **52, 1,024** |
| Copy and delete: fast, slow, with `openssl` *, to one Base64 archive * (4 cases) | `incompressible-data` | all, all |
| Copy and delete, with `fsync` | `possible-encryption` | all, all |
| Copy and delete, under load * | `incompressible-data` | **0**, all |

| Innocent workload | Finding |
| --- | --- |
| PostgreSQL 15: updates with checkpoints; the same with zstd WAL compression; `VACUUM FULL`; JSONB *; MD5 strings * | `write-burst` |
| MariaDB 10.11 with InnoDB: `sysbench oltp_read_write` | `write-burst` |
| `cp -r`; a text log *; copied executables | `write-burst` |
| `sed -i`; `tar` and extraction * | none |
| PostgreSQL table of random UUIDs; `tar -z` | **`incompressible-data`** |

So 14 of 15 attacks were reported, and a printed command recovered every file in 13. Of 13 innocent workloads, 2 were reported
as incompressible and none as encryption, though the UUID table was close, at 49% overwrites.

```sh
sudo go test ./test/devices -run TestFindingsSurvey -findings-survey -parallel 20 -v   # needs mariadb-server and sysbench
```

The machine had 32 shared cores, five nodes on tmpfs, and `vm.dirty_expire_centisecs=60000`, so data without `fsync`
reached the volume only at the final sync. `volume history` took 0.1 to 0.8 s on these histories of up to 2 minutes. A real 7-day
history was not timed; the number of requests is bounded, and [their cost](measurements/time-index.md) depends little on its length.

## Open

Slow encryption under pgbench is about 3% of the writes, and was found only near its end. Extending a run backwards
with a smaller margin might find its start, but would also move the restore point back by days after any small change
of workload. It was not built. Counts per region of the volume would separate the two writers.

## The page

It is plain ES modules and SVG, so `go build` stays the only build step. The volume list is one response (3.7 MB for 12,000),
searched and sorted in the browser. A node applies label selectors, because a second implementation matched `env=prod-test` for `env=prod`. The content security
policy requires trusted types, so a later use of `innerHTML` fails instead of rendering a label as markup.
