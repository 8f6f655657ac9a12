# Repair: owners pull, other holders offer

## Problem

Handoff, repair and rebalancing must converge under continuous puts, survive disks that return empty or old, and tell the status
when every block has three copies. No node can trust its own disk to say what it missed. The options below were compared by
reasoning; only the last was built.

| Option | Drawback |
| --- | --- |
| A log of missed puts | Says nothing about an old disk or a corrupt copy, so comparison is needed anyway |
| Every holder pushes what an owner lacks | Both remaining owners send everything, and an owner that loses a copy must get others to act |
| Owners pull; other holders offer hashes and then drop | Two small protocols, which share the code that copies |

With pulling, a block crosses the network once, the receiver throttles, and "this partition is verified" is local knowledge.

## Comparing

The store keeps a summary for each 16-bit prefix in memory, so an unchanged partition costs one small message per holder. A range
that differs is divided first to those buckets, then into parts of about 32 entries. A part is listed at once if the counts show
that most smaller parts would differ, which covers an empty node and a spare. A pass visits each range once and never waits for
equal summaries, which continuous puts would prevent. One pass is enough, because a completed put is either on all owners or on a
spare that offers it.

Cost that remains: after a reboot of a busy node nearly every bucket differs, so the node and one source per partition scan those
indexes in full. Only the missed blocks are copied.

## Orderings that a simpler draft got wrong

I found these by reasoning before the first test run, not through failures.

- A spare gets three confirmations under table 1 and pauses. Table 2 makes it an owner, and it confirms its copy to a former
  owner. Both then drop. So a drop runs under the table of its offer, and operations under different tables never overlap.
- An owner confirms an offer, loses its disk, and compares with the other owners before they have the block and with the spare
  after it has dropped it. So owners are asked last.
- A spare with the third copy dies or finds it corrupt, and the owner that lacks the block has seen no event of its own. So any
  holder's failure makes all owners compare, and a spare reports its losses.
- A node acknowledges a put, loses its disk and finishes its repair before the other two copies arrive. So the client repeats a
  put if it learns that one of its holders restarted meanwhile. It can learn that too late; see `pool-review.md`.
- Delisting three down holders would turn unknown into absent. They stay listed.
- Storing the installed table on the node would fail with an old disk. A node reads it from the catalog before it accepts a put.

## Scrub

Reading each referenced block by hash would make three random reads per reference. Instead each node reads its packs in sequence,
and the walk only asks the indexes. To tell a collected block from a lost one, rechecking against the newest root is not enough
when the same content is collected and written again. The walk pins its root, and checks at the end that the pin still exists.

## Result

`TestRandomFaultsUnderLoad -seeds 200` injected 2,000 faults, two at a time, with the next pair as soon as the status was
healthy. Each time, every acknowledged block had three copies with its newest stamp, and no read failed. It runs in simulated time,
where a test can inspect all stores at one instant.
