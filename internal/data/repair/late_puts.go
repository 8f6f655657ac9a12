package repair

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// A replaced process may keep running, cut off from the catalog. A node with an outdated view then
// counts its copies, even after the successor has compared its partitions. So a node that learns of a
// restart tells the successor how long ago it last counted a copy under that name.

// recordRestarts notes the nodes whose boot differs from that in previous.
func (b *backlog) recordRestarts(previous *view) {
	for _, node := range previous.nodes {
		if member, _ := b.view.members.GetNode(node.name); member.Boot != node.boot {
			b.unnotified[node.name] = member.Boot
			notify.Send(b.hasRestart)
		}
	}
}

func (b *backlog) listUnnotified() map[id.Node]id.Boot {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.unnotified)
}

func (b *backlog) markNotified(name id.Node, boot id.Boot) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unnotified[name] == boot {
		delete(b.unnotified, name)
		b.lastLossTransfer = time.Now()
	}
}

func (s *Service) notifySuccessors(ctx context.Context) error {
	for notify.Wait(ctx, s.backlog.hasRestart) == nil {
		_ = retry.UntilSuccess(ctx, func() error { return s.sendLastPutAges(ctx) }) // It fails only when ctx ends.
	}
	return nil
}

var errUnnotified = errors.New("a restarted node has not answered")

func (s *Service) sendLastPutAges(ctx context.Context) error {
	var calls sync.WaitGroup
	for name, boot := range s.backlog.listUnnotified() {
		calls.Go(func() {
			if err := s.sendLastPutAge(ctx, name); err == nil {
				s.backlog.markNotified(name, boot)
			}
		})
	}
	calls.Wait()
	if len(s.backlog.listUnnotified()) > 0 {
		return errUnnotified
	}
	return nil
}

func (s *Service) sendLastPutAge(ctx context.Context, name id.Node) error {
	age, hasPut := s.config.Client.GetLastPutAge(name)
	// The owners have compared since they delisted a node.
	if _, isListed := s.config.Tables.GetTable().FindNode(name); !hasPut || !isListed {
		return nil
	}
	_, err := transport.CallMonitored[struct{}](ctx, s.config.Endpoint, name, reportTimeout, lastPutMethod, age)
	return err
}

func (s *Service) handleLastPut(_ context.Context, _ id.Node, age time.Duration) (struct{}, error) {
	current := s.backlog.getView()
	if current == nil || age > time.Since(s.startTime) {
		return struct{}{}, nil
	}
	for _, partition := range current.table.ListPartitions(s.self) {
		s.backlog.addLoss(current.getRange(partition))
	}
	return struct{}{}, nil
}
