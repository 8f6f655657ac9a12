package voter

import (
	"bytes"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const defaultQuotaBytes = 8 << 30

func (s *server) isOverQuota() bool { return s.etcd.Backend().SizeInUse() > s.quotaBytes }

// enforceQuota makes clients wait while the pages in use exceed the quota, which the next compaction
// normally ends. etcd's own quota is off: it counts free pages, and its alarm never clears by itself.
func (s *server) enforceQuota(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if transaction, isTransaction := request.(*etcdserverpb.TxnRequest); isTransaction && s.isOverQuota() && !isExemptFromQuota(transaction) {
		return nil, status.Errorf(codes.Unavailable, "the catalog exceeds its quota of %d bytes; commits resume after a compaction has freed space", s.quotaBytes)
	}
	return handler(ctx, request)
}

// isExemptFromQuota reports whether transaction only reads, deletes a record, or keeps a node up.
func isExemptFromQuota(transaction *etcdserverpb.TxnRequest) bool {
	return len(transaction.Success) == 0 || slices.ContainsFunc(transaction.Success, func(operation *etcdserverpb.RequestOp) bool {
		return operation.GetRequestDeleteRange() != nil || bytes.HasPrefix(operation.GetRequestPut().GetKey(), []byte(catalog.LivenessKeyPrefix))
	})
}
