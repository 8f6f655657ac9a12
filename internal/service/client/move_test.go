package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

func TestWaitForMovesFailsForAnAbortedMove(t *testing.T) {
	moves := []*varvev1.Move{{Volume: "first", State: "completed"}, {Volume: "second", State: "aborted", Problem: "the peer was declared destroyed"}}
	_, err := new(Client).WaitForMoves(t.Context(), moves, IsHydrated, func([]*varvev1.Move) { t.Fatal("expected no further poll") })
	require.ErrorContains(t, err, "aborted: the peer was declared destroyed")
}
