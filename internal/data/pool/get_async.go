package pool

import (
	"context"
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/poller"
)

// asyncReader is a Client, or a type that embeds one.
type asyncReader interface {
	tryStartGetMany(ctx context.Context, hashes []block.Hash, options GetOptions, deliver func(index int, content []byte), done func(error)) (isStarted bool)
}

// StartGetMany is reader.GetMany with a callback in place of the wait. It does not block.
// done runs once, after the last deliver, and must not block. hashes is retained until then.
//
// A Client delivers cached blocks during the call, and needs a goroutine only for a search.
func StartGetMany(ctx context.Context, reader Reader, hashes []block.Hash, options GetOptions, deliver func(index int, content []byte), done func(error)) {
	if len(hashes) == 0 {
		done(nil)
		return
	}
	client, isAsync := reader.(asyncReader)
	isStarted := isAsync && client.tryStartGetMany(ctx, hashes, options, deliver, done)
	if !isStarted {
		go func() { done(reader.GetMany(ctx, hashes, options, deliver)) }()
	}
}

func (c *Client) tryStartGetMany(
	ctx context.Context, hashes []block.Hash, options GetOptions, deliver func(index int, content []byte), done func(error),
) (isStarted bool) {
	routing := c.router.getRouting()
	if routing == nil || len(hashes) > maxFetchesPerCall {
		return false
	}
	call := &getCall{deliver: func(index int, _ block.Encoded, content []byte) { deliver(index, content) }}
	call.done = func() {
		if len(call.missing) == 0 {
			done(nil)
			return
		}
		go func() { done(c.searchMissing(ctx, hashes, call.missing, options, call.deliver)) }()
	}
	c.queueFetches(c.startFetches(routing, call, hashes, 0, options, true))
	return true
}

// queueFetches lets the small reads of one iteration of the event loop share a request to each holder, and a submission to the disk.
func (c *Client) queueFetches(fetches []*fetch) {
	if kind := selectGetKind(len(fetches), GetOptions{}); len(fetches) == 0 || kind != smallGet {
		c.advanceFetches(fetches, kind, false)
		return
	}
	poller.NoteMisses(len(fetches))
	wasEmpty := c.undispatched.addFetches(fetches)
	if wasEmpty {
		c.config.Endpoint.StartTask(c.dispatchFetches)
	}
}

// dispatchFetches can block on the local disk, which delays no get by more than a hedge.
func (c *Client) dispatchFetches() {
	fetches := c.undispatched.takeFetches()
	c.advanceFetches(fetches, selectGetKind(len(fetches), GetOptions{}), true)
}

type fetchQueue struct {
	mutex   sync.Mutex
	fetches []*fetch
}

func (q *fetchQueue) addFetches(fetches []*fetch) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.fetches = append(q.fetches, fetches...)
	return len(q.fetches) == len(fetches)
}

func (q *fetchQueue) takeFetches() (fetches []*fetch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	fetches, q.fetches = q.fetches, nil
	return fetches
}
