# A reopened move blocked the next move of a returned volume

Found by a model running random moves and restores in the package's fixture. After both ends were restored, the next move of a volume that had left and returned was refused, with the advice to abort an earlier one.

**Cause.** `handleReopen` stored the move under the ID of any restored copy of the volume, including the one that had arrived later.

**Fix.** It selects the newest copy from before the cut-over. If there are only later ones, the move gets an ID that no volume has.

**Cost:** none.

**Test:** `TestReopenedMoveDoesNotBlockALaterArrival`.
