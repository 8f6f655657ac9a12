# A promotion renames the source's volume

## Problem

After a promotion, the source must never accept a write under the volume's name again, and must keep the writes that the standby lacks.

## Options

| Option | For | Against |
| --- | --- | --- |
| A flag `Superseded` in the volume record | The name stays | Every command that attaches, restores, resizes or moves needs the check, and fail-back needs a rename anyway |
| Rename, new lineage and hold, in the transaction of the fence (chosen) | A restored catalog already treats a copy that another cluster owns this way. The name is free for the reverse standby. | A workload at the source sees "not found" |

The grant names the volume by ID, so it outlives the rename. The standby can therefore fetch one more head after the fence, and a promotion with a running source loses nothing.

## The instant of a group

There is no record of a group. The first member's transaction stores the instant and a hash of the names, and the others follow concurrently.
Without the hash, a selector that also matches a standby promoted on an earlier day would have taken that day's instant for all.

## Records outside the catalog

The first version stored a promotion only in the catalog. A restore then lost the promoted volume without a word, a restored source that was
unpaired confirmed its fenced volume again, and a source that had lost its grant answered "stopped", which ended the calls for its fence.

| Option | Against |
| --- | --- |
| Ask the peer after a restore | The peer is usually the cluster that has burned. |
| An intent before the transaction, as for a move | A move's intent has a peer that decides it. An intent of a promotion that then failed would promote the standby in a restore months later. |
| A record after the transaction | The volume can be attached, and even moved on, before the record exists. |
| The transaction creates the volume unusable, the record follows, a second transaction frees it (chosen) | One more commit for each volume |

So a record always states a fact, and the replay is a set difference: the events on the nodes that the catalog lacks. A standby returns empty.
Recording its heads would cost a synced file on five nodes each second.

`cluster status` counts the copies of all records from 64 digests per node, and lists keys only where fewer than three nodes agree.
It counts twice, 500 ms apart, because a save in progress has one or two copies.

## The last fence of a group

A promotion waited until each standby had the instant of its own fence, and then took the least watermark. If the catch-up call of an early member failed, that rolled back acknowledged writes
of a member with a later fence, although the source was running. A second reader found it in the code. Every member now waits for the last fence.
