package volume

import (
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/writelog"
)

// ListStopObstacles returns the logs that stopping the nodes in names would endanger: those that
// lack another member already, and those with a segment that would lose its quorum.
func (h *Health) ListStopObstacles(names []id.Node) []Problem {
	isUnnamed := func(name id.Node) bool { return !slices.Contains(names, name) }
	obstacles := slices.DeleteFunc(slices.Clone(h.Problems), func(problem Problem) bool { return !slices.ContainsFunc(problem.Nodes, isUnnamed) })
	for _, volume := range h.Records {
		if stopped := writelog.FindQuorumLoss(volume, names); stopped != nil {
			obstacles = append(obstacles, Problem{Volume: volume.Name, Description: "a segment of its log would lose its quorum", Nodes: stopped})
		}
	}
	return obstacles
}
