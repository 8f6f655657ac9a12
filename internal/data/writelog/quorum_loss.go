package writelog

import (
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// FindQuorumLoss returns the members among stopped of the first segment of volume that has no quorum without them, or nil.
func FindQuorumLoss(volume catalog.Volume, stopped []id.Node) []id.Node {
	for _, segment := range volume.Segments {
		var names []id.Node
		for _, member := range segment.Members {
			if slices.Contains(stopped, member.Node) {
				names = append(names, member.Node)
			}
		}
		if len(names) > 0 && len(segment.Members)-len(names) < quorumSize {
			return names
		}
	}
	return nil
}
