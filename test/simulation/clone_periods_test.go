package simulation

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/verify"
)

// clonePeriods records when a node had a running clone. A clone that takes the node's name
// fences the node's writers, which is the only fence that the records do not show.
type clonePeriods struct {
	mutex   sync.Mutex
	periods []*clonePeriod
}

type clonePeriod struct {
	node       string
	start, end verify.Time
}

func (c *clonePeriods) startPeriod(name id.Node) (end func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	period := &clonePeriod{node: string(name), start: verify.Time(time.Now().UnixNano()), end: math.MaxInt64}
	c.periods = append(c.periods, period)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		period.end = verify.Time(time.Now().Add(time.Millisecond).UnixNano()) // Replies may be in flight.
	}
}

// excuseIOErrors turns the I/O errors that a node returned during one of its periods into disconnects.
func (c *clonePeriods) excuseIOErrors(records []verify.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	volumeNodes, sessionNodes := map[string]string{}, map[uint64]string{}
	for _, record := range records {
		for _, operation := range record.Operations {
			switch operation.Kind {
			case verify.KindAttach:
				volumeNodes[operation.Volume] = operation.Node
			case verify.KindScan:
				sessionNodes[operation.Session] = volumeNodes[operation.Volume]
			}
			containsResponse := func(period *clonePeriod) bool {
				return period.node == sessionNodes[operation.Session] && period.start < operation.ReceivedAt && operation.ReceivedAt < period.end
			}
			if operation.Code == verify.CodeIOError && slices.ContainsFunc(c.periods, containsResponse) {
				operation.Code = verify.CodeDisconnected
			}
		}
	}
}
