# A third cluster loses its source after two catalog restores

Found by a model reading the documents, and reproduced in a test of the package, not with separate processes.

## Symptom

A volume moved from a to b to c without being hydrated, and a and b were restored to before its creation. Cluster a allowed a collection while c still needed its blocks.

## Cause

Cluster a served a lost move, and waited for b's merge, only if its backup had the volume.

## Fix

The nodes' own record of the hydrating move now has both effects: a stays unconfirmed until b has merged, and `move.reopen` serves that move to that peer. Without such a record nothing changes, because a peer must not gain access by naming a move.

## Cost

After a restore, collections wait for the merge of such a peer.

## Test

`TestThirdClusterHydratesAfterBothEndsAreRestoredToBeforeTheVolume`.
