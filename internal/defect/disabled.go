//go:build !defects

package defect

import "context"

// IsEnabled reports false: this build contains no seeded defect.
func IsEnabled(Name) bool { return false }

// PauseAt does nothing in this build.
func PauseAt(context.Context, Point) {}
