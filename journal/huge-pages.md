# The heap in huge pages

**Problem.** A node allocates every payload on the heap, and the runtime returns free pages to the kernel. A profile of the slowest 2% of commits at 5x had 170 µs of page faults in their own encoding, and 170 more in the threads that they waited for.
Go does not ask for transparent huge pages, so a system in the mode `madvise` gives it none.

| 5x on one machine with 32 virtual cores: commit p50, p99 in µs | Small pages | Huge pages |
| --- | --- | --- |
| Alternating runs of 8 s | 1,143, 4,223; 1,095, 4,159 | 991, 3,711; 959, 3,855 |
| Their reads | 587, 2,623; 563, 2,511 | 511, 2,127; 497, 2,319 |
| Alternating runs of 12 s, on a host that grew busier with each | 1,095, 5,247; 1,231, 5,407 | 1,079, 4,863; 1,295, 6,143 |

**Method.** The node allocates half of its memory limit once, without touching it, advises that range, and frees it. Advising the heap after it has grown would leave the work to `khugepaged`, which collapses 16 MiB in 10 s.

**Costs.** The kernel can make a released part of a huge page resident again, so only half of the budget, and at most 512 MiB, is advised. On a machine with fragmented memory, the first use of a huge page can wait for compaction.
That was not measured; `defrag=defer` in `/sys/kernel/mm/transparent_hugepage` avoids it.
