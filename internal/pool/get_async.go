package pool

import (
	"context"
	"sync"

	"github.com/varve-storage/varve/internal/block"
)

// StartGetMany is reader.GetMany with a callback in place of the wait, and never blocks. done runs once, after the last
// deliver, and must not block. hashes is retained until then. DispatchGets must follow before the caller waits.
//
// A Client delivers cached blocks during the call, and needs a goroutine only for a search.
func StartGetMany(ctx context.Context, reader Reader, hashes []block.Hash, deliver func(index int, content []byte), done func(error)) {
	var routing *routing
	c, isClient := reader.(*Client)
	if isClient {
		routing = c.router.getRouting()
	}
	switch {
	case len(hashes) == 0:
		done(nil)
	case routing == nil || len(hashes) > maxFetchesPerCall:
		go func() { done(reader.GetMany(ctx, hashes, deliver)) }()
	default:
		call := &getCall{deliver: func(index int, _ block.Encoded, content []byte) { deliver(index, content) }}
		call.done = func() {
			if len(call.missing) == 0 {
				done(nil)
				return
			}
			go func() { done(c.searchMissing(ctx, hashes, call.missing, call.deliver)) }()
		}
		c.undispatched.addFetches(c.startFetches(ctx, routing, call, hashes, 0, true))
	}
}

// DispatchGets sends the misses of earlier calls of StartGetMany together: one request to each holder, and one
// submission to the local disk. It can block on that disk, which delays no get by more than a hedge.
func DispatchGets(reader Reader) {
	if c, isClient := reader.(*Client); isClient {
		fetches := c.undispatched.takeFetches()
		c.advanceFetches(fetches, selectGetKind(len(fetches), false), true)
	}
}

type fetchQueue struct {
	mutex   sync.Mutex
	fetches []*fetch
}

func (q *fetchQueue) addFetches(fetches []*fetch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.fetches = append(q.fetches, fetches...)
}

func (q *fetchQueue) takeFetches() (fetches []*fetch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	fetches, q.fetches = q.fetches, nil
	return fetches
}

// StartGetMany implements AsyncReader. It leaves a search to GetMany.
func (c *Client) StartGetMany(hashes []block.Hash, deliver func(index int, content []byte), done func(isComplete bool)) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	StartGetMany(ctx, c, hashes, deliver, func(err error) { done(err == nil) })
	DispatchGets(c)
}
