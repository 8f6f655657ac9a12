# A stale CreateVolume adopted the volume of a later claim

Found by a model testing connectors. A repeated call for a deleted claim adopted a moved volume, which the caller then deleted.

**Cause.** The driver read the claim by name, and so took the annotations of its successor.

**Fix.** If the request's name ends in a UID that is not the claim's, the call fails with `NOT_FOUND`. A name without a whole UID is not checked.

**Cost:** none.

**Test:** `TestAdoptionOfMovedVolume`.
