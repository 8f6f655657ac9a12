# Claims of moved volumes: an empty volume, another owner's volume, a snapshot that stays ready

Three faults had one cause: a move did not tell Kubernetes anything.

| Fault | Fix |
| --- | --- |
| A claim without `varve.io/adopt`, as a StatefulSet makes it, got an empty volume although its volume had arrived or was warming | Every claim looks for its volume. The move's proposal names the claim, so the destination knows it from the start of the warm-up. |
| A namespace of the same name adopted another owner's volume | `volume move --to-namespace` becomes the label `csi.varve.io/adopt-in=CLUSTER/NAMESPACE` at the import, and the adoption removes it. Without it, the claim waits. |
| A VolumeSnapshot stayed `readyToUse` at the source | The controller polls the moves, and updates claims, PersistentVolumes, VolumeSnapshots and contents, also at a return |

**Options for the grant.**
- The command labels the volumes before it prepares the move. That needs no change to the protocol, but a refused move would leave the labels behind, and the destination would know nothing during the warm-up.
- Refuse the move of a claim's volume without `--to-namespace`. That breaks moves to clusters without Kubernetes, and a claim that waits is as safe.
- Chosen: a field of the proposal, which becomes a label. The label names the cluster, so it is void after an onward move, and an operator or a promotion can set it without a move.

**Cases that the first design missed.**
- After an aborted move, the provisioner's next retry would have made an empty volume. The driver therefore annotates a claim that has waited once.
- A claim that was bound before the move began would have kept its empty volume, so the destination refuses that move.
- A selector also matches the retained volumes of deleted claims. They yield to a bound one, and alone they need the annotation.

**What the sidecars do** (external-snapshotter 8.7.1). The snapshot controller never copies a content's status to a VolumeSnapshot that is ready, so the driver writes both.
The sidecar ignores changes of the status until its resync, and then calls `CreateSnapshot` again for an unready content. If the snapshot was deleted in the other cluster, that
would take a new one of the present, so the driver refuses a content that has a handle.

**Cost.** `CreateVolume` now lists all volumes. Concurrent calls share one listing, so a burst of claims costs one listing per batch of the provisioner's workers.

**Tests.** `TestClaimWithoutAnnotationGetsItsMovedVolume` and `TestObjectsSayWhereTheirVolumeHasMoved` fail without the fixes. `TestStatefulSetMovesUnchanged` runs two control planes with the real sidecars.
`TestAdoptionOfMovedVolume` now names the namespace in its move. So must any script that adopts in another cluster.
