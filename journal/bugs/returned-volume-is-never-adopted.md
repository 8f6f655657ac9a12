# A returned volume could not be adopted

Found by a model testing connectors. A volume moved away, its claim was deleted, and it came back. A claim with `varve.io/adopt` stayed `Pending`.

**Cause.** The label `csi.varve.io/cluster` stood for "a claim here has this volume", and no move clears it.

**Fix.** The label counts only if the volume has not moved since: `has_moved` is false, or its ID is that in the new label `csi.varve.io/adopted-id`. A returned volume is adopted unless a PersistentVolume may still mount or delete it. The PersistentVolumes alone would not suffice, because a volume has none just after its provisioning.

**Cost:** one field in the API and one label. A volume that returned under an earlier release needs its `csi.varve.io/cluster` label removed.

**Test:** `TestReturnedVolumeIsAdoptedOnceNoPersistentVolumeHasIt`.
