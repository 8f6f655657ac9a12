# Space reservation

## Problem

Release 0.1.0 learned of a full pool from a failed put, after it had acknowledged the writes. Each node guessed its log budget from its own disk,
but every volume could exceed that by 2 MiB and one request. After 50 volumes had filled 1,000 MiB disks, 49 restores were refused for good, because a restore
first publishes the tail. Fifteen writes of 32 MiB filled 300 MiB disks with logs alone. One volume that rewrote itself stopped all others.

## Options

Only the chosen ones were built. The others were rejected by reasoning, so they have no numbers.

| Question | Option | Result |
| --- | --- | --- |
| Who grants space | Each holder, in its put replies | State per pair of nodes, nothing for a writer that has yet to put, and a full owner blocks although a spare has room. |
| | A counter in the catalog | Transactions in proportion to the write rate, and acknowledgements would depend on the catalog. |
| | **An unstored ledger on one voter** | One small message per node every 2 s, or every 100 ms on small or nearly full disks. It sees all disks, so it can model the spares. |
| Restore on full disks | Order it after the sealed, unpublished tail | A new stored state that reads, clones, snapshots, moves and GC must all understand. It still needs space for index pages. |
| | **Make every tail publishable** | No other code changes. The ledger covers the cluster's own writes, and spare packs cover other programs. It costs the size of the log again. |
| Other programs | Delete a large allocated file on demand | The other program can take the space first. |
| | **Rename an allocated file to a pack** | The space is never free. Up to half of a 4 MiB spare pack can stay unused. |
| Whom to refuse | Ratio of recent to usual rate | A refusal lowers the ratio, so the volume returns and fills the rest. An idle volume's first write has an infinite ratio. |
| | **Bytes beyond twice the usual rate, against a bound that falls with the free space** | One order across the cluster with no per-volume message. A refused volume is judged by its rate at the refusal while it keeps trying. |

A volume that has always written flat out has no excess. A second bound therefore refuses whatever would fill the rest in 10 s.

The first version subtracted the reservations from the free space for these bounds. Blocks that are stored but unpublished then count twice, so a volume
could be refused and then accepted again after its publish. The bounds now use measured space. Reservations are at most half of it, which limits the overshoot.

## Results

Single runs of five nodes on tmpfs, on a loaded machine. Overwrites filled 1,000 MiB disks with 3,560 to 3,760 MiB of pool files in all. Then 50 volumes were restored in 0.7 s,
and 1,000 in 6.7 s. Writes resumed on the same connection 0.4 s after another program's files were deleted. The cost per write was not measured.

## Limits

- Without a ledger, a node falls back to a sixth of its own free space, so that a partial partition does not stop it. Only the reserve and the spare packs protect the tails then.
- A client's pipeline is unknown to the server. A refusal extends to later data writes for 500 ms; a discard that is still in the socket can follow it.
- A tail on disk needs no change of the protocol: `Measurement.Free.LogBytes` is already disk space. Only the usage that the writer reports is a memory estimate.
