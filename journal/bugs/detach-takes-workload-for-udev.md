# A detach took a workload for udev

Found by a model testing the fixes. `volume detach` fenced a device that a process named `cloudevents-db` had open.

**Cause.** The check ignored every process whose name contains `udev`.

**Fix.** It ignores only udev's three exact names.

**Cost:** none.

**Test:** `TestFindUserIgnoresOnlyUdevItself`.
