# Counting copies after 0.1.0, and across restarts

## Problem

In 0.1.0, a put to one name could be confirmed by another process. After three of eight nodes rotated their addresses, `test/upgrade` found a block
with two copies in a 16 MiB volume under a healthy status. Such copies and their GC stamps can be on nodes that are no holders of the partition.

## The recount

The restarts of a rolling upgrade already compare every partition, but a remaining 0.1.0 node can miscount after them, and no comparison shows
a block without any copy. A full scrub would show both, but reads every pack. The recount instead repeats the work of a start on all nodes
after the rise, counts it as degraded, and then walks the roots.

Unpublished log records needed no new step. Every segment from before the rise with a 0.1.0 member has a member that has restarted, so the
status already waits until it is published. Up to two misdirected members of a segment act as lost disks, which a recovery tolerates. With three and
a dead writer, the log at first counted as lost. But the segment has the boot ID of each real holder, and a seal tells whether a directory has seen a boot ID.
So a recovery, a read or a salvage searches all nodes for it before it reports or accepts a loss. That search at first skipped the nodes that are down. If the last holder had restarted and was down
again, the log was reported as lost, and a salvage discarded it. It now waits for those nodes. Segments opened at cluster version 2 are marked `Verified` and need no
search, so an unrelated dead node does not delay their salvage.

## Pausing nodes that cannot be told to pause

| Way to stop a 0.1.0 coordinator | Drawback |
| --- | --- |
| Write `restore/unconfirmed` | A 0.1.0 node that starts takes it for a restore, aborts moves and clears it |
| A false volume with a GC hold | Visible to users, and stays after a rollback |
| A report with a huge duration | Does not stop `cluster gc`, and stays after a rollback |
| Upgraded nodes refuse `gc.begin` | The coordinator excludes them and sweeps the others |
| They refuse it with "stale table" | None found: the coordinator abandons the cycle, and no state remains. Chosen. |

That refusal is delayed by 2 s, because each new attempt raises the floor, which makes slow publishers put again.

For handoff, an upgraded owner stores what a 0.1.0 node offers and then answers with an error, so the sender keeps its copies. Three cases would
have blocked the upgrade itself and are exempt: a 0.1.0 sender with a degraded partition, which stays unhealthy until its offers succeed; a
draining node, which may be the last old one; and, after the rise, a full node, which cannot take a copy until garbage is deleted.

## What failed

The first version stayed unhealthy until a walk was conclusive. The stored 0.1.0 cluster of `test/formats`, which has an open move whose source
is down, then never became healthy. All local blocks have three copies at that point, so this is now a warning, and the walk is repeated each
minute. The first walk waits 2 s for a source, instead of the scrub's 30 s.

One run of the test with lost blocks never left its setup: 0.1.0 reported a restarted log member that had not restarted. A writer with a
misdirected connection records the boot ID of the process that it reaches, and keeps that segment. That would also stall the runbook, and no other node can close the
connection, so upgraded nodes report it as a warning while every process that holds the log runs. My first guess, that a lost index page had failed a
publish, did not fit, but showed another stall: such a failure skipped the walk that would report the loss. The walk now runs regardless.

## Other counts

The transport guarantees that a reply comes from the process that the caller's view names. Each count was then reread for a node that
restarts between two steps with an empty, older or cloned disk.

| Count | Result |
| --- | --- |
| Put | **Gap.** A client with an outdated view reaches a replaced process that still runs, after its successor has compared. See below. |
| Stamp raise | **Gap.** It counted an owner that was known to have restarted since its reply. It no longer does. |
| Status | **Gap.** After a catalog restore, all copies of a block can be on nodes that are no holders, and the status was healthy before they were offered. They now count as degraded. |
| Absence | A process has no table, and so answers no search, until it has registered. A wrong result needs all three copies gone. |
| Marks | A session ID is random and in memory, so no other process can sweep with it. |
| Sweep on an older disk | It may delete a copy with an old stamp, but the partition is degraded until a comparison has copied it again. |
| Handoff | An owner that loses a confirmed copy compares with the sender before the other owners, so it misses none. |
| Delisting | It needs all three owners or the empty holder itself. A holder that returns with an older disk offers what it has. |
| Scrub | Lookups only select the blocks to put again. Only a search reports a loss. |

For puts, I considered sending the boot IDs of all targets with each put, which the other targets cannot check if they are cut off too. Making a
successor wait for all nodes would keep the pool unhealthy while any node is down. Instead, a node that learns of a restart sends the successor
the age of its last counted put under that name, and the successor compares again if it is younger than the process.

A client that crashes never sends that message, which left two copies under a healthy status for up to 6 hours. The successor therefore tracks every
process that ran at its start, and compares again if one of them is replaced or delisted.

| End of that tracking | Verdict |
| --- | --- |
| The client is up 40 s after the start | Built first. Wrong for a client whose view lags for longer while its heartbeats arrive. |
| None, with a check of boot IDs in each publish | Not built. Direct writes are acknowledged before any publish, and a put can count every node. |
| Never | Not built. Each restart of a rolling upgrade would make all nodes compare. |
| The client confirms that it knows the successor and has sent its age | Chosen. One message per pair of nodes after a cold start, at ten per second and node. |

The reports of a status are not one snapshot. An owner could report before a spare passed it a loss, and the spare afterwards. A second round would double
the cost of every status, so a report has the age of the node's last such transfer, and the query is repeated if that falls within it.
