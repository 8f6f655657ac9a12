// Package defect removes single safety rules on request, so that tests can show
// that each removal is detected. It also lets tests pause a goroutine and offset the clocks.
//
// Invariant: without the build tag "defects", IsEnabled is the constant false and
// the compiler removes every guarded branch.
package defect

// Name identifies a seeded defect. It is the value of VARVE_DEFECT that enables it.
type Name string

// Defects of the write log and of restores.
const (
	AcknowledgeAtTwoCopies Name = "acknowledge-at-two-copies"
	SkipLogSync            Name = "skip-log-sync"
	SkipAsyncLogSync       Name = "skip-async-log-sync"
	TakeDamageAsTornCommit Name = "take-damage-as-torn-commit"
	SkipSeal               Name = "skip-seal"
	SkipConfirmation       Name = "skip-confirmation"
	SkipReadConfirmation   Name = "skip-read-confirmation"
	SkipTimestampCheck     Name = "skip-stamp-check"
	RestoreOffByOne        Name = "restore-off-by-one"
)

// Point names a position in the code at which a test can hold a goroutine, to inject a fault there.
type Point string
