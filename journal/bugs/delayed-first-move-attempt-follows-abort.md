# The delayed first attempt of a move followed its abort

Found by a model testing the [fix of delayed moves](delayed-move-cuts-over-after-abort.md). A `PrepareMove` that reached its node after `volume move --abort` had succeeded started a move. Conversely, a client with a slow clock was refused if its move failed over soon after an abort.

**Cause.** Only the client's wall clock ordered the request and the abort.

**Fix.** The client first reads the stamps of its volumes' last aborts with `GetLastAborts`, and sends them as a precondition. The transaction that stores a move compares them, and needs no clock. That read can be delayed beyond the abort too, for example while the catalog is down. So the request also has the command's age on the client's monotonic clock, and an abort within that age counts as later. The first second is exempt, because two nodes' cluster times differ, and a move that directly follows an abort must start.

A command of which the cluster has answered nothing is concurrent with an abort, so one that the age does not reveal may still follow it.

**Cost:** one more API request per move. A node of an earlier release does not implement it, which gives the former behavior.

**Test:** `TestAbortEndsExactlyTheCommandsThatStartedBeforeIt`.
