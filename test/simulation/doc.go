// Package simulation runs up to three paired clusters of real nodes in virtual time, under the workload and
// the checks of `varve verify`, while it injects failures and operator mistakes. See docs/testing.md.
//
// Invariants:
//   - Between two times that a cluster reports healthy, at most two of its nodes lose data.
//   - A seed determines the configuration and the faults of each cluster, but not the interleaving of goroutines.
//   - Each seed runs in a process of its own, so a panic or a deadlock is a result like any other.
package simulation
