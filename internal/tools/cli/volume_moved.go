package cli

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
)

var missingVolumePattern = regexp.MustCompile(`volume "([a-z0-9.-]+)" not found; see .varve volume list`)

// explainMovedVolume adds the destination to the error for a volume that has left cluster. Nodes
// do not, because the lookup reads all moves, and programs look up absent volumes routinely.
func explainMovedVolume(ctx context.Context, cluster *client.Client, err error) error {
	if status.Code(err) != codes.NotFound {
		return err
	}
	match := missingVolumePattern.FindStringSubmatch(err.Error())
	if match == nil {
		return err
	}
	name := match[1]
	moves, _ := cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{Volume: name, IncludeClosed: true}) // err is correct without the addition.
	moves = slices.DeleteFunc(moves, func(move *varvev1.Move) bool { return move.Volume != name || move.ImportedTime == nil })
	if len(moves) == 0 || moves[len(moves)-1].Direction != "outgoing" {
		return err
	}
	move := moves[len(moves)-1]
	return fmt.Errorf("%w. It moved to cluster %q at %s; use --cluster %s", err, move.Peer, formatTime(move.ImportedTime), move.Peer)
}
