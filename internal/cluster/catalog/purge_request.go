package catalog

import (
	"context"
	"errors"
	"fmt"
)

const (
	purgeRequestBucketCount = 256
	purgeRequestsPerBucket  = 16
)

// purgeRequest is a request that may have removed the record of a volume. Field names are part of the stored format.
type purgeRequest struct {
	RequestHash uint64
	Volume      Volume
}

func (c *Catalog) openPurgeRequests() *Collection[[]purgeRequest] {
	return NewCollection[[]purgeRequest](c, "purge-request")
}

func getPurgeRequestKey(requestHash uint64) string {
	return fmt.Sprintf("%02x", requestHash%purgeRequestBucketCount)
}

// RecordPurgeRequest stores the result of FindPurgedVolume for the request of attempt.
// A full bucket drops its oldest request.
func RecordPurgeRequest(attempt Attempt, volume Volume) Option {
	return func(tx *Transaction) error {
		if attempt.Request == "" {
			return nil
		}
		request := purgeRequest{RequestHash: attempt.HashRequest(), Volume: Volume{
			ID: volume.ID, Name: volume.Name, CreatedAt: volume.CreatedAt,
			Origin: volume.Origin, Ancestors: volume.Ancestors, FormerIDs: volume.FormerIDs, Imports: volume.Imports,
		}}
		key := getPurgeRequestKey(request.RequestHash)
		bucket, _, err := tx.catalog.openPurgeRequests().Read(tx, key)
		if err != nil {
			return err
		}
		kept := bucket.Value[max(len(bucket.Value)+1-purgeRequestsPerBucket, 0):]
		return tx.catalog.openPurgeRequests().Write(tx, key, append(kept, request))
	}
}

// FindPurgedVolume returns the identity, ancestry and imports of the volume called name that an earlier
// attempt has passed to RecordPurgeRequest, or the zero Volume.
func (c *Catalog) FindPurgedVolume(ctx context.Context, attempt Attempt, name string) (Volume, error) {
	if attempt.Number == 0 {
		return Volume{}, nil
	}
	bucket, err := c.openPurgeRequests().Get(ctx, getPurgeRequestKey(attempt.HashRequest()))
	if errors.Is(err, ErrNotFound) {
		return Volume{}, nil
	}
	for _, request := range bucket.Value {
		if request.RequestHash == attempt.HashRequest() && request.Volume.Name == name {
			return request.Volume, err
		}
	}
	return Volume{}, err
}
