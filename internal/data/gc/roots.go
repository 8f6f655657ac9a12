package gc

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// root is one time index to mark.
type root struct {
	Hash    block.Hash
	Volume  id.Volume
	Imports []id.Move `cbor:",omitempty"`
	// IsLive means that the newest state counts as live data.
	IsLive bool `cbor:",omitempty"`
}

// groupRootsByVolume orders each volume's roots so that neighbors differ little,
// because a walk costs only the difference from the previous one.
func groupRootsByVolume(roots catalog.Roots) [][]root {
	groups := map[id.Volume][]root{}
	addRoot := func(r root) {
		if !r.Hash.IsZero() {
			groups[r.Volume] = append(groups[r.Volume], r)
		}
	}
	for _, volume := range roots.Volumes {
		addRoot(root{Hash: volume.Root, Volume: volume.ID, Imports: volume.Imports, IsLive: volume.DeletedAt == 0})
	}
	for _, pin := range roots.Pins {
		if !defect.IsEnabled(defect.IgnorePins) {
			addRoot(root{Hash: pin.Root, Volume: pin.Volume, Imports: pin.Imports})
		}
	}
	compareNewestFirst := func(a, b catalog.Snapshot) int { return cmp.Compare(b.Time, a.Time) }
	for _, snapshot := range slices.SortedStableFunc(slices.Values(roots.Snapshots), compareNewestFirst) {
		addRoot(root{Hash: snapshot.Root, Volume: snapshot.Volume, Imports: snapshot.Imports})
	}
	var ordered [][]root
	for _, volume := range slices.Sorted(maps.Keys(groups)) {
		ordered = append(ordered, removeRepeatedRoots(groups[volume]))
	}
	return ordered
}

// removeRepeatedRoots keeps the first of equal roots. A backup repeats every root that has not changed since.
func removeRepeatedRoots(group []root) []root {
	importsByHash := make(map[block.Hash][]id.Move, len(group))
	distinct := group[:0]
	for _, r := range group {
		if imports, isRepeated := importsByHash[r.Hash]; !isRepeated || !slices.Equal(imports, r.Imports) {
			importsByHash[r.Hash], distinct = r.Imports, append(distinct, r)
		}
	}
	return distinct
}

// computeInputDigest changes with every event that can leave garbage on a node.
func computeInputDigest(config *Config, groups [][]root) block.Hash {
	digest := sha256.New()
	for _, group := range groups {
		fmt.Fprintln(digest, group)
	}
	for _, node := range config.Members.GetSnapshot().ListNodes() {
		fmt.Fprintln(digest, node.Name, node.Boot, node.Up)
	}
	if table := config.Tables.GetTable(); table != nil {
		fmt.Fprintln(digest, table.Version)
	}
	return block.Hash(digest.Sum(nil))
}
