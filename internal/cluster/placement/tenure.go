package placement

import (
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// tenures says since when each owner of the table of Version has owned its partition without interruption.
// It is a record of its own, because nodes do not need it to route.
type tenures struct {
	Version id.TableVersion
	// FirstVersions is indexed by partition*OwnerCount+slot.
	FirstVersions []id.TableVersion
}

func newTenureCollection(store *catalog.Catalog) *catalog.Collection[tenures] {
	return catalog.NewCollection[tenures](store, "placement-tenures")
}

// getFirstVersion knows only table itself if a controller of an earlier release has published it.
func (t tenures) getFirstVersion(table *Table, partition id.Partition, slot int) id.TableVersion {
	if t.Version != table.Version || len(t.FirstVersions) != table.GetPartitionCount()*OwnerCount {
		return table.Version
	}
	return t.FirstVersions[int(partition)*OwnerCount+slot]
}

// extendTo returns the tenures of next, which directly follows previous.
func (t tenures) extendTo(previous, next *Table) tenures {
	extended := tenures{Version: next.Version}
	for partition := range id.Partition(next.GetPartitionCount()) {
		for _, owner := range next.GetOwners(partition) {
			firstVersion := next.Version
			for slot, previousOwner := range previous.GetOwners(partition) {
				if previous.nodes[previousOwner].Name == next.nodes[owner].Name {
					firstVersion = t.getFirstVersion(previous, partition, slot)
				}
			}
			extended.FirstVersions = append(extended.FirstVersions, firstVersion)
		}
	}
	return extended
}

// readTenures returns a nil table before the first one.
func readTenures(store *catalog.Catalog, tx *catalog.Transaction) (*Table, tenures, error) {
	table, _, tableErr := newTableCollection(store).Read(tx, tableKey)
	record, _, tenuresErr := newTenureCollection(store).Read(tx, tableKey)
	return table.Value, record.Value, errors.Join(tableErr, tenuresErr)
}

// writeTable stores next with its tenures. It returns catalog.ErrConflict unless next directly follows the stored table.
func writeTable(store *catalog.Catalog, tx *catalog.Transaction, next *Table) error {
	previous, stored, err := readTenures(store, tx)
	if err == nil && previous != nil {
		if previous.Version != next.Version-1 {
			return catalog.ErrConflict
		}
		err = newTenureCollection(store).Write(tx, tableKey, stored.extendTo(previous, next))
	}
	return errors.Join(err, newTableCollection(store).Write(tx, tableKey, next))
}

// HasContinuousOwners reports whether each partition has an owner, other than excluded, that has owned it in every table from version on.
func HasContinuousOwners(store *catalog.Catalog, tx *catalog.Transaction, version id.TableVersion, excluded []id.Node) (bool, error) {
	table, stored, err := readTenures(store, tx)
	if err != nil || table == nil {
		return false, err
	}
	for partition := range id.Partition(table.GetPartitionCount()) {
		hasOwner := false
		for slot, owner := range table.GetOwners(partition) {
			hasOwner = hasOwner || stored.getFirstVersion(table, partition, slot) <= version && !slices.Contains(excluded, table.nodes[owner].Name)
		}
		if !hasOwner {
			return false, nil
		}
	}
	return true, nil
}
