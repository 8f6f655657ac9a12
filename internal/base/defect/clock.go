//go:build defects

package defect

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Each variable lists files, separated as in PATH, that hold one int64 of nanoseconds. The files are mapped,
// so one store by a test changes, at one instant, every clock that lists the file, also in a paused process.
var (
	wallOffsets      = mapOffsetFiles("VARVE_WALL_OFFSET_FILES")
	monotonicOffsets = mapOffsetFiles("VARVE_MONOTONIC_OFFSET_FILES")
)

// GetWallOffset returns the duration that a test has added to the wall clock.
func GetWallOffset() time.Duration { return sumOffsets(wallOffsets) }

// GetMonotonicOffset returns the duration that a test has added to the monotonic clock.
func GetMonotonicOffset() time.Duration { return sumOffsets(monotonicOffsets) }

func sumOffsets(offsets []*atomic.Int64) (sum time.Duration) {
	for _, offset := range offsets {
		sum += time.Duration(offset.Load())
	}
	return sum
}

func mapOffsetFiles(variable string) (offsets []*atomic.Int64) {
	for _, path := range filepath.SplitList(os.Getenv(variable)) {
		file, openErr := os.Open(path)
		memory, err := unix.Mmap(int(file.Fd()), 0, 8, unix.PROT_READ, unix.MAP_SHARED)
		if err := errors.Join(openErr, err, file.Close()); err != nil {
			panic(fmt.Sprintf("map file %s of %s: %v", path, variable, err))
		}
		offsets = append(offsets, (*atomic.Int64)(unsafe.Pointer(&memory[0])))
	}
	return offsets
}
