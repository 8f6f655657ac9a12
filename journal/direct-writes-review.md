# Review of direct writes

The method was reading the code and `models/gc.pml`, and a test for each fault. The review found no interleaving that loses an
acknowledged write, reorders requests or breaks the restore prefix. No cost below was measured.

## Faults

| Fault | Fix |
| --- | --- |
| Only a manual scrub published the logs first. The walk after three disk losses missed blocks that only a log named, and the cluster became healthy. A later publish does not read those blocks. | That walk publishes first too, and does not start until that has succeeded. |
| The hold's generation rose only with a direct put that met its timeout. On an overloaded pool, one busy volume kept GC from deleting any newer garbage in the cluster. | Destage's puts raise it too. |
| A sequenced reference was charged about 300 bytes per block, but kept its data until the acknowledgement. With a stalled log and a working pool, a budget of 128 MiB allowed about 1.7 GiB. | The data is charged until the acknowledgement. |

The first test of the hold required that it still existed, and failed once under load. A hold may also end, when an extra flush
has published everything, so the test now checks the sweep limit. That failure was not reproduced.

## Suspicions that were wrong

- No cycle follows the end of a hold, because the roots are unchanged. Held blocks count as recent, which makes a cycle due.
- Another node ends the hold between the writer's repeated put and its confirmation. The log is closed then, and the transaction
  that opens a segment compares the hold's ID again.
- A paused node publishes references whose hold has ended. The hold ends only after a publish, so its root is outdated.
- An overdue put reads a buffer that the log stamps or recycles. The log gets a copy, and the put counts as a user of the buffer.
- A staged write gets an earlier stamp than a barrier that omits it. Stamps are taken at sequencing, in the order of arrival.

## Left as it is

- The hold of a log that cannot be recovered stops the deletion of newer garbage in the whole cluster, until the log is salvaged.
- A full pool can keep a log from being published before the walk, which then misses its references.
- The model has one block and one writer. Only tests cover the hold that a new epoch inherits.
