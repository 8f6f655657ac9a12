# An earlier clock step of the destination refused a moved volume's history

Found by a model testing the core with a record check. A cluster's clocks were corrected by 10 minutes, and a volume then moved there. Its instants in those 10 minutes were refused as ambiguous, also after a move back.

**Cause.** The instants that a cluster has skipped applied to all its volumes, wherever those were at the time.

**Fix.** An import stores the time of its cut-over as `ImportedTime`, and skipped instants count only after it. The source's own steps arrive in the record. A step back still applies to all instants, because it repeats them.

**Cost:** one field. A volume that an earlier release imports or rewrites lacks it, and is refused as before. A range that a move has already stored needs `volume salvage --accept-inexact-times`, as does that of a step back which is still being applied when a volume arrives.

**Test:** `TestForwardStepOfTheDestinationRefusesNoInstantOfTheSource`.
