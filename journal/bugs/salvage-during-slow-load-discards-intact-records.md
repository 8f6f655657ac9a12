# A salvage during a slow load discarded intact records

Suspected by a model from the code, and reproduced in a test with three log members, not on real nodes. Each restarted with many bad sectors that took 2 s per read. A salvage then cut the log before two intact records.

**Cause.** A start reads around bad sectors for 10 s, and leaves the rest to the background. Until that load had ended, seals and reads reported the file's records as absent.

**Fix.** The seals and reads of a salvage set `IsSalvage`. While a member loads such a file, it refuses that seal and reports no miss, so the salvage repeats them. Other recoveries do not wait: they already count that member as lost.

**Cost.** A salvage waits for one failed read per bad page. Older members ignore the field.

**Test:** `TestSalvageWaitsForASlowLoadOverBadSectors`.
