# Catalog restore on 0.1.0 disks gives two owners

Found by a model testing known suspicions.

## Symptom

A cluster on 0.1.0 paired and moved a volume after its backup, and lost all five replicas. After `cluster restore --no-peers`, both clusters accepted flushed writes to that volume.

## Cause

The restore looked for omitted peers only in `membership/peers`, which 0.1.0 does not write, and in the old replica.

## Fix

0.1.0 also syncs each `SetPeer` and `PrepareMove` to the audit log of the node that serves it. `cluster restore` adds the peers of those since the backup to the node's known peers, so no volume attaches until they answer or are unpaired. A second confirmation was rejected: it would ask the question that `--no-peers` has answered wrongly.

One case remains: no replica survives, and no voter keeps an audit record of the pairing or of a move. Then no voter's disk names the peer, and `--no-peers` is the operator's decision that the volumes may attach. No remaining option closes it:

| Option | Why not |
| --- | --- |
| Hold or rename all volumes after a restore of 0.1.0 | The operator would release them with the same belief. |
| Take a call from an unknown peer as a report of it | A peer on 0.1.0 makes no calls, others may call after the attach, and an unpaired cluster could stop all attaches. |
| Search the audit logs of the other nodes | Clients prefer the configured voters, so these rarely have the record. |

## No complete fix exists

Two histories of cluster a on 0.1.0 start at one backup, which has the detached volume v and no peer:

| History | Since the backup | Required after `cluster restore --no-peers` |
| --- | --- | --- |
| 1 | One voter serves a pairing with b, and a move of v. | v must not attach. |
| 2 | Nothing happens. | v must attach under its name. |

In both, that voter loses its disk, the others lose their replicas, and b is unreachable. Release 0.1.0 records a pairing and a move only in the catalog and in the serving node's audit log, and the backup has pinned v's blocks. So a has the same records and receives the same messages in both. Any rule gives two owners in the first history, or withholds every volume of an unpaired cluster in the second. Only the operator knows the difference, and `--peers` asks for it.

The argument does not cover a record that survives only in a non-voter's audit log. That search remains unimplemented.

## Cost

The command reads the audit log once. A peer that was paired and unpaired since the backup must be unpaired again, as on newer disks.

## Test

`TestRestoreWithoutAReplicaFindsLaterPeersInTheAuditLog`, `TestKnownIssueRestoreWithoutAnyRecordOfAPeerGivesTwoOwners`.
