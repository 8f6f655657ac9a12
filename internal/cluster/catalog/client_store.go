package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/varve-storage/varve/internal/base/id"
)

// maxMergedResponses bounds the watch responses that wait for a slow observer.
const maxMergedResponses = 128

func (c *Client) readKey(ctx context.Context, key string) (Entry, error) {
	entry := Entry{Key: key}
	err := c.callVoter(ctx, "get", func(ctx context.Context, connection *grpc.ClientConn) error {
		response, err := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte(key)})
		if len(response.GetKvs()) > 0 {
			entry, err = ConvertKeyValue(response.Kvs[0])
		}
		return err
	})
	return entry, err
}

// List implements Store. It uses one stream, because etcd counts all remaining keys for each page of a paged range.
func (c *Client) List(ctx context.Context, request ListRequest) (page Page, err error) {
	end := clientv3.GetPrefixRangeEnd(request.Prefix)
	if request.Before != "" && (request.Prefix == "" || request.Before < end) {
		end = request.Before
	}
	keys := &pb.RangeRequest{Key: []byte(max(request.Prefix, request.After+"\x00")), RangeEnd: []byte(end), Revision: int64(request.Revision)}
	err = c.callVoter(ctx, "list", func(ctx context.Context, connection *grpc.ClientConn) error {
		stream, err := pb.NewKVClient(connection).RangeStream(ctx, keys)
		if err == nil {
			page, err = receiveRange(stream, ConvertKeyValue)
		}
		return err
	})
	page.Revision = cmp.Or(request.Revision, page.Revision)
	if err == nil && ctx.Value(confirmationKey{}) != nil {
		err = c.confirmPage(ctx, keys, page)
	}
	return page, err
}

func receiveRange(stream pb.KV_RangeStreamClient, convert func(*mvccpb.KeyValue) (Entry, error)) (page Page, err error) {
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) && page.Revision != 0 { // Only the last chunk has a header.
			return page, nil
		}
		if err != nil {
			return Page{}, err
		}
		page.Revision = id.Revision(chunk.GetRangeResponse().GetHeader().GetRevision())
		for _, pair := range chunk.GetRangeResponse().GetKvs() {
			entry, err := convert(pair)
			if err != nil {
				return Page{}, err
			}
			page.Entries = append(page.Entries, entry)
		}
	}
}

// Commit implements Store.
func (c *Client) Commit(ctx context.Context, conditions []Condition, writes []Write) (Outcome, error) {
	return c.runTransaction(ctx, "commit", conditions, writes)
}

func (c *Client) runTransaction(ctx context.Context, operation string, conditions []Condition, writes []Write) (outcome Outcome, err error) {
	err = c.callVoter(ctx, operation, func(ctx context.Context, connection *grpc.ClientConn) error {
		response, err := pb.NewKVClient(connection).Txn(ctx, buildTxnRequest(conditions, writes))
		if err != nil {
			return err
		}
		outcome = Outcome{Committed: response.Succeeded, Revision: id.Revision(response.Header.Revision), Current: map[string]Entry{}}
		for _, result := range response.Responses {
			for _, pair := range result.GetResponseRange().GetKvs() {
				if outcome.Current[string(pair.Key)], err = ConvertKeyValue(pair); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return outcome, err
}

func buildTxnRequest(conditions []Condition, writes []Write) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	keys := map[string]struct{}{}
	for _, condition := range conditions {
		result, revision := pb.Compare_EQUAL, int64(condition.Revision)
		if condition.AtMost {
			result, revision = pb.Compare_LESS, revision+1
		}
		request.Compare = append(request.Compare, &pb.Compare{
			Key: []byte(condition.Key), Result: result, Target: pb.Compare_MOD,
			TargetUnion: &pb.Compare_ModRevision{ModRevision: revision},
		})
		keys[condition.Key] = struct{}{}
	}
	for _, write := range writes {
		operation := &pb.RequestOp{}
		if key := []byte(write.Key); write.Value == nil {
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}
		} else {
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: write.Value}}
		}
		request.Success = append(request.Success, operation)
		keys[write.Key] = struct{}{}
	}
	for key := range keys {
		read := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}
		request.Failure = append(request.Failure, &pb.RequestOp{Request: read})
	}
	return request
}

// Watch implements Store. The changes that arrive during one call of deliver share the next.
func (c *Client) Watch(ctx context.Context, prefix string, after id.Revision, deliver func([]Entry) error) error {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), StartRevision: int64(after) + 1,
	}}}
	return c.useSession(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		stream, err := pb.NewWatchClient(connection).Watch(ctx)
		if err == nil {
			err = stream.Send(request)
		}
		if err != nil {
			return convertError(err)
		}
		var receiveErr error
		responses := make(chan []Entry, maxMergedResponses)
		go func() {
			defer close(responses)
			receiveErr = forwardChanges(stream, responses)
		}()
		for changes := range responses {
			for range len(responses) {
				changes = append(changes, <-responses...)
			}
			if err := deliver(changes); err != nil {
				return err
			}
		}
		return convertError(receiveErr)
	})
}

func forwardChanges(stream pb.Watch_WatchClient, responses chan<- []Entry) error {
	for {
		changes, err := receiveChanges(stream)
		if err != nil {
			return err
		}
		if len(changes) == 0 {
			continue
		}
		select {
		case responses <- changes:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

func receiveChanges(stream pb.Watch_WatchClient) ([]Entry, error) {
	response, err := stream.Recv()
	switch {
	case err != nil:
		return nil, err
	case response.CompactRevision != 0:
		return nil, rpctypes.ErrGRPCCompacted
	case response.Canceled:
		return nil, fmt.Errorf("voter canceled the watch: %s", response.CancelReason)
	}
	changes := make([]Entry, len(response.Events))
	for index, event := range response.Events {
		if event.Type == mvccpb.DELETE {
			changes[index] = Entry{Key: string(event.Kv.Key), Revision: id.Revision(event.Kv.ModRevision)}
		} else if changes[index], err = ConvertKeyValue(event.Kv); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// ConvertKeyValue converts an etcd key-value pair and verifies its checksum.
func ConvertKeyValue(pair *mvccpb.KeyValue) (Entry, error) {
	entry := Entry{Key: string(pair.Key), Value: pair.Value, Revision: id.Revision(pair.ModRevision)}
	return entry, entry.VerifyChecksum()
}
