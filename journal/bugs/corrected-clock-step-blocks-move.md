# A corrected clock step blocked moves

Found by a model testing the core with a record check. A volume was written while the clocks were a day ahead. For that day, each move fenced its writer and then failed.

**Cause.** Stamps never decrease, and the destination refused one that was too far ahead to wait for.

**Fix.** The source marks the instants until that stamp as ambiguous, as a writer does, and the destination accepts a stamp in such a range. It still refuses after its own step during the move. Both clusters date the move just after the stamp, because a catalog restore compares those times: with the real time, the source's restored copy would count as newer than its departure.

**Cost:** such a move shows a future time. A destination of an earlier release still refuses it.

**Test:** `TestVolumeWithAFutureStampMovesAndKeepsOneOwner`.
