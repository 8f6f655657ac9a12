# Segment switch and recovery

## A member that has forgotten a segment

If the first append created a segment, a member that had freed it would accept a deposed writer again.

| Option | Cost |
| --- | --- |
| Tombstones, or an epoch per volume | Unbounded state; an epoch does not cover a recovery under the same epoch |
| The member reads the catalog at the first append | The catalog is on the acknowledgement path |
| **Open the segment on each member before the catalog lists it** | One round trip and sync per segment |

With the third, an unknown segment is always refused, so seals need no storage. The open request also returns the true boot ID
and excludes paused nodes and stalled disks without a failure detector.

## Switching without a stall

The two members that failed may be voters, so the transaction that lists the next segment can take seconds. The old segment
takes appends until then, and the new one's `First` is only a lower bound. At the switch, the writer sends its unacknowledged
batches again and ignores further replies from the old segment. A second transaction records the switch point. A recovery in
between starts the newer segment at the first record that it finds there.

Batches are never split or merged once sent, and a log can only end where a batch ends. The store therefore indexes batches,
not records, and never parses a body.

## Restoring three copies

After a member is lost, the writer switches and asks for a destage. Logging the unpublished records again would also work while
the pool is full, but it would put up to a whole log budget ahead of new writes, during a failure.

A recovery copies only records after the durable sequence that appends carry. Without that hint, two dead members would make
the whole tail look uncertain. A three-member segment with a dead member cannot hold three copies, so copies may go to other nodes.

## Evidence

`TestRandomFaults` runs in virtual time, about 0.4 s of CPU for 60 steps of crashes, old disks, cuts, delays, lost catalog
replies, takeovers, competing recoveries and repairs. 3,000 seeds gave no violation. Each of the four seeded defects was detected
within nine seeds.

`models/log.pml` has seven instances, the largest with 5.2 million states (22 s), and 13 mutations that each fail. Two drafts
were wrong. Leases together with appends took 16 million states, so they are separate instances. Removing the revision check
gave no counterexample with one recovery; it needs two, and the property that a closed end never changes.

## Two recoveries of one log

After a writer's machine died, the coordinator and a command often recover its log at once. If one published and freed the records while the other
was about to read them, the second got a miss from every running member, and then waited for the dead one without limit. A test of clock steps hung
in this way in about one run in 30. Fault campaigns could not show it, because their nodes return within 15 s. Every wait for members now also watches the volume record.
That includes a purge, which frees the log without publishing it.
