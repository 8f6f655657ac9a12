package membership

import (
	"context"

	"github.com/varve-storage/varve/internal/base/id"
)

// BindToNode returns a context that ends with cause when the node name restarts, or isUsable is false for it.
func BindToNode(ctx context.Context, members View, name id.Node, isUsable func(Node) bool, cause error) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	initial, _ := members.GetSnapshot().GetNode(name)
	go func() {
		for ctx.Err() == nil {
			changed := members.Changed()
			if node, _ := members.GetSnapshot().GetNode(name); !isUsable(node) || node.Boot != initial.Boot {
				cancel(cause)
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}
