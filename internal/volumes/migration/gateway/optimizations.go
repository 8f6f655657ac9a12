package gateway

import (
	"fmt"
	"strings"
)

// Optimizations is a set of the mechanisms that distinguish a move from plain demand paging.
// Each can be disabled to measure its gain, which journal/move-pulls.md records. Disabling
// one gains nothing in production.
type Optimizations struct {
	// Hydration pulls blocks that no read has asked for. Without it a move never completes.
	Hydration bool
	// Merging lets concurrent requests for one block share a fetch.
	Merging bool
	// Prefetch fetches index pages together with their data, and reads ahead.
	Prefetch bool
	// Priorities orders pulls within the budget. Without it they are sent at once, on one connection.
	Priorities bool
}

// ParseOptimizations parses a comma-separated list of field names, in any letter case.
func ParseOptimizations(text string) (set Optimizations, err error) {
	fields := map[string]*bool{"hydration": &set.Hydration, "merging": &set.Merging, "prefetch": &set.Prefetch, "priorities": &set.Priorities}
	for name := range strings.SplitSeq(text, ",") {
		field := fields[strings.ToLower(strings.TrimSpace(name))]
		if field == nil {
			return Optimizations{}, fmt.Errorf("optimization %q is not hydration, merging, prefetch or priorities", name)
		}
		*field = true
	}
	return set, nil
}
