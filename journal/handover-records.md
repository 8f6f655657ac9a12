# Ownership is recorded

## Problem

After a catalog restore, about 2,950 lines inferred the lost moves from peers, manifests, old replicas, files that the nodes wrote after a cut-over,
and regular expressions over audit records. A volume was its name and creation time, copies were ordered by the clocks of different clusters, and one
move could return under three derived IDs. 35 bugs came from it, and three were open: [two owners](bugs/restore-without-proof-gives-two-owners.md), twice, and
[lost snapshots](bugs/restored-chain-loses-snapshots.md). The common cause was that missing evidence counted as proof that nothing had happened.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where the records live | Three owners by hash, as blocks; blocks in the pool; every node | Five nodes at once with three acknowledgements, then every node by comparing digests with one other every 10 s. A restore follows the loss of three disks, which three copies need not survive. The pool finds a block only by its hash, and the lost catalog had that. Sending to all nodes at once would be 1.2 million calls for 1,000 volumes on 400 nodes. |
| Mutable or not | One file that changes with the state; one file for each stage | One for each stage. Merging is then a set union, and no copy can be stale. |
| Recording pairings too | Yes; no | No. The intent names the peer, and a peer without a move cannot own anything. |
| How many nodes must answer | All but two; all | All. In the usual disaster, three of five nodes are empty and can start first. The price is that a node which stays down needs `node remove --destroyed` or a claim, even in a cluster that was never paired. |
| A lost departure that is still hydrating | Reopen it under a new ID and suspend all collection; replay it | Replay it under its own ID. The record has the root and the snapshots, so they are pinned again and collection runs. Only a move of an earlier release without a manifest still suspends it. |
| An intent at the destination without an outcome | Refuse; import | Import. The volume may have been attached, and a refusal would let the source answer for those instants. |
| When the import is recorded | Before the reply; afterwards | Afterwards, since the intent already implies it. A cut-over thus waits for two synced saves, not four. Their time was not measured. |
| The lineage of an existing volume | Its first ID; name and creation time | The latter. Earlier releases drop `FormerIDs`. |
| The owner was purged | Revive the older copy under its name; rename it | Rename it. The other cluster can be restored too, and then has the newer one. |
| Removing a stale copy | On a peer's word; only after an own record of its departure | The latter, so that a peer cannot destroy a volume that it never had. |
| Expiry | By the time of the oldest backup; with the outcome in the catalog | With the outcome. Both clusters already agree on that, and it needs no clock. |

The replacement has about 1,800 lines, of which 600 are the store. The product is 700 lines shorter, against an estimate of 1,800: that had left out the store, the status and the claim.

## What the model found

`models/ownership.pml` has three clusters, two moves and two restores, in 0.5 to 1.5 million states for each configuration. The first draft failed three times:

- A source that had not yet learned its outcome counted as an owner, so the restored destination gave up the only copy. It now waits.
- A destination that had lost its records refused an offer, although it had passed that volume on. It now accepts any offer that still stands.
- The abort at the source and the onward move then had the same epoch. An equal epoch in another cluster now denies the confirmation.

The model leaves out blocks, names and pairing again. Reading the code for the last showed that an onward move must first record its own arrival.

## What the tests found

- With a backup of 0.1.0, the replay ended before the operator had paired again, and so missed an arrival. A new peer now repeats it. That is safe only because no move starts until the restore is confirmed.
- A node forgot a file that it could not read, so an I/O error that passed could make a move count as absent. The file now stays listed, and fails the replay until a copy is read.
- A step that looped by itself never cleared its earlier failure from the status.
- `sync.OnceValue` around a call to other nodes stopped the simulation's virtual time.

Then passed: every scenario of `TestCatalogRestoreLeavesOneOwnerAndNoOpenMove`, 200 random sequences, and 24 seeds of the simulation's `catalog-restore` with three clusters.
Each of ten mutations of the code fails a test.

## Replaced tests

| Was | Now |
| --- | --- |
| The script `catalog-restore-loses-volume-from-previous-release-peer`, whose move from 0.1.0 is now refused | `TestMoveNeedsClusterVersion3OnBothSides`, and both tests of `test/upgrade/restore_test.go`, in which such an arrival is recovered or named in the status |
| Scenarios with a peer on 0.1.0, or at cluster version 1 or 2 | Scenarios in which a restored cluster has lost its records. The table now requires the last cut-over also when both ends are restored. |
| Chains through 0.2.0, and rebuilt snapshots | `TestRestoreOfAllClustersKeepsEverySnapshotOfAChain` |
| Departures in audit logs, late reports of peers, a lost arrival without a creation time | `TestBackupOfAnEarlierReleaseConfirmsNoVolumeWithoutAClaim`, `TestRestoreWaitsForTheRecordsOfEveryNode`, `TestUndecidedDepartureToAnUnpairedPeerNeedsAClaim` |
| `TestRestoreKeepsACopyThatIsNewerThanTheOwner` | `TestOlderCopyNeverReplacesAPurgedOwner`, `TestRestoreKeepsACopyWithWritesThatTheOwnerLacks` |
| An expiry during the warm-up of a move to version 1 | None: no such move starts. |

Four expectations changed. An incomplete arrival has the name, and the older copy is renamed. An arrival that left under another name is not duplicated by a second restore.
A restored source collects garbage during a hydration, and the test checks the data afterwards. `TestLostRangeHasNoTimeout` claims its volume, because nodes are down.
The check of stored fields exempts the records of the former inference.

## A false claim

A false `cluster claim` left two owners for good. It now wins like a promotion with `--source-is-stopped`, and the other copy is superseded.

| Option | Against |
| --- | --- |
| The claim starts a new lineage, as a promotion does | Most claims are true. The volume's standby would belong to an ended lineage, and a second restore would rename the only copy. |
| One above the highest known epoch, as before | The unknown owner may have any epoch, so a notice cannot tell it from the claimed volume after a later move. |
| The epoch comes from the time of the claim (chosen) | Of two claims within the skew of two clusters, either can win. |

The notice is stored and sent to every peer, because the first contact may be a pairing months later. A cluster stores it only if it has
fenced a copy or has passed the lineage on, so it follows the moves. Only a volume that has arrived by a move can be fenced.

### Claims in the model

The model now has one claim, made while no peer and no record answers. It found three things.

- **An import that commits just after the notice was never fenced,** because each notice was delivered once. So was an arrival that a replay recovers later. All notices now repeat each minute.
- **A claim of a lineage that a promotion had ended left two owners for good.** The promoted volume has another lineage, and a settled standby calls its source no more.
  A cluster that knows of both now answers with a notice in the name of the promotion, which follows the same path. The promotion wins, as it does in any restore.
  The price is that a peer can fence any claimed volume, as it can an arrived one. That renames and holds it.
- A claimant that is restored again before the delivery yields to the other owner, which its notice then fences. Both copies remain under other names. That is not changed.

With promotions, two moves and two restores did not finish in 100 s. One move with two restores passes in 18 s, and the test has two moves with one.
