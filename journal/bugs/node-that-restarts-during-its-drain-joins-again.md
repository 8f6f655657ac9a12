# A node that restarts during its drain joins again

Found by a model that reviewed loosened tests. The simulation had stopped waiting for the exit of such a node.

## Symptom

`node remove` succeeded while the node was stopped or starting. The node then registered as a new member and took data again, also with `--stay-removed`.

## Cause

Only a registered process noticed its removal, by the loss of its record. A process that started later created a record.
The marker of `--stay-removed` also required that the process had seen itself as draining.

## Fix

A node whose cached view lists it, while the catalog does not, was removed, unless a catalog restore explains the difference. It stops as a running node does:
it drops itself from the cache, writes the marker if it has the flag, and exits with status 0. The marker is now written whenever the view lacks the node.

A node that starts on an empty directory is a new node, as before. So is one that is killed between the save of its cache and that of the marker.

## Cost

A node that was removed while stopped needs two starts to join again.

## Test

`TestNodeThatWasRemovedWhileStoppedExitsOnceBeforeItJoinsAgain`, which fails without the fix, and `TestNodeThatWasStoppedDuringItsDrainStaysRemoved`.
The simulation again requires every drained node to exit.
