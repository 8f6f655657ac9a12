# One node without the link blocks reads after a move

Found by a model testing client records.

## Symptom

One destination node could not reach the source cluster, and reads on the other nodes had no reply in 40 s.

## Cause

Each node dialed the peer itself, and the shards, the driver of a move, the coordinator of a catalog restore and the gateway poller are fixed nodes.

## Fix

The fallback is in `link.Call`, which all of them use. After a failure, a node probes the peer and asks three other nodes to do so. If only they reach it, it sends its calls through one of them, and probes directly every 5 s. Moving each role to another node was rejected: it needs one mechanism per role, and a new error that old callers would turn into a failed read. A node of an earlier release is never a relay.

## Cost

Calls wait about 5 s before the relay takes over, and then cross the cluster's network once more. During a real outage, the probes add dials.

## Test

`TestOneNodeWithALinkCompletesMovesAndCatalogRestores`.
