# Replacing machines one by one lost blocks

A script added a node, waited until all passed `/readyz`, and ended an old one with its disk, three times. That lost 66 blocks: nothing that automation waits for reflected the missing copies.

**Fix.** `node ok-to-stop` computes the answer from the replies of all nodes. In Kubernetes, the CSI controller keeps a guard pod on each machine under a disruption budget, and restarts outdated nodes itself. A node that starts without blocks fails `/readyz` until it has seen the cluster healthy once. A file keeps that wait across restarts; the first version had it only in memory, which a test with a restart showed.

| Rejected | Why |
| --- | --- |
| A disruption budget on the DaemonSet | `kubectl drain` and node pools never evict DaemonSet pods, so it would protect nothing. |
| Readiness that follows `healthy` | A rolling update deletes unready old pods regardless of `maxUnavailable`. One failed node would restart all others at once. |
| Readiness that waits for `healthy` after every start | The same after a cold start, and it does not hold back the first pod of an update. |
| Releasing the guard of a cordoned machine | It would permit draining a zone at once. But a node pool may cordon all machines first and then drain in its own order, which deadlocks with ours. With a budget of one, the API server admits whichever comes first. |
| Guards from a Deployment | The replacement of an evicted guard stays pending, an autoscaler adds a machine for it, and that machine needs another replica. |
| Tolerating problems in partitions that the named nodes do not hold | At 400 nodes a node has about 820 co-holder slots, so it shares a partition with most others. The simpler rule refuses little more. |

**Cost.** One idle pod per machine. The controller may create pods in a privileged namespace, so an admission policy restricts it to idle ones. `kubectl rollout status` no longer applies to the nodes. A guard that is bound but not started yet can be evicted without the budget.

**Tests.** `TestDrainsAndUpdatesWaitUntilTheNextStopIsSafe` (real API server, controllers and `kubectl drain`), `TestOKToStopAndReadinessWaitForMissingCopies`, `TestWholeZoneCanBeStoppedButNoFurtherNode`. The script loses blocks on 947b04c, and now stops at a node that is not ready.
