package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
)

func TestGetBlockOnUnknownNodeDoesNotReportMissingBlock(t *testing.T) {
	service := &blockService{Config: Config{Members: membershiptest.NewView()}}
	_, err := service.GetBlock(t.Context(), &varvev1.GetBlockRequest{Hash: block.ComputeHash([]byte("content")).String(), Node: "removed"})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.ErrorContains(t, err, `no node "removed"`)
}
