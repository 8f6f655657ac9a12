# The catalog with a week of backups

## Problem

Each backup wrote one pin per volume and snapshot, and etcd counts all remaining keys for every page of a range. With 4,000 volumes and
28,000 snapshots, listing the roots took 9.6 s after four backups, and the slowest of those took 48 s. A run with eight backups did not end within
200 s. All figures are single runs of `BenchmarkFleetCatalog` on tmpfs, on 32 cores with a load average above 120.

## Listings

Growing pages would give n log n, with large replies. etcd 3.7 has `RangeStream`, which counts nothing, and the voters of 0.1.0 already serve it.
The gains of the stream and of the next change were not measured separately; 28,000 snapshots alone took 458 ms before and 142 to 358 ms after.

The API listed and sorted everything again for each page. Snapshots are stored by volume ID but listed by name, so a page is no key range.
A node now keeps the rest of a listing for 10 s, and any other node can still continue from the key in the token.

## Roots of backups

| Option | Records after 168 backups (computed) |
| --- | --- |
| One pin per root and backup | 5.4 million |
| One pin per distinct root, with the time of its newest backup | 700,000 |
| One record per volume with all its roots | 4,000, but each backup rewrites all of them |
| Chunks of 8,192 roots per backup, from which the next backup removes those that it has too | About 340. Chosen. |

| Backups | 4 | 8 | 16 | 168 |
| --- | --- | --- | --- | --- |
| List all roots, s | 0.40 | 0.35 | 0.80 | 1.53 |
| Longest backup, s | 1.4 | 0.9 | 1.7 | 1.7 |

Chunks cannot be written in the transaction that reads each root. Checking the GC floor afterwards is not enough, because a cycle can raise it before
the listing and read its roots after. A hold that limits the sweep would waste a whole cycle. So a cycle waits 10 s for a pending backup and
then makes it start again. The backup now also comes from one revision.

A mark read the whole timeline again for each root. The walker now remembers complete subtrees: 60 successive roots with 5,793 distinct hashes
take 6,966 visits, against 122,634 in separate walks.

## Records that were permanent

A timeout alone would let a paused node apply an old request, so each deletion raises a fence.

- **Attempts.** A node cannot tell how long a request lay in its socket, so the bound must come from the client. Request IDs now start with a time, and
  a horizon refuses every ID up to the newest deleted one. A wrong clock costs only a refusal. Records of IDs without a time still never expire.
- **Move outcomes.** Both clusters must agree that the move is closed in their catalog and in all their backups. After a deletion, a destination asks the
  source whether a proposed move is open, and creates its record only if nothing was deleted in between.
