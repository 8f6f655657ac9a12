package catalog

import (
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
)

// erasureKeyCount bounds the erasure requests, and keeps concurrent purges from conflicting on one key.
const erasureKeyCount = 64

// ErasureRequest means that the files of nodes may have data of a volume that was purged or has left the cluster.
type ErasureRequest = Record[struct{}]

func (c *Catalog) openErasureRequests() *Collection[struct{}] {
	return NewCollection[struct{}](c, "gc-erasure")
}

func getErasureKey(volumeID id.Volume) string {
	return fmt.Sprintf("%02d", uint64(volumeID)%erasureKeyCount)
}

// RequestErasure stores an ErasureRequest in the transaction.
func RequestErasure(volumeID id.Volume) Option {
	return func(tx *Transaction) error {
		return tx.catalog.openErasureRequests().Write(tx, getErasureKey(volumeID), struct{}{})
	}
}

// ListErasureRequests returns the requests that are not completed.
func (c *Catalog) ListErasureRequests(ctx context.Context) ([]ErasureRequest, error) {
	return c.openErasureRequests().List(ctx, "")
}

// CompleteErasureRequests deletes those of requests that were not stored again since they were listed.
func (c *Catalog) CompleteErasureRequests(ctx context.Context, requests []ErasureRequest) error {
	collection := c.openErasureRequests()
	_, err := c.Transact(ctx, func(tx *Transaction) error {
		for _, request := range requests {
			current, _, err := collection.Read(tx, request.Key)
			if err == nil && current.Revision == request.Revision {
				err = collection.Remove(tx, request.Key)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return err
}
