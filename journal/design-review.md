# Design review before the first release

## Method

`deadcode` found nothing, because it treats the exported methods of a type that reaches an interface as callable by reflection. A type-checked count of the reads and
writes of every field and method, apart for product and tests, found the dead code below. A search for repeated lines found only
declarations; the repeated logic was found by reading. `node`, `api`, `client`, `config`, `pool`, `repair`, `gc`, `blockstore`, `placement`, `membership`,
`migration`, `devcluster` and most small packages were read in full. The others had only the mechanical checks.

## Changed

| Finding | Change |
| --- | --- |
| Three mechanisms existed only for tests, so those tests missed the product's path: `blockstore.Store.Get`, pruning in the index walker, and a second restore of several volumes in `volume.Manager` | Removed. The store's fault tests now read through `GetMany`, and found no new fault. |
| A put was counted at its start, so it could be stored after the last [serial](pool-review.md) | Counted after the store |
| Gets were in two counts of foreground load | The pool counts only puts |
| A history dropped events beyond 10,000 without saying so | `omitted_event_count` |
| The limit of refused moves was an `INTERNAL` error | `FAILED_PRECONDITION` |
| Copies of the ID parser, the loopback test and the wait for a channel | One each |
| Unread fields, an unset option and test-only methods in eight packages; three files with two jobs | Removed; split |

## Left

- Repair yields to puts and the block store does not. Both use one detector and the node's request count. Making the store yield
  to puts would slow compaction beside destage and hydration, and would void the measurements of [background-work.md](background-work.md).
- `nbd.Client` has trim, flush and extent calls that only tests use. They test the server. Some configuration fields only shrink sizes or replace a clock for tests,
  and four fields of `writelog.SendPolicy` are never set. A few statistics are read only by tests and experiments.
- `gc.Report.GarbageBytes` and `catalog.AttachedVolume.Attachment` are stored and never read. Removing them would change the stored format for a few bytes.
- `volume.Backend` repeats `nbd.Backend`, because `nbd` is in a higher layer.
- The node and the block store each sum the sizes of the disks. The store's sum is zero during a recovery, which must not become a placement weight.
  The node's includes an unreadable disk that is still mounted.
- A crash inside `atomicfile.Write` leaves one small temporary file, which nothing removes.
- The longest function, 70 lines, declares the flags of `node run`.
