# A repeated merge opened a move at the end of a chain

Found by a model testing the [fix of restored chains](restored-chain-of-moves-drops-newest-copy.md). The middle cluster repeated its merge, which then failed for good, and no cluster of the chain could attach.

**Cause.** That cluster looked for its own import only under the original ID. It asked every peer to reopen that move, and the final destination accepted, because it had a copy of the volume.

**Fix.** An import also counts if it has the derived ID, or the root and start time of the nodes' record, which covers a later restore. If that record exists, only its peer is asked.

**Cost:** one listing of the moves per adopted move of a chain.

**Test:** `TestRepeatedMergeOfAChainOpensNoFurtherMove`.
