# The cost of the safety fixes

## Problem

After admission, the memory budget, space reservation and the new checks, noisy runs suggested 4 to 10% more CPU per write than 0.1.0, and 15% less bulk throughput.

## Regressions and their fixes

These figures are from five nodes on tmpfs on a loaded machine. No change was timed by itself.

| Finding | Change | Effect |
| --- | --- | --- |
| `sync.Pool` keeps a buffer per processor and class, and there were four times as many large classes | One list of weak pointers per large class | For 2,000 MiB from ten writers, their node allocated 4.0 GiB in 12 to 13 collections, instead of 5.3 to 5.9 GiB in 19 to 22. 0.1.0: 4.2 GiB in 6, with over twice the memory. |
| A send buffer of 256 KiB exceeded the write chunk of 240 KiB | Equal sizes | None measurable: bulk writes still make a fifth more write calls than in 0.1.0. |
| Some processes, also of 0.1.0, had 64 MiB more resident, the size of the ballast | Release its pages | No such process among the next ten. |
| A voter allocated its disk reserve four times a second | Only after its files change, and every 10 s | It was 18% of an idle node's CPU, which was 30% above 0.1.0. |
| Six new loops woke an idle voter twelve times a second | Common phase, same intervals | Not measured separately. |

## Results

Five nodes, 32 AMD EPYC cores, one disk, nothing else running. Three alternating rounds, in order. Only the 1x and 10x runs lasted 60 s. `benchmarks/peak` ran with 1 s of warm-up and no prefill.

| Measure | 0.1.0 | All five changes |
| --- | --- | --- |
| 1x for 60 s: CPU µs per write, without the drain | 1,879, 1,898, 1,969 | 1,864, 1,903, 1,961 |
| Commit p50, µs | 843, 879, 947 | 839, 867, 927 |
| p99, µs | 2,191, 2,079, 2,303 | 2,015, 2,063, 2,207 |
| Longest, ms | 22, 14, 12 | 7, 8, 9 |
| 10x for 60 s: CPU µs per write until drained | 637, 655, 626 | **646, 680, 647** |
| Commit p50, µs | 1,743, 1,935, 1,775 | **1,759, 1,975, 1,831** |
| p99, µs | 5,311, 6,175, 5,535 | 5,247, 6,431, 5,791 |
| Longest, ms | 21, 48, 30 | 41, 30, 17 |
| Disk bytes per written byte | 7.66, 7.59, 7.64 | 7.68, 7.61, 7.63 |
| Ten bulk writers for 35 s: MiB/s | 169, 155, 154 | 225, 164, 153 |
| The small volume beside them: p50, ms | 107, 106, 115 | 9, 11, 14 |
| p99, ms | 297, 287, 281 | 132, 174, 199 |
| Idle voter with 30 volumes, for 25 s: % of a core | 2.86, 3.33, 2.78 | **3.24, 2.98, 3.28** |
| Resident MiB | 131, 129, 116 | 130, 131, 131 |

The next runs had only the first three changes. Each lasted 4 s on a volume of 2 GiB, and the bulk runs 10 s. The last row shows that only round 1 is a fair pair.

| Measure | 0.1.0 | Three changes |
| --- | --- | --- |
| Write + flush at depth 1: p50, µs | 534, 509, 670 | 485, 488, 728 |
| p99, µs | 1,175, 1,148, 1,837 | 1,209, 1,361, 2,986 |
| Writes/s at depth 128 | 34,429, 38,259, 25,012 | 35,123, 18,795, 27,789 |
| Their CPU µs per write | 160, 154, 192 | 159, 227, 192 |
| 1 MiB sequential writes, MiB/s | 364, 320, 199 | 338, 176, 260 |
| Cold read at depth 1: p99, µs | 659, 561, 1,253 | 659, 602, 1,073 |
| The same with a cached index | 502, 465, 1,057 | 444, 1,171, 938 |
| Cold reads/s at depth 32 | 41,288, 41,997, 22,850 | 42,964, 40,690, 20,609 |
| Ten bulk writers, MiB/s | 307, 301, 140 | **250**, 147, 170; with a budget of 4 GiB 273, 150, 162 |
| The small volume's p99, ms | 46, 54, 214 | 23, 93, 68; with 4 GiB 77, 159, 147 |
| Seconds that the cores waited for the host | 1, 0, 94 | 1, 124, 93 |

## What remains

- At 10x, a write costs 1 to 4% more CPU in every pair. The cause is unknown.
- An idle voter's mean CPU is 6% higher, within the spread of the runs. An idle node that is no voter was not measured.
- Ten bulk writers were 18% slower over 10 s, and no slower over 35 s. The memory budget lowers a node's tails from 512 to 216 MiB, so a burst defers less work.
  By calculation, that explains 30 of the 57 MiB/s.

## Wrong guess

The checks in each write were the first suspects. The differences in the profiles came from buffers and periodic work instead.
