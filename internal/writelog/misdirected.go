package writelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/logstore"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/transport"
)

// A writer of release 0.1.0 accepted any node that answered at a member's address. Such a misdirected
// member has the name that the writer dialed, and the boot ID of the process that holds the records.

const bootQueryTimeout = 5 * time.Second

// findHolder returns the node whose log directory member.Boot has used, or member.Node if it finds none.
// It fails if a node that is up does not answer, unless another one is the holder.
func (c *Client) findHolder(ctx context.Context, member catalog.Member) (id.Node, error) {
	nodes := c.members.GetSnapshot().ListNodes()
	if index := slices.IndexFunc(nodes, func(node membership.Node) bool { return node.Boot == member.Boot }); index >= 0 {
		return nodes[index].Name, nil
	}
	ctx, cancel := context.WithTimeout(ctx, bootQueryTimeout)
	defer cancel()
	hasBoot := make([]bool, len(nodes))
	var queries errgroup.Group
	for index, node := range nodes {
		if !node.Up || node.State == membership.Destroyed {
			continue
		}
		queries.Go(func() error {
			// Segment 0 never exists, so the seal only consults the boot history.
			state, err := transport.CallTyped[sealRequest, logstore.SealState](ctx, c.endpoint, node.Name, sealMethod, sealRequest{Boot: member.Boot})
			if err != nil {
				return fmt.Errorf("search node %s for boot ID %s: %w", node.Name, member.Boot, err)
			}
			hasBoot[index] = state.Integrity != logstore.IntegrityLost
			return nil
		})
	}
	err := queries.Wait()
	if index := slices.Index(hasBoot, true); index >= 0 {
		return nodes[index].Name, nil
	}
	return member.Node, err
}

// resolveMembers returns a copy of members in which each has the name of its holder.
func (c *Client) resolveMembers(ctx context.Context, members []catalog.Member) (resolved []catalog.Member, err error) {
	resolved = slices.Clone(members)
	for index, member := range members {
		if resolved[index].Node, err = c.findHolder(ctx, member); err != nil {
			return nil, err
		}
	}
	return resolved, nil
}

// renameMisdirectedMembers corrects the catalog record. It returns volume unchanged if no member is misdirected.
func (c *Client) renameMisdirectedMembers(ctx context.Context, volume catalog.Volume) (_ catalog.Volume, err error) {
	segments, hasChanged := slices.Clone(volume.Segments), false
	for index, segment := range volume.Segments {
		if segments[index].Members, err = c.resolveMembers(ctx, segment.Members); err != nil {
			return volume, err
		}
		hasChanged = hasChanged || !slices.Equal(segments[index].Members, segment.Members)
	}
	if !hasChanged {
		return volume, nil
	}
	return c.catalog.UpdateVolume(ctx, volume, func(latest *catalog.Volume) error {
		if latest.Revision != volume.Revision {
			return catalog.ErrConflict
		}
		latest.Segments = segments
		return nil
	})
}

// recoverFromHolders is recoverRevision with a search for misdirected members before it reports or accepts a loss.
func (c *Client) recoverFromHolders(ctx context.Context, volume catalog.Volume, wait *Wait, recordLoss func(*catalog.Volume)) (catalog.Volume, error) {
	if recordLoss == nil {
		recovered, err := c.recoverRevision(ctx, volume, wait, nil)
		if !errors.Is(err, ErrDataLost) {
			return recovered, err
		}
	}
	renamed, err := c.renameMisdirectedMembers(ctx, volume)
	if err != nil {
		return volume, err
	}
	return c.recoverRevision(ctx, renamed, wait, recordLoss)
}
