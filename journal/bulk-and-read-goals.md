# The goals for queues, imports, reads and databases

## Method

`a5aa0f07` against `947b04c`, with five nodes on a quiet virtual machine with 32 cores and one disk, and default settings. **Each figure is one short run**: `benchmarks/peak --rows bulk,limits --duration 8s`,
and `benchmarks/databases` on ext4 for 5 s on 64 MiB, with 96 MiB for the jobs. Both verify their data; the discards and the device's latency came from fio and throwaway programs.
Rates differ by about 10% between such machines, and a p99 by 30% or more. Vitastor's figures are from an earlier day. The device is a loop device, because kernel NBD cannot be timed in an emulated guest.

## Results

| Measure | `947b04c` | Now | Goal | State |
| --- | --- | --- | --- | --- |
| A bulk writer beside 200 commits/s, MiB/s | 50 | 95; 97 to 102 in earlier runs | 100 | Missed narrowly |
| The p99 of those commits, alone and beside it, ms | 3.4, 8.3 | 2.7, 3.3; earlier 1.6 to 2.2, 2.9 to 4.0 | 2x | Met here, but [missed in runs of 60 s](bulk-window.md#runs-of-60-s-miss-both-goals) |
| Both on tmpfs | | 80 MiB/s, of 325 alone at depth 8; p99 1.2, 4.0 | 70%; 2x | Missed |
| `nbdcopy` alone and beside 50 commits/s, s | | 0.30, 0.82 | 2.5x | Missed: 2.7x |
| `pg_restore` | | 2.4, 2.8 | 1.3x | Met |
| `CREATE INDEX` | | 1.4, 2.6 | 1.5x | Missed: 1.9x |
| NATS JetStream | | 0.84, 0.92 | | PostgreSQL's p99 beside the four jobs was 1.0 to 1.9x, from 40 to 150 commits each |
| 1 MiB writes, MiB/s | 311 | 347 | 378 | Missed |
| Their CPU time, ms per MiB | 21.5 | 18.4 | 12 | Missed |
| Cold read: p50, p99, µs | 273, 755 | 225, 527 | 243, 537 | Met, narrowly |
| Cold reads at depth 32, per s | 25,700 | 34,900; 43,300 with fio | 49,800 | Missed |
| Their CPU time, µs | 189 | 145; 130 with fio | 80 | Missed |
| Cold scan, MiB/s | 832 | 1,040 | 957; 90% of the disk | The first is met, the second missed |
| Cache hit, µs | 83 | 115 | One round trip, 73, more | Met |
| A write to the device, over the socket, µs | 73 to 106 earlier | 34 | 50 | Met |
| 30,000 discards through the socket at depth 32, s | | 0.73 | 3 | Met |
| Through the loop device, s | | 15, extrapolated from 2 s | 3 | Missed |
| Longest commit on XFS with `discard`, beside 10,000 deletions, s | | 3.4 | 0.1 | Missed |

| Database | Commits/s: `947b04c`, now | Ratio; goal 1.5 | Ratio of p99 at that rate; goal 0.5 | p99 at the fixed rate, ms |
| --- | --- | --- | --- | --- |
| PostgreSQL | 2,030, 2,740 | 1.35 | 0.70 | 55 (a stall; usually about 8), 7.5 |
| MariaDB | 274, 406 | 1.48 | 0.57 | 102, 72 |
| etcd | 1,880, 2,640 | 1.40 | 0.74 | 8.0, 5.3 |
| Redis | 5,190, 7,660 | 1.48 | 0.53 | 10.2, 7.5 |

All four miss both goals, MariaDB and Redis by less than the noise. Not measured: runs of 60 s, separate machines, XFS under the databases, and `90e747e`.

## The misses

| Miss | Floor, and where the rest goes | Designs tried |
| --- | --- | --- |
| A bulk writer beside commits | A plain program that writes the same bytes for 60 s keeps 100 MiB/s, at [a p99 of 10 and 46 ms](bulk-window.md#the-cause-is-the-virtual-disk): the disk has slow episodes. Between them Varve has about 110 MiB/s at 2.5 to 4.3 ms. | [Pacing by a budget; a window](latency-budget.md#the-bulk-window); [fixed and adaptive sizes of pack writes; concurrent messages; concurrent puts; no limit on the window](bulk-window.md#options-1) |
| The same on tmpfs | The plain program needs 1.0 ms per MiB. The other serial steps of one write take over 6 ms, and the goal allows 4.4 in all. | [Concurrent hashing; concurrent messages; concurrent puts](bulk-window.md#options-1). The larger windows were not run on tmpfs. |
| `nbdcopy` and `CREATE INDEX` beside commits | Without any scheduling, each takes as long as alone, at 2.2 and 1.4 times the commits' p99. The window's rate explains the rest. These are single runs with 128 MiB, and each p99 rests on 20 to 160 commits. | The window of 1 MiB: 1.1 and 2.9 s. Of 2 MiB: 0.95 and 3.1 s. None: 0.37 and 1.7 s. Alone: 0.38 and 1.8 s, but 1.05 and 2.3 in the first run. [Sliding windows](bulk-window.md#a-larger-window-for-deep-queues) ran only with a synthetic writer. |
| 1 MiB writes | Five synced writers of fio reach 1,170 to 1,320 MiB/s, which allows 380 to 430. The disk varies: nine runs of 500 MiB in one minute gave 304 to 548 MiB/s. Hashing, encryption, sockets, the disk and one copy per holder take [9 ms](bulk-cost.md#where-the-time-goes). Of the rest, no function has 3%. | [One holder hashes; larger groups](bulk-cost.md); [extents; coded records](bulk-data.md). One message in flight per peer took 17.6 and 18.1 ms, two 20.6 and 18.2, and no polling 18.3 and 20.8, against 16.9 to 20.7. Groups of 3 MiB with concurrent hashing had 316 to 341 MiB/s at 15.4 to 16.4 ms, against 348 to 363 at 16.1 to 17.3, in three alternating runs. None gains both. |
| Reads at depth 32 | One loop that does not poll takes [81 µs, at 23,700/s](read-assistants.md#the-floor). With assistants, polling was a third of the CPU time, sockets 15%, and submissions 9%. | [Parallel mode; assistants](read-assistants.md); [fewer owners](database-latency.md#small-reads-prefer-the-members-that-confirm-them), which saved a fifth of the CPU time |
| Scan | The disk reads 1,810 to 2,000 MiB/s, and five nodes read [1.28 bytes per byte](read-path.md#scans-against-the-disk-and-at-100-nodes). | [Verification beside the connection; a larger window; records sorted by their owners](scan-pipeline.md). Together they reached about 90% in one series. The first delays commits, and the second did not repeat its gain. |
| Databases | One local copy, in another run, reached 3,780 commits/s of PostgreSQL and 3,720 of etcd, with a p99 at the fixed rates of 3.4 and 3.7 ms. The goals are 80% and 76% of those rates, and about that p99, with three copies and a network. | [The log for bursts; earlier dispatch; assistants; constant polling](database-latency.md) |
| Discards on a loop device | The driver sends one at a time, and each is a commit of 0.46 ms. A server that does nothing [just meets the goals](bugs/xfs-discard-stalls-commits.md#the-floor-of-a-loop-device). | A reply before the commit, which loses acknowledged write-zeroes in a crash; trimming in batches, which the CSI driver does |

One design could meet the goals for discards with every reply durable. The tracepoint `block_rq_issue` shows the 128 discards that are queued behind the present one, and the server could commit them together.
It was not built: one stale event would zero live data, and it needs tracing rights in the node's container. Kernel NBD, the default where it exists, passes discards on concurrently like the socket.
