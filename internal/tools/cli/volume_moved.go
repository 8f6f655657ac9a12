package cli

import (
	"context"
	"fmt"
	"regexp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	move := client.FindDeparture(ctx, cluster, match[1])
	if move == nil {
		return err
	}
	return fmt.Errorf("%w. It moved to cluster %q at %s; use --cluster %s", err, move.Peer, formatTime(move.ImportedTime), move.Peer)
}
