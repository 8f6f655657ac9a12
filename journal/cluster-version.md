# The cluster version

Its support for nodes of 0.1.0 in a running cluster is reversed by [Cluster version 3](cluster-version-3.md).

## Problem

Release 0.2.0 changes formats, and 0.1.0 has no notion of a version: it records none, checks none, and drops unknown fields when it rewrites
a record. The new release therefore has to detect the old one, and later stop it, using only what the old code already does. The options were
compared by reading 0.1.0; the chosen ones are tested against its binary in `test/upgrade`.

## Where a node records what it supports

| Option | Drawback |
| --- | --- |
| A field of the node record | A 0.1.0 node erases it whenever it sets another node's voter flag or state |
| A field of the liveness record | Nothing is known of a node that is down, so an upgraded one would hold the version back |
| A record of its own, with the boot ID | One more key per node. Chosen. |

A rollback needs no cleanup: 0.1.0 registers a new boot ID, and the support record no longer matches it. Each node tries the rise right after
it registers, so a new cluster needs no special case: its first node is all of its nodes.

## How 0.1.0 is stopped

It exits on a catalog value with an unknown format byte, and on an unknown layout version of its directory. The rise uses three such places.

| Place | Stops |
| --- | --- |
| The layout version of each directory | A start on an upgraded disk, before any other file is opened |
| `identity/catalog`, rewritten with format byte 2 | A start on an empty or old disk, before it registers |
| `member/version`, with format byte 2, under the prefix that every node watches | A process that had passed both checks when the version rose |

The transaction of the rise is conditional on every known node record. It cannot be conditional on the absence of other keys, so a new 0.1.0
name may register at the same moment; the third place stops it before it runs a volume.

## Restores

A backup from before the rise has version 1, while the disks have later formats. Setting the version in `cluster restore` would be wrong for a
cluster that is restored in mid-upgrade. Instead each node raises the catalog to the version on its disk when it registers. The first draft
kept that version in a file of its own; the layout version replaced it, because that has two copies and 0.1.0 reads it.

## Moves

`move.check` already carried a protocol number that 0.1.0 compares for equality. It now means the cluster version whose formats the move
needs. No format of version 2 is needed, so it stays 1.
