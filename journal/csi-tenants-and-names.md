# Tenants and names in the CSI driver

## A rebound volume exposed its history

An administrator zeroed a retained PersistentVolume and bound it in another namespace. `varve.io/rollback-to` then returned the first
tenant's data. The driver checked which volume a claim may reach, but not from when.

| Start of a claim's history | Why not |
| --- | --- |
| Compare the `namespace` label | A namespace can be deleted and recreated for another owner. |
| The claim's `creationTimestamp` | A claim can wait in `Pending` while the earlier tenant still writes. It also compares two clocks, in whole seconds. |
| The PersistentVolume's `lastPhaseTransitionTime` | Two clocks again, and a patched `claimRef` need not change the phase. |
| The first mount by the claim | `NodeStageVolume` does not name the claim. |
| **Cluster time when the controller first sees the claim's UID in `claimRef`** | Chosen. A late observation only hides more. |

The record is two volume labels, so it needs no new format and moves with the volume. Volumes of 0.1.0 have none, but their name ends with
the UID of their first claim, which therefore keeps everything. The review also found that a rebound volume kept its old `namespace` label:
`restore --selector` would have rolled the new tenant back, and after a move the old namespace could have adopted the new tenant's data.

## A name made two volumes

The driver probed `x`, `x.1`, ... up to the first free name, so purging `x` hid `x.1`. It now lists the name index by prefix.

That leaves a race between two controllers: one creates `x.1` while the other, after the purge, creates `x`. Snapshots have the same race across
volumes. Creating first and deleting the loser does not converge, because a third call may already have returned it. An index from request to
volume would need maintenance in purge, moves and catalog restores. Instead the creating transaction repeats the listing and writes one of 256
marker keys, which makes concurrent creations of one name conflict.

## A delayed delete reached a successor

An ID is a name, and a purge freed it. The creation time in the ID would be exact, but scripts pass a `volumeHandle` to `varve volume`. A suffix on
every name would break the documented rule that a volume is named after its PersistentVolume. A purge therefore retires the name in a bounded set of
hashes, at most 1.2 MB, and the driver answers a refusal with a random suffix. Purges before cluster version 2 are not recorded.
