# A hydration waited for a partly connected shard

Found by a model testing the operator's tools. The node of a pull shard was cut off from three others, and some hydrations stayed at 0%.

**Cause.** A call to a shard ended only if its node stopped answering probes. This one answered, but could not reach three holders.

**Fix.** The call also ends when membership shows its node as down or partly connected, and is repeated on the shard's next owner. Reads use the same call.

**Cost:** one goroutine per call.

**Test:** `TestCallLeavesAShardThatIsNoLongerAnOwner`.
