package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// maxClockSkew is the largest proven difference between two cluster times at which a move starts.
const maxClockSkew = 500 * time.Millisecond

// admission checks, on both sides, whether a move may start.
type admission struct {
	*core
}

// checkDestination changes nothing in either cluster, except that it reserves request.StoredBytes briefly.
func (s *admission) checkDestination(ctx context.Context, peer string, request checkRequest) error {
	if request.Version = pairingVersion; len(request.Names) > 0 {
		request.Version = protocolVersion
	}
	if err := s.checkVersions(ctx, peer, request); err != nil {
		return err
	}
	sent := s.Clock.ReadInterval()
	response, err := callPeer[checkResponse](ctx, s.core, peer, checkMethod, request)
	if err != nil {
		return err
	}
	if skew := computeMinSkew(sent, response, s.Clock.ReadInterval()); skew > maxClockSkew {
		return fmt.Errorf("%w: the time of cluster %q differs from that of %q by at least %s, more than %s; synchronize the clocks of their voters",
			ErrRefused, peer, s.Cluster, skew.Round(time.Millisecond), maxClockSkew)
	}
	return nil
}

// computeMinSkew returns by how much the request or the response arrived before it was sent.
func computeMinSkew(sent clock.Interval, response checkResponse, answered clock.Interval) time.Duration {
	return max(sent.Earliest.Sub(response.Received.Latest), response.Replied.Earliest.Sub(answered.Latest), 0)
}

func (s *admission) handleCheck(ctx context.Context, peer string, request checkRequest) (response checkResponse, err error) {
	response.Received = s.Clock.ReadInterval()
	if err := s.checkVersions(ctx, peer, request); err != nil {
		return response, err
	}
	if err := s.checkRestoreConfirmed(ctx); err != nil && len(request.Names) > 0 {
		return response, err
	}
	for index, name := range request.Names {
		if _, err := s.Catalog.GetVolumeByName(ctx, name); err == nil {
			return response, s.newNameConflictError(name)
		} else if !errors.Is(err, catalog.ErrNotFound) {
			return response, err
		}
		if index < len(request.Lineages) {
			if err := s.Standbys.CheckArrival(ctx, peer, name, request.Lineages[index]); err != nil {
				return response, err
			}
		}
	}
	if err := s.checkKubernetesClaims(ctx, request.Claims); err != nil {
		return response, err
	}
	if request.StoredBytes > 0 && len(request.Names) > 0 {
		availableBytes := s.MeasurePool(ctx).AvailableBytes
		err = s.Registry.ReserveSpace(ctx, peer, request.Names[len(request.Names)-1], request.StoredBytes, s.readTime(), func(reservedBytes uint64) error {
			return s.checkSpace(ctx, request.StoredBytes, availableBytes-min(availableBytes, reservedBytes))
		})
	}
	response.Replied = s.Clock.ReadInterval()
	return response, err
}

// checkVersions accepts a pairing at any version, and a move only if both this cluster and the sender of request have protocolVersion.
func (s *admission) checkVersions(ctx context.Context, peer string, request checkRequest) error {
	current, err := s.Catalog.GetClusterVersion(ctx)
	olderCluster := peer
	switch {
	case err != nil:
		return err
	case current < request.Version:
		olderCluster = s.Cluster
	case request.Version >= protocolVersion || len(request.Names) == 0:
		return nil
	}
	return fmt.Errorf("%w: moves need cluster version %d in both clusters; upgrade all nodes of cluster %q", ErrRefused, max(request.Version, protocolVersion), olderCluster)
}

// checkSpace counts what the open incoming moves have yet to pull.
func (s *admission) checkSpace(ctx context.Context, storedBytes, availableBytes uint64) error {
	moves, err := s.Registry.ListMoves(ctx, false)
	if err != nil {
		return err
	}
	for _, move := range moves {
		if move.Direction == registry.Incoming && move.State.NeedsSource() {
			progress, err := s.Registry.GetProgress(ctx, move.ID)
			if err != nil {
				return err
			}
			availableBytes -= min(availableBytes, move.StoredBytes-min(move.StoredBytes, progress.PulledBytes))
		}
	}
	if storedBytes > availableBytes {
		return fmt.Errorf("%w: it needs up to %s of space with history, and cluster %q has %s; add nodes or disks there, "+
			"or use --skip-space-check if most blocks are duplicates", ErrRefused, units.FormatBytes(storedBytes), s.Cluster, units.FormatBytes(availableBytes))
	}
	return nil
}
