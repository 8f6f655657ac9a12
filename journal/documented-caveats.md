# The documented caveats of release 0.1.0

The documented mount of a view hid synced files, so every warning, limit and assumption of the manual was judged by one question: is it a wrong
result, a loss or a leak under default settings? If so, a note does not excuse it.

## Faults that were fixed

| Caveat | Fix |
| --- | --- |
| A view is mounted with `noload` or `norecovery`. | [The node replays the journal.](view-journal-replay.md) |
| A view lasts until it is detached. | [It ends with its volume.](erasure.md) |
| `cluster gc` compacts fully only while idle, and direct writes keep garbage for a cycle. | Neither holds after a purge. |
| An unreadable sector, disk or log file counts as lost. | [Only after a timeout.](storage-errors.md#errors-that-pass) |
| A loss can stay hidden until a scrub. | Corrupt copies on three nodes start the walk of all roots, as three lost disks do. |
| Flipped bits count as a loss until a scrub. | The weekly scrub was automatic already. One bad copy now starts it, a failed one is repeated, and restarts no longer starve the newest packs. |
| A crash can leave a temporary file. | A later write of the same file removes it. |
| A corrupt `identity` file is written again. | It has a copy, and data without either is refused. |
| A corrupt `revocations` file counts as empty. | It has a copy, and a failed save is repeated. Refusing all connections instead would block a cold start. |
| Attempt records never expire. | They expire. |
| A repeated `clone` or `snapshot create` keeps the earlier instant. | Without `--at`, it fails once the copy is an hour old. |
| A CSI rollback stays `Running` after its controller died. | It turns `Failed` after about 2 minutes. |
| An interrupted group restore must be repeated with its printed instant. | The same command finishes it. |
| A source lists only its peer's newest 10,000 imports; `--peers` can omit a cluster. | The list is paged, and nodes remember their peers. |
| Move outcomes never expire. | Those beyond the newest 10,000 per peer expire. |

## No faults

| Caveat | Reason |
| --- | --- |
| A disk keeps what it has synced; monotonic clocks run at nearly one rate; nodes do not lie. | No software can check these. |
| T is cluster time, and as exact as the voters' clocks. | A definition. |
| Instants around a clock step are refused. | A refusal is no wrong result. |
| Flipped bits that nothing has read leave the status healthy. | Only a read can find them. |
| An image from a disk's last 5 s is not recognized as older. | The restart repairs it. It can hide a loss only among three at once. |
| A scrub beside GC counts garbage as repaired. | The copies are real and the next cycle deletes them. A node now finishes its sweep first, which makes it rarer. |
| `block get` of an unknown hash waits for a holder that is down. | The alternative is a false absence. |
| A lost log keeps newer garbage until it is salvaged. | Its blocks may be acknowledged writes. The status names it. |
| A node that is down keeps its garbage. | A later cycle deletes it, and `cluster gc` warns. |
| A removed machine that boots joins again. | It counts as a new process with an older disk. |
| Without the catalog, `volume_count` is zero. | `catalog_available` marks it as unknown. |
| A clock step that no process survives is unknown. | A step back is refused through the stored time. A step forward equals a longer outage. |
| The newest backup pins its history without a limit. | An expiry would make the only backup unrestorable. |
| A catalog restore leaves `catalog/backup`. | It is deleted once the catalog runs. |
| A catalog restore leaves `replica.before-TIME`. | It may be the only copy of newer records, so the status names it until an administrator deletes it. |
| Findings are estimates. | The manual gives the misses, and a restore can be undone. |
| `NO_HOLE` reserves nothing, and a full pool gives `ENOSPC`. | An error, with no loss. |
| The audit log has one bounded copy; no encryption at rest; one node credential; no command lists views. | Missing features. |
| Stalls, slow collections and slow catalog disks | They cost only time. |

## Faults that are open

| Caveat | Kind |
| --- | --- |
| A crash during a resize fails the requests in flight on kernel NBD. | Outage |
