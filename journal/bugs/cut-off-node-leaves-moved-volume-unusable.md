# A cut-off node leaves a moved volume unusable

Found by a model testing client records.

## Symptom

With one source node cut off from three of its four peers, 5 to 9 of 36 moves stayed `leaving`, and neither cluster could attach their volumes.

## Cause

`SelectOwner` made that node their driver. It fenced the writer, and then waited for three log members.

## Fix

`SelectOwner` omits [partly connected nodes](partly-connected-node-blocks-commands.md), so the step ends there and starts on another node. As a gateway, such a node also fails the peer's probes once three nodes are unreachable or down.

## Cost

A step that has started on that node waits about 10 s.

## Test

`TestPartlyConnectedNodeStaysUpButOwnsNothing`.
