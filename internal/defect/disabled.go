//go:build !defects

package defect

// IsEnabled reports false: this build contains no seeded defect.
func IsEnabled(Name) bool { return false }
