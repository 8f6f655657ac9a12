package writelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/logstore"
)

// A writer of release 0.1.0 accepted any node that answered at a member's address. Such a misdirected
// member has the name that the writer dialed, and the boot ID of the process that holds the records.

const bootQueryTimeout = 5 * time.Second

// findHolder returns the node whose log directory member.Boot has used, or "" if it finds none.
// It fails if a node that is up does not answer, unless another one is the holder.
func (c *Client) findHolder(ctx context.Context, nodes []membership.Node, member catalog.Member) (id.Node, error) {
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
	return "", err
}

// resolveMembers returns a copy of segment.Members in which each has the name of its holder, if that is found.
// unsearched has the nodes that are down and may be the holder of another member.
func (c *Client) resolveMembers(ctx context.Context, segment catalog.Segment) (resolved []catalog.Member, unsearched []id.Node, err error) {
	resolved = slices.Clone(segment.Members)
	if segment.Verified {
		return resolved, nil, nil
	}
	nodes, hasUnknownHolder := c.members.GetSnapshot().ListNodes(), false
	for index, member := range segment.Members {
		holder, err := c.findHolder(ctx, nodes, member)
		if err != nil {
			return nil, nil, err
		}
		resolved[index].Node, hasUnknownHolder = cmp.Or(holder, member.Node), hasUnknownHolder || holder == ""
	}
	for _, node := range nodes {
		if hasUnknownHolder && !node.Up && node.State != membership.Destroyed {
			unsearched = append(unsearched, node.Name)
		}
	}
	return resolved, unsearched, nil
}

// reportUnsearchedNodes returns the error with which the caller retries, instead of reporting or accepting a loss.
func (c *Client) reportUnsearchedNodes(wait *Wait, unsearched []id.Node) error {
	c.waits.setNodes(wait, unsearched)
	return fmt.Errorf("waiting for nodes %v, to which release 0.1.0 may have sent records", unsearched)
}

// renameMisdirectedMembers corrects the catalog record. It returns volume unchanged if no member is misdirected.
func (c *Client) renameMisdirectedMembers(ctx context.Context, volume catalog.Volume) (_ catalog.Volume, unsearched []id.Node, err error) {
	segments, hasChanged := slices.Clone(volume.Segments), false
	for index, segment := range volume.Segments {
		members, downNodes, err := c.resolveMembers(ctx, segment)
		if err != nil {
			return volume, nil, err
		}
		if !segment.Closed { // The reader of a closed segment searches again.
			unsearched = append(unsearched, downNodes...)
		}
		segments[index].Members = members
		hasChanged = hasChanged || !slices.Equal(segments[index].Members, segment.Members)
	}
	if !hasChanged {
		return volume, unsearched, nil
	}
	renamed, err := c.catalog.UpdateVolume(ctx, volume, func(latest *catalog.Volume) error {
		if latest.Revision != volume.Revision {
			return catalog.ErrConflict
		}
		latest.Segments = segments
		return nil
	})
	return renamed, unsearched, err
}

// recoverFromHolders is recoverRevision with a search for misdirected members before it reports or accepts a loss.
func (c *Client) recoverFromHolders(ctx context.Context, volume catalog.Volume, wait *Wait, recordLoss func(*catalog.Volume)) (catalog.Volume, error) {
	if recordLoss == nil {
		recovered, err := c.recoverRevision(ctx, volume, wait, nil)
		if !errors.Is(err, ErrDataLost) {
			return recovered, err
		}
	}
	renamed, unsearched, err := c.renameMisdirectedMembers(ctx, volume)
	if err != nil {
		return volume, err
	}
	if len(unsearched) > 0 { // The next attempt uses the holders that were found.
		return volume, c.reportUnsearchedNodes(wait, unsearched)
	}
	return c.recoverRevision(ctx, renamed, wait, recordLoss)
}
