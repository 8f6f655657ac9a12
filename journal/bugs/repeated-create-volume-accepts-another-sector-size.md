# A repeated CreateVolume accepted another sector size

Found by a model testing clients and connectors. A second call with the same name and another `sectorSize` returned the first volume.

**Cause.** The comparison with the existing volume omitted the sector size.

**Fix.** It fails with `ALREADY_EXISTS`, except for a copy, which always has its source's sector size.

**Cost:** none.

**Test:** `TestParametersOfCopiesAndRepetitions`.
