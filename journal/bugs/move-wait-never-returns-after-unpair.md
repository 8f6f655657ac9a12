# `volume move --wait` outlived an aborted move

Found by a model testing the operator's tools. After `cluster unpair --destroyed`, the command kept printing that the move was aborted.

**Cause.** The wait ended only when all moves were hydrated.

**Fix.** An aborted move ends its wait, and the command fails with its reason once the other moves have ended.

**Test:** `TestWaitForMovesFailsForAnAbortedMove`.
