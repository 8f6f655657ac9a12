package voter

import (
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
)

// redundancy describes the voters of an available catalog.
type redundancy struct {
	voters, stopped []id.Node
	problems        []string
}

func (s *survey) getRedundancy() redundancy {
	result := redundancy{problems: s.listRedundancyProblems()}
	for _, m := range s.newest.listVoters() {
		result.voters = append(result.voters, m.Process.Node)
	}
	for _, m := range s.listStoppedVoters() {
		result.stopped = append(result.stopped, m.Process.Node)
	}
	return result
}

// ListStopObstacles returns why stopping the nodes in names would endanger an available catalog. It permits the stop of
// a running voter only if a quorum remains, and the catalog lacks no other voters than those in names.
func (s Status) ListStopObstacles(names []id.Node) []string {
	r := s.redundancy
	obstacles := slices.DeleteFunc(slices.Clone(s.Problems), func(problem string) bool { return slices.Contains(r.problems, problem) })
	stoppingCount, remainingCount, namedCount := 0, 0, 0
	for _, name := range r.voters {
		switch isNamed, isRunning := slices.Contains(names, name), !slices.Contains(r.stopped, name); {
		case isNamed && isRunning:
			stoppingCount, namedCount = stoppingCount+1, namedCount+1
		case isNamed:
			namedCount++
		case isRunning:
			remainingCount++
		}
	}
	switch quorum := computeQuorum(len(r.voters)); {
	case stoppingCount == 0:
	case remainingCount < quorum:
		obstacles = append(obstacles, fmt.Sprintf("the catalog would keep %d running voters, but its quorum is %d", remainingCount, quorum))
	case remainingCount+namedCount < quorum+toleratedLossCount:
		obstacles = append(obstacles, r.problems...)
	}
	return obstacles
}
