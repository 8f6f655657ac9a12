# A claim that was bound during a prepare kept an empty volume

Found by a model reading the adoption of moved volumes. `volume move --to-namespace` refuses a claim that is already bound in the destination, and a claim waits once the destination has recorded the move.
A claim that was provisioned between those two steps got an empty volume, and the move then fenced the source's workload and succeeded. An interrupted prepare widens that gap until its repetition, which skips the check.

**Fix.** The commit repeats the check before it fences anything, with one request for all moves to a peer.

**Left.** A `CreateVolume` that has listed the arrivals before the move was recorded, and creates its volume only after the whole warm-up.

**Test:** `TestCommitRefusesAClaimThatWasBoundAfterTheFirstCheck`.
