# A reused name hid a departure from a catalog restore

Found by a model testing the operator's tools. A volume moved from a to b to c, and another with its name from b to a. After a was restored and b unpaired, the first attached in both a and c.

**Cause.** Without the peer's answer, the last move of that name decided, so the second volume's arrival counted as the first one's return.

**Fix.** An arrival is skipped if its manifest or its volume has another creation time.

**Cost:** one catalog read per such arrival, only for a peer that gives no claims. An arrival with neither record still counts as a return.

**Test:** `TestArrivalOfAnotherVolumeWithTheSameNameHidesNoDeparture`.
