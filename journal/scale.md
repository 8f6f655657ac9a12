# Scale: from 10 to 1,000 machines

Current figures and the method are in [docs/performance/scale.md](../docs/performance/scale.md). Every figure here is from one run.

## The first run was saturated

100 processes on one shared machine with a load average of 300 gave only lease expiries, so the work moved to separate
one-core machines. At 208 writes/s per node, commit p50 and p99 were 57 and 479 ms with 10 nodes, and 289 and 2,408 ms with 99.
The node used 28% of the core, the tunnels 28 to 30% and the hypervisor 10 to 15%. All later runs used 52 writes/s.

The overload showed three reactions that add load or noise:

| Symptom at 99 nodes | Change |
| --- | --- |
| 30 catalog failovers per second, each canceling a node's calls and watches | The probe hedge follows recent latency, from 100 to 600 ms. Under bursts at 400 nodes there were 0.13 per second; that is a different load, not a paired comparison. |
| 136 warnings of a clock step, with no step | The warning requires a step beyond the error bounds. |
| A fifth of all copies went to spares and were handed off again | None |

## Put messages in flight

A destage batch is one message per owner, and all were started at once. Four groups of 22 nodes in one 99-node cluster ran simultaneously:

| Commit p99, p99.9, ms | No limit | Four messages in flight |
| --- | --- | --- |
| BBR | 54, 159 | 25, 70 |
| CUBIC | 49, 213 | 35, 102 |

The limit is now four per core. A message frees its slot after 20 ms, so a dead peer does not block the others. It cost 5 to 11% more CPU per write.
BBR's pacing was a wrong guess. Other limits were not tried.

The limit was not enough: p99 is 8 to 9 times higher at 400 nodes than at 10. Put messages and pool syncs per node grow tenfold,
and the generator's own p99 delay grew from 1.6 to 12 ms, so the cores were contended. The run also included first connections to
most peers. These causes were not separated.

## A restore refused without a clock step

The overloaded cluster recorded 48 s as ambiguous. A node reports a step when the midpoint of its estimate moves by 2 s.
A probe's 500 ms timeout should keep that below 250 ms, but it did not cover a process that is descheduled after the reply.
`TestProbeThatSpansAPauseIsDiscarded` shows an error bound of 2.5 s after a pause of 5 s. Such probes are now discarded.
This is the only cause that reading the code found; the run's logs do not prove it, and the run was not repeated.

## Open problems

1. **Overload feeds itself.** When 400 generators read back and deleted their volumes at once, and during the next two minutes, the machines logged
   3,508 lease expiries. One cluster later stayed unavailable. Candidates: a liveness timeout that grows when many nodes expire
   together, no repair comparison after an expiry without a restart, and a cluster-wide limit on recoveries.
2. **Messages per batch.** Destaging all of a node's volumes together would share messages and syncs.
3. **Sequential reads** fall from 46 to 7 MiB/s between 10 and 192 nodes, at depth 1.
4. **The first table is published too early.** It had 24 of 99 nodes, and the second had 62,048 former holders. Cold starts took 16 s for one
   cluster of 400, and more than 40 s for the other and for that of 192.
5. Idle connections are never closed, a status asks every node, and each membership change rebuilds the snapshot. Their costs were not isolated.
