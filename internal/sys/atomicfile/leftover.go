package atomicfile

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// minLeftoverAge exceeds the duration of a concurrent Write of the same path.
const minLeftoverAge = 10 * time.Minute

func getTemporaryPrefix(path string) string { return "." + filepath.Base(path) + ".tmp-" }

// removeLeftovers deletes the temporary files of path that a crash has left. The next Write repeats a failed attempt.
func removeLeftovers(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), getTemporaryPrefix(path))
		if _, err := strconv.ParseUint(suffix, 10, 32); !hasPrefix || err != nil {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) >= minLeftoverAge {
			_ = os.Remove(filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
}
