# The baseline commit

The tag `baseline` (90e747e) is the first commit on which `test/e2e` passes: real NBD clients, an ext4 restore, node
kills, exact prefixes, deduplication and the demo. Later versions are measured against it.

## Figures

`varve bench --rate RATE --size 8Mi --duration 10s --seed RUN` on a new five-node `varve dev` cluster: 50 volumes, one
ext4 virtio disk, a 32-core VM. The two rates alternated. Every run kept its rate, with no wrong block or failed request.

| Writes/s | Run | Commit p50 / p99 / p99.9 / max, ms | Bulk p99 | Read p99 | Send delay p99 | CPU µs per write |
| --- | --- | --- | --- | --- | --- | --- |
| 1,040 | 1 | 1.80 / 8.2 / 13.7 / 22.7 | 17.4 | 5.6 | 2.5 | 2,082 |
| 1,040 | 2 | 1.94 / 10.2 / 21.6 / 40.4 | 20.6 | 6.0 | 2.8 | 2,198 |
| 1,040 | 3 | 1.24 / 6.0 / 10.9 / 15.2 | 13.2 | 4.2 | 1.8 | 1,706 |
| 10,400 | 1 | 9.79 / 47.9 / 66.6 / 83.0 | 49.9 | 21.4 | 6.8 | 704 |
| 10,400 | 2 | 5.47 / 30.8 / 42.2 / 58.2 | 35.3 | 14.2 | 6.2 | 732 |
| 10,400 | 3 | 9.22 / 161.8 / 205.8 / 251.7 | 169.0 | 101.4 | 7.6 | 592 |

**The machine was overloaded by other work** (load average 212 to 237), as the send delay shows. These latencies are
upper bounds and must not be used to claim a gain: build the tag and alternate it with the new version instead.

## What the first runs showed

- The suite also passed on two cores with the data on disk (140 s), and nodes built with `-race` reported no data race.
- It fails with the seeded defects `restore-off-by-one` and `skip-lease`, in one run each.
- One assertion was a wrong guess: that a duplicate volume leaves `physical_bytes` unchanged. Under `-race`, slow puts were
  hedged to spares, and a duplicate of 32 MiB added 19 to 28 MB of packs, though only 0.3 MB of distinct blocks (the time
  index). `cluster gc` brought the total back to 105 MB, so the test checks `unique_bytes` before a collection and
  `physical_bytes` after it.
