package defect

// IgnoreMergeGeneration publishes the output of an index merge without checking
// its GC generation against the floor.
const IgnoreMergeGeneration Name = "ignore-merge-generation"
