package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

const pinScrub catalog.PinPurpose = "scrub"

// maxLostHashes bounds the memory of a scrub and the size of its messages.
const maxLostHashes = 100_000

// rootReference names a snapshot, a series, a pin or, with none of these, the current root of a volume.
type rootReference struct {
	Description string
	Volume      id.Volume
	Snapshot    *catalog.Snapshot
	Series      *snapshotSeries
	Pin         *catalog.Pin
	// Base, if set, is a root whose blocks need no check.
	Base block.Hash `cbor:",omitzero"`
	walkOptions

	// root and hasImports are those of the listing, and known only to the coordinator.
	root       block.Hash
	hasImports bool
}

func (r rootReference) hasFeed() bool { return r.Pin != nil && r.Pin.Feed != 0 }

// walkOptions selects how a walk uses the sources of moves. Index pages are always pulled.
type walkOptions struct {
	// PullsData makes the walk store the remote blocks. Hydration does not return to a block that it
	// has stored, so one that was lost since would be gone when the source is released.
	PullsData bool
	// SourceTimeout replaces defaultSourceTimeout, unless it is zero.
	SourceTimeout time.Duration `cbor:",omitempty"`
	// SkipsSources makes every call to a source fail at once.
	SkipsSources bool `cbor:",omitempty"`
	// Partitions, unless it is empty, has the only partitions whose blocks are checked.
	Partitions placement.SortedSet[id.Partition] `cbor:",omitempty"`
	// TrustsRepair makes one owner's copy count as three.
	TrustsRepair bool `cbor:",omitempty"`
	// UnequalPartitions are exempt from TrustsRepair, because an owner's unswept garbage can be the last copy of a block that was put again.
	UnequalPartitions placement.SortedSet[id.Partition] `cbor:",omitempty"`
	// isStandby means that the root was complete in this cluster, so that its source only replaces lost blocks.
	isStandby bool
}

type rootScrubResult struct {
	CheckedCount, RepairedCount, UnavailableCount, RemoteCount uint64
	Lost                                                       []block.Hash
	// Unknown has those of UnavailableCount that this cluster may have.
	Unknown unknownBlocks `cbor:",omitzero"`
	// Failure says why the walk or a repair did not complete.
	Failure string
	// HasSourceTimedOut reports that a source did not answer within the SourceTimeout.
	HasSourceTimedOut bool `cbor:",omitempty"`
}

// unknownBlocks counts the blocks that only a node that is down or a missing disk can have.
type unknownBlocks struct {
	Count uint64
	// Cause names the nodes and the remedy for one of them.
	Cause string
}

func (u *unknownBlocks) add(other unknownBlocks) {
	u.Count, u.Cause = u.Count+other.Count, cmp.Or(u.Cause, other.Cause)
}

func listRootReferences(roots catalog.Roots) []rootReference {
	var references []rootReference
	names := map[id.Volume]string{}
	for _, volume := range roots.Volumes {
		names[volume.ID] = volume.Name
		if !volume.Root.IsZero() {
			references = append(references, rootReference{Description: "volume " + volume.Name, Volume: volume.ID, root: volume.Root, hasImports: len(volume.Imports) > 0})
		}
	}
	for _, snapshot := range roots.Snapshots {
		description := fmt.Sprintf("snapshot %s of volume %s", snapshot.Name, cmp.Or(names[snapshot.Volume], snapshot.Volume.String()))
		references = append(references, rootReference{Description: description, Volume: snapshot.Volume, Snapshot: &snapshot, root: snapshot.Root, hasImports: len(snapshot.Imports) > 0})
	}
	for _, pin := range roots.Pins {
		if pin.Purpose != pinScrub {
			description := fmt.Sprintf("%s pin of volume %s", pin.Purpose, cmp.Or(names[pin.Volume], pin.Volume.String()))
			references = append(references, rootReference{Description: description, Volume: pin.Volume, Pin: &pin, root: pin.Root, hasImports: len(pin.Imports) > 0})
		}
	}
	return references
}

// handleScrubRoot pins a single root for the duration of its walk, so that a block that
// the collector frees is never taken for a lost one.
func (s *Service) handleScrubRoot(ctx context.Context, _ id.Node, root rootReference) (rootScrubResult, error) {
	if _, err := s.config.Tables.WaitForVersion(ctx, 1); err != nil {
		return rootScrubResult{}, err
	}
	if root.Series != nil {
		return s.checkSeries(ctx, root), ctx.Err()
	}
	pinID := id.NewRandom[id.Pin]()
	defer s.removePin(pinID) // Also after an error, since the outcome may be unknown.
	pin, err := s.pinRoot(ctx, pinID, root)
	if errors.Is(err, catalog.ErrNotFound) || errors.Is(err, catalog.ErrRootChanged) {
		return rootScrubResult{}, nil // The root is no longer retained.
	}
	if err != nil {
		return rootScrubResult{}, err
	}
	if root.isStandby = root.hasFeed(); root.isStandby {
		pin.Imports = []id.Move{root.Pin.Feed}
	}
	result := s.checkRoots(ctx, root.Base, []block.Hash{pin.Root}, pin.Imports, root.walkOptions, func() error { return nil })
	if _, err = s.config.Catalog.GetPin(ctx, pinID); errors.Is(err, catalog.ErrNotFound) {
		return rootScrubResult{}, errPinExpired
	}
	return result, cmp.Or(ctx.Err(), err)
}

func (s *Service) pinRoot(ctx context.Context, pinID id.Pin, root rootReference) (catalog.Pin, error) {
	pin := catalog.Pin{ID: pinID, Volume: root.Volume, Purpose: pinScrub, Owner: catalog.Member{Node: s.self, Boot: s.config.Boot}}
	switch {
	case root.Snapshot != nil:
		pin.Root, pin.Imports = root.Snapshot.Root, root.Snapshot.Imports
		return s.config.Catalog.CreatePin(ctx, pin, catalog.RequireSnapshot(*root.Snapshot))
	case root.Pin != nil:
		return s.config.Catalog.CopyPin(ctx, pin, *root.Pin)
	default:
		pin, _, err := s.config.Catalog.PinVolume(ctx, pin)
		return pin, err
	}
}

// removePin waits for the catalog until the service stops. The collector removes
// the pins of a process that has ended.
func (s *Service) removePin(pinID id.Pin) {
	if err := s.config.Catalog.RemovePin(s.lifetime, pinID); err != nil {
		s.config.Logger.Warn("could not remove the pin of a scrub", "pin", pinID, "error", err)
	}
}
