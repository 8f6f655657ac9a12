package api

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

var getBlockMethod = transport.Method{Code: 0x0702, Lane: transport.LaneRead, Name: "node.getBlock"}

var errNoSuchBlock = transport.NewError(0x0701, "no such block")

type blockService struct {
	varvev1.UnimplementedBlockServiceServer
	Config
}

func newBlockService(config Config) *blockService {
	s := &blockService{Config: config}
	transport.HandleTyped(config.Endpoint, getBlockMethod, func(ctx context.Context, _ id.Node, hash block.Hash) ([]byte, error) {
		return s.readBlock(ctx, hash)
	})
	return s
}

func (s *blockService) GetBlock(ctx context.Context, request *varvev1.GetBlockRequest) (*varvev1.Block, error) {
	hash, err := block.ParseHash(request.Hash)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	content, err := s.readBlockOnNode(ctx, hash, id.Node(request.Node))
	if errors.Is(err, errNoSuchBlock) {
		return nil, status.Errorf(codes.NotFound, "the pool has no block %s; `varve volume map` prints the hashes of a volume", hash)
	}
	return &varvev1.Block{Hash: hash.String(), Content: content}, err
}

func (s *blockService) readBlockOnNode(ctx context.Context, hash block.Hash, node id.Node) ([]byte, error) {
	if node == "" {
		return s.readBlock(ctx, hash)
	}
	member, exists := s.Members.GetSnapshot().GetNode(node)
	if !exists { // NotFound would tell the caller that the pool has no such block.
		return nil, NewUnknownNodeError(codes.FailedPrecondition, node)
	}
	content, err := transport.CallTyped[block.Hash, []byte](ctx, s.Endpoint, node, getBlockMethod, hash)
	if errors.Is(err, transport.ErrUnreachable) && !member.Up {
		return nil, status.Errorf(codes.FailedPrecondition, "node %s is down; choose another node or none", node)
	}
	return content, err
}

// readBlock also knows the all-zero block, which the pool never stores, by both of its names.
func (s *blockService) readBlock(ctx context.Context, hash block.Hash) ([]byte, error) {
	if zeros := make([]byte, block.Size); hash.IsZero() || hash == block.ComputeHash(zeros) {
		return zeros, nil
	}
	content, err := s.Pool.Get(ctx, hash, pool.GetOptions{BypassesCache: true})
	if errors.Is(err, pool.ErrNotFound) {
		return nil, errNoSuchBlock
	}
	return content, err
}
