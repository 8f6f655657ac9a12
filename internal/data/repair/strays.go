package repair

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/cluster/membership"
)

// CheckNoStrays fails unless every copy in the cluster is on a node that a get asks. After a catalog
// restore, the table is that of the backup, so the absence of a block means nothing before that.
func (s *Service) CheckNoStrays(ctx context.Context) error {
	current := s.backlog.getView()
	if current == nil {
		return errNoTable
	}
	var calls errgroup.Group
	for _, node := range current.members.ListNodes() {
		if node.State == membership.Destroyed {
			continue
		}
		calls.Go(func() error {
			if !node.IsStoreUp() {
				return fmt.Errorf("node %s is unavailable; start it, or run `varve node remove %s --destroyed`", node.Name, node.Name)
			}
			report, err := callPeer[nodeReport](ctx, s, node.Name, reportMethod, struct{}{})
			if err == nil && (report.Progress.HasStrays || report.Progress.ViewDigest != current.digest) {
				return fmt.Errorf("node %s has not handed over the blocks of other owners yet", node.Name)
			}
			return err
		})
	}
	return calls.Wait()
}
