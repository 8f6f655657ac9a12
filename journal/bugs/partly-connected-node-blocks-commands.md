# A partly connected node blocks commands

Found by a model testing client records.

## Symptom

One node was cut off from three of its four peers. Restores, clones and collections timed out, and attaches failed with the name of a healthy node.

## Cause

Its heartbeats passed through the remaining peer, so it was up and ready. Clients selected it, and so did `SelectOwner` and the marking of a collection.

## Fix

Nodes probe each other, and record the processes that are silent for 8 s in their liveness records. Every view attributes each broken link to the end with more of them, or to both. Such a node is not ready, owns no key, keeps no space ledger and marks no shard, and its "node is unavailable" makes the client select another node. It stays up, because withholding heartbeats would start repair and voter replacement. Ranking nodes by their own failures alone was rejected: a node that accepts no connection reaches everybody, and would own everything.

The script's collections still timed out until the marking omitted the node.

## Cost

Four probes per node every 2 s, on connections that then stay open. A single broken link excludes both ends from coordination. Nodes of earlier releases neither report nor avoid anything.

## Test

`TestPartlyConnectedNodeStaysUpButOwnsNothing`, `TestPartlyConnectedNodeMarksNoShard`.
