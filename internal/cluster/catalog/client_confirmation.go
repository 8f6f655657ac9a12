package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varve-storage/varve/internal/base/id"
)

var errDifferentListing = errors.New("the voters list different records")

type confirmationKey struct{}

// requireConfirmation returns a context in which Client.List returns only what a majority
// of the voters list. It is for callers that delete data, or vouch for it, by what a listing omits.
func requireConfirmation(ctx context.Context) context.Context {
	return context.WithValue(ctx, confirmationKey{}, true)
}

// confirmPage returns nil once a majority of the voters have listed the keys and revisions of page for keys.
func (c *Client) confirmPage(ctx context.Context, keys *pb.RangeRequest, page Page) error {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), callTimeout)
	defer cancel()
	request := &pb.RangeRequest{Key: keys.Key, RangeEnd: keys.RangeEnd, Revision: int64(page.Revision), KeysOnly: true}
	addresses := c.config.ListVoters()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { results <- c.compareListing(ctx, address, request, page.Entries) }()
	}
	var failures error
	matchCount := 0
	for range addresses {
		if err := <-results; err != nil {
			failures = errors.Join(failures, err)
		} else if matchCount++; matchCount > len(addresses)/2 {
			return nil
		}
	}
	if errors.Is(failures, errDifferentListing) {
		c.session.Load().cancel()
		c.requestProbe()
	}
	if errors.Is(failures, ErrCompacted) {
		return ErrCompacted
	}
	return errors.Join(fmt.Errorf("%w: only %d of %d voters confirm the listing at revision %d", ErrUnavailable, matchCount, len(addresses), page.Revision), failures)
}

func (c *Client) compareListing(ctx context.Context, address string, request *pb.RangeRequest, expected []Entry) error {
	connection, err := c.getConnection(ctx, address)
	if err == nil {
		err = connection.verifyCatalog(ctx, c.config.GetCatalogID())
	}
	if err != nil {
		return convertError(err)
	}
	stream, err := pb.NewKVClient(connection).RangeStream(ctx, request)
	if err != nil {
		return convertError(err)
	}
	actual, err := receiveRange(stream, func(pair *mvccpb.KeyValue) (Entry, error) {
		return Entry{Key: string(pair.Key), Revision: id.Revision(pair.ModRevision)}, nil
	})
	if err == nil && !slices.EqualFunc(actual.Entries, expected, func(a, b Entry) bool { return a.Key == b.Key && a.Revision == b.Revision }) {
		return errDifferentListing
	}
	return convertError(err)
}
