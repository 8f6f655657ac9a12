# An abort with a selector hid the volumes that had moved

Found by a model testing the core with a record check. A move of 100 volumes was interrupted during its cut-over. `volume move --selector S --abort` listed 68 and exited 0, while the other cluster owned 32.

**Cause.** The selector matched only the volumes that were still in the source.

**Fix.** After the aborts, the command fails for each volume that has left since the start of the last move of a remaining one, if that move is aborted. A volume that the destination reports with other labels is left out.
The message is the same as for a named volume. The listing follows the aborts, so a failed link does not delay them.

**Cost.** One listing of all moves. No record says which command moved a volume, so the error can also name one that another command moved meanwhile.

**Test.** `TestAbortWithASelectorReportsTheVolumesThatHaveMoved`.
