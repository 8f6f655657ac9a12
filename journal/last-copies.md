# Delisting a holder that may have the last copy

## Problem

One of 1,200 simulated seeds (321085, `-faults 80`) failed a scrub with one lost block. Two owners had been stopped for 30 s, and the third copy had a flipped bit.
The table replaced the two, and 90 ms later delisted them, because the reachable holders had passed on all that they held. The next get asked every holder and
returned "not found", although two intact copies were on the stopped nodes.

The release rule counted only the holders that are down. Losses were counted too, but afterwards, to start a walk of all roots. That walk then reported a loss
which the delisting had just caused. A unit test ("two replaced and one wiped") even required this result.

## Options

Compared by reasoning; only the last was built.

| Option | Drawback |
| --- | --- |
| Mark partitions as possibly incomplete | A new table format, so nothing for cluster version 1. Gets, scrubs and the collector each need a second kind of holder. |
| Ask every node that is not destroyed before "not found" | One dead node blocks each legitimate absence, which moves and catalog restores rely on. |
| Never delist a node that is only down | One dead node keeps the pool unhealthy until an operator acts. |
| Walk before the delisting | The replaced nodes stay listed for the duration of a walk. |

## Choice

An owner releases an unreachable holder only if the holders that are down and the nodes with unresolved losses are at most two. Otherwise a walk that finds
every retained block resolves the losses, and the release follows. Gets and scrubs are unchanged, because the table again lists whoever may have a block.

The owner must know of every loss that its copying has met:

- It reads the set of losses from the catalog after its pulls, not from its watch.
- A pull is repeated if the source had an unrecorded loss, or did not supply a block that it had listed.
- A node records its own loss before it releases itself, and the set counts for all partitions, because that node is then no holder.
- The store resets its serial before it drops a copy, so a crash cannot hide the loss ([older-disks.md](older-disks.md)).

A node that was released under this rule no longer enters the set. Three owners then had every block, and keeping it there would block the other releases of
three dead nodes after each walk. A delisted node is not asked again, even if those three owners later all lose their copies.

A review found that a walk which ended at a lost index page also released the holders, although it had not reached every block. It no longer does.

## Result

With this change and the scrub of older disks, both failed seeds and 205 new ones passed (17,854 faults in the new ones). A seed does not repeat the timing, so
the evidence is `release_test.go` and `serial_test.go` in `internal/data/repair`, whose eight cases of these faults failed before.
