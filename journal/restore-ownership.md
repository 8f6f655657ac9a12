# Owners of volumes after a catalog restore

Reversed by [Ownership is recorded](handover-records.md).

## Problem

A restored source removed every volume that a peer had ever imported. One that had moved away and back was then in no cluster, and so was
one whose destination was restored to before the import. A destination restored into a hydration asked a released source for its snapshots forever.

## Finding the owner

| Option | Outcome |
| --- | --- |
| Follow the chain of moves by volume ID | Rejected. The source never learns the destination's ID, a restore breaks the chain, and a second restore can revive a branch that the first found dead. It also needs every outcome forever. |
| A new lineage ID in the volume record | Rejected. A peer on 0.1.0 drops it. |
| Ask all connected clusters who has a volume with this name and creation time | Chosen. Both fields already survive moves, also through 0.1.0. |

The creation time alone does not suffice: 4,000 volumes created within 10 s share a nanosecond with a probability near 0.001.

Two clusters may be restored at once. Each first merges its peers' moves and creates every candidate, and only then answers claims, so each sees the
other's copies, and both order them alike. A volume in a cut-over makes the asker wait, because counting it as owned could let two clusters remove theirs.

## Repeating a lost import

Both sides keep a manifest of each move. The destination adds the imported roots to its newest backup, since both clusters would otherwise collect
them. At first only the root pages were read, to let volumes attach sooner. A partly collected root then replaced an intact copy, and its hydration
never ended. The merge now walks each root whose source is released, and asks the owners for presence without payloads. Dropping an incomplete import
was rejected: three lost disks can take a few blocks of the only copy. It is kept without a hydration, ranks below every complete copy, and removes none.

A restored source cannot know every root that the destination still needs, such as a deleted snapshot with a clone. It therefore sweeps nothing until
that hydration ends, and the destination walks its own roots as well as the source's list.

## What the table of scenarios found

`TestCatalogRestoreLeavesOneOwnerAndNoOpenMove` runs three clusters in virtual time, at about 0.3 s of CPU per scenario.

- A backup taken while snapshots were staged for a move that was then refused retained unreadable roots, which stopped GC.
- A backup of an empty cluster left no record, so later imports were not retained for it.
- A pull that joined a failed fetch recursed until the stack overflowed.
- In a chain a, b, c with nothing hydrated, a restored b lost its move from a 0.1.0 source. It now finds that move through c's manifest.
- If a and b are restored together in that chain, no cluster remembers the first move, and a removed the only blocks. It now keeps its copy under
  another name. That left c unable to hydrate. A second round of merging seemed necessary, but a confirms nothing and collects nothing until b has merged, so b
  asks it during the merge to serve a replacement move. That has a new ID, because a may have aborted the first one.
- That rule also renamed a copy, in one of 5,280 scenarios, when the owner was only verifying a repeated import. Such a move is now marked.

The whole-cluster simulation then met collected roots in 2 of 240 seeds, both at cluster version 1. Reading the code gave three ways to that. An adopted move pinned
a root that the source had already collected. A backup could hold a hydrating move without its pins. And a backup was invisible to an import between its listing and its first pin.
Another seed lost a volume whose cut-over ended while such a backup ran, when both clusters were then restored. That backup now starts again.

## Omitted peers

Adding names at `cluster restore` would give the voters different files. Instead each node keeps the names and revisions of all peers on its disk, and
reports at its start those that are newer than the backup. Storing the credentials too would save a `cluster pair`, but could revive an ended pairing.
Disks of 0.1.0 have no such file, so the command reads the old replica. Taking every peer from it blocked restores in which no volume of the
backup had moved, so it takes only the destinations of such volumes.
