# Operations: audit log, snapshot deletion, health metrics, packaging

## Audit log

One unsynced file series of 128 MiB held every record, so a revoked credential could evict the record of a purge by repeating
denied requests.

| Option | Problem |
| --- | --- |
| Rate-limit denials | Only delays the eviction. |
| A second series for denials | A handler can deny a request after its start is logged, and a `csi` credential can repeat a harmless change. |
| Series for denials, for attempts, and for the changes of each role (chosen) | Up to 640 MiB per node. A role can still evict its own records. |

An audited request now costs two syncs. Their effect on command latency was not measured.

## Snapshot deletion by the CSI role

Refusing the deletion of an old snapshot would leave its VolumeSnapshot undeletable. Making every deletion recoverable would stop
`snapshot delete` from freeing space or a name. So only that role's deletions set a deletion time in the snapshot record, which GC, moves and
backups already carry.

## Cluster health as a metric

A status queries every node, so computing it on each would be all-to-all. One elected node would be silent when it dies together
with the catalog quorum. The five voters compute it, only while scraped, and in the background because a status takes seconds when nodes are down.

## What trying the runbooks found

- A drained node exits with status 0 and joins again when it is started, so `Restart=always` alone would undo `node remove`.
- A shutdown with a mounted device took over 5 minutes and left the file system unclean, because systemd stopped the node before the unmounts.
  An order before `remote-fs-pre.target` covers only mounts with `_netdev`, and no container's copy. An order before `local-fs.target` is a cycle, because the node needs
  the network. The unit has the first, and an `ExecStop` that unmounts the rest and waits for the devices' users. `test/release/systemd` covers it.
- The README restored to `5s ago` a volume that was younger than that when the commands were pasted.
- With 16,384 partitions, a nearly empty cluster took 9 to 19 s to be healthy after each restart, on a saturated machine.
- `--retention 3M` meant three minutes, where systemd and many users mean months. Only retentions refuse it: elsewhere the mistake loses nothing.
- A read-only view on a drained or destroyed node kept its pin, which has no owner, forever. The scan for orphaned pins now ends it.
- `varve verify` assumed one clock, which gives false violations on separate machines. Measuring the offset would trust the clock under test, so it asks for the value there.

## The format fixture

The first fixture had one volume, whose index fitted in few pages, and no move, backup or configuration file. Catalog records are CBOR maps
keyed by Go field names, so a rename would read as zero without an error, and no fixture holds the fields that exist only briefly. The manifest
therefore also lists every stored field, found by type-checking the source. Extending the version test found that a replica with an
unknown version counted as corrupt, so that a start would have replaced it.
