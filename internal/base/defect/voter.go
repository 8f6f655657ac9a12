package defect

// SkipLogComparison lets a voter start on its own log without hearing from the others.
const SkipLogComparison Name = "skip-log-comparison"
