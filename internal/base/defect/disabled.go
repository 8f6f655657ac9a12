//go:build !defects

package defect

import (
	"context"
	"time"
)

// IsEnabled reports false: this build contains no seeded defect.
func IsEnabled(Name) bool { return false }

// PauseAt does nothing in this build.
func PauseAt(context.Context, Point) {}

// GetWallOffset returns 0 in this build.
func GetWallOffset() time.Duration { return 0 }

// GetMonotonicOffset returns 0 in this build.
func GetMonotonicOffset() time.Duration { return 0 }
