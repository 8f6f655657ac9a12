# Catalog backup

## Problem

A plain etcd snapshot stops being restorable within one GC cycle. Every publish replaces a volume's root, and the pages that
only the old root names are garbage at once, whatever the retention.

## Options

| Option | Outcome |
| --- | --- |
| Suspend GC while a backup exists | A forgotten backup fills the pool without bound. |
| List at one revision, then pin those roots | Unsafe. A cycle can read its roots between the two steps, after a publish. |
| Read and pin each record in one transaction | Chosen. Volumes are copied at slightly different instants, and each is a consistent prefix. |

Cluster version 2 [replaces the pins with root sets](catalog-growth.md).

The copy omits the pins of other backups. They may have been released since, and one unreadable root stops every GC cycle.
It omits log segments too, because members free them within seconds.

## Restore

Nodes keep epochs and GC stamps from after the backup. Adding a constant to the counters repeats values when one backup
is restored twice, so they continue from the time of the restore instead.

Loading the records through the client API would expose a half-filled catalog to the garbage collector. Each voter therefore
builds the same database offline, and the group starts from it.

The same reasoning found a hazard that involves no backup: if all five voters lose their disks, they create an empty catalog, whose
first GC cycle would delete every block on the other nodes. Each node now stores the catalog's ID and refuses any other.

## A forgotten backup

One backup, such as the upgrade runbook takes, pins a whole retention of history until the next, and nothing showed that. An expiry would
make the only backup unrestorable. A status cannot list the pins, of which each backup has one per volume, but a GC cycle reads them anyway.
Its report has the time of the oldest, and the status names it after 8 days.
