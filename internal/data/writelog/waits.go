package writelog

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// minReportedWait keeps ordinary round trips out of ListWaits.
const minReportedWait = 250 * time.Millisecond

// Wait describes a recovery or read that needs a reply from some of Nodes. It
// continues when they return or are declared destroyed.
type Wait struct {
	VolumeName string
	Nodes      []id.Node
	Since      time.Time
}

type waitRegistry struct {
	mutex sync.Mutex
	waits []*Wait
}

// ListWaits returns this client's blocked operations, sorted by volume name.
func (c *Client) ListWaits() []Wait {
	c.waits.mutex.Lock()
	defer c.waits.mutex.Unlock()
	var waits []Wait
	for _, wait := range c.waits.waits {
		if len(wait.Nodes) > 0 && time.Since(wait.Since) >= minReportedWait {
			waits = append(waits, *wait)
		}
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(a.VolumeName, b.VolumeName) })
	return waits
}

func (r *waitRegistry) addWait(volume catalog.Volume) *Wait {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wait := &Wait{VolumeName: volume.Name, Since: time.Now()}
	r.waits = append(r.waits, wait)
	return wait
}

func (r *waitRegistry) removeWait(wait *Wait) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waits = slices.DeleteFunc(r.waits, func(other *Wait) bool { return other == wait })
}

func (r *waitRegistry) setNodes(wait *Wait, nodes []id.Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wait.Nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
}

func (r *waitRegistry) removeNode(wait *Wait, node id.Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wait.Nodes = slices.DeleteFunc(slices.Clone(wait.Nodes), func(other id.Node) bool { return other == node })
}
