# A clone of a recreated snapshot kept the old content

Found by a model testing history and GC. After `nightly` was deleted and created again, a repeated `volume clone --at nightly` exited 0 with the content of the deleted snapshot.

**Cause.** `Origin` has the snapshot's name but not its time, and a repetition was recognized by `Origin` alone.

**Fix.** A clone also stores `OriginTime`, and a repetition must match it. For a record without that field, a snapshot whose time is after the clone's creation is another one.

**Cost:** one field in the record of a clone.

**Test:** `TestCloneOfARecreatedSnapshotIsNoRepetition`.
