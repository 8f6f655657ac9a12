package space

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

const (
	// Writes may reserve 1/poolSlackDivisor of the pool's headroom. The log shares that space, and the
	// rest covers nodes that are down, hashes that spread unevenly and reports that are in flight.
	poolSlackDivisor = 2
	// A node without a need for more is granted 1/idleShareDivisor of an even share.
	idleShareDivisor = 2
	// logMemberCount nodes can have a copy of one log record, and logQuorumSize must.
	logMemberCount, logQuorumSize = 5, 3

	// reportLifetime is how long the reservations of a silent node count.
	reportLifetime = 10 * time.Second
	// Nodes report at slowInterval while the pool has ampleBytesPerNode, at fastInterval below
	// that, and at contendedInterval while a write waits. No interval is below intervalPerNode times the node count.
	slowInterval      = 2 * time.Second
	fastInterval      = 100 * time.Millisecond
	contendedInterval = 20 * time.Millisecond
	intervalPerNode   = 400 * time.Microsecond
	ampleBytesPerNode = 1 << 30
)

var errTooFewReports = errors.New("no majority of the nodes has reported its space")

// report is what a node sends to the ledger.
type report struct {
	// Measurement is nil while the node's block store is unavailable, and on a client-only node.
	Measurement *Measurement
	Used, Limit Amount
	// StoredBytes have entered the pool since the previous report.
	StoredBytes int64
	// WaitNumber identifies the node's oldest waiting reservation, which has WaitBytes. Both are zero without one.
	WaitNumber uint64
	WaitBytes  int64
}

// grant is the answer to a report.
type grant struct {
	Limit Amount
	Level Level
	// IsContended means that a write of some node waits for space.
	IsContended bool
	Interval    time.Duration
}

type ledgerEntry struct {
	report
	time    time.Time
	granted Amount
	// storedTotal is that of the ledger when the report arrived.
	storedTotal int64
	// waitOrder is the ledger's reportCount when it first saw WaitNumber.
	waitOrder uint64
}

func (e *ledgerEntry) getNeed() Amount { return e.Used.add(newAmount(e.WaitBytes)) }

// ledger divides the cluster's space among the accounts of its nodes.
type ledger struct {
	mutex       sync.Mutex
	entries     map[id.Node]*ledgerEntry
	reportCount uint64
	// storedTotal is the sum of all reported StoredBytes.
	storedTotal int64
	model       fillModel
	capacity    capacity
}

// capacity is the result of the nodes' measurements.
type capacity struct {
	expiry time.Time
	// upCount counts the storage nodes, and accountCount the client-only ones too.
	upCount, accountCount      int64
	headroomBytes, storedBytes int64
	reservedBytes              int64
	usableShare                float64
	// memberLogBytes is what the members of a typical segment can hold.
	memberLogBytes int64
	// storedTotal is that of the ledger at the oldest measurement.
	storedTotal int64
}

func (l *ledger) answerReport(now time.Time, members *membership.Snapshot, table *placement.Table, from id.Node, received report) (grant, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := l.recordReport(now, from, received)
	isExpired := !now.Before(l.capacity.expiry)
	if isExpired {
		if err := l.updateCapacity(now, members, table); err != nil {
			return grant{}, err
		}
	}
	result := grant{Limit: l.computeLimit(own), Level: l.computeLevel(), Interval: fastInterval}
	own.granted = result.Limit
	for _, entry := range l.entries {
		result.IsContended = result.IsContended || entry.WaitBytes > 0 && !entry.getNeed().fitsIn(entry.granted)
	}
	if result.IsContended {
		result.Interval = contendedInterval
	} else if l.capacity.headroomBytes > l.capacity.upCount*ampleBytesPerNode && !result.Level.IsNearlyFull() {
		result.Interval = slowInterval
	}
	result.Interval = max(result.Interval, time.Duration(l.capacity.accountCount)*intervalPerNode)
	if expiry := now.Add(result.Interval / 2); isExpired || expiry.Before(l.capacity.expiry) {
		l.capacity.expiry = expiry
	}
	return result, nil
}

func (l *ledger) recordReport(now time.Time, from id.Node, received report) *ledgerEntry {
	l.reportCount++
	l.storedTotal += received.StoredBytes
	entry := &ledgerEntry{report: received, time: now, storedTotal: l.storedTotal, waitOrder: l.reportCount}
	if previous := l.entries[from]; previous != nil && received.WaitNumber != 0 && previous.WaitNumber == received.WaitNumber {
		entry.waitOrder = previous.waitOrder
	}
	l.entries[from] = entry
	return entry
}

// updateCapacity assumes the median for a node without a measurement, because an outage must delay writes and not refuse them.
func (l *ledger) updateCapacity(now time.Time, members *membership.Snapshot, table *placement.Table) error {
	maps.DeleteFunc(l.entries, func(name id.Node, entry *ledgerEntry) bool {
		node, _ := members.GetNode(name)
		return now.Sub(entry.time) > reportLifetime || !node.Up && now.Sub(entry.time) > slowInterval
	})
	updated := capacity{storedTotal: l.storedTotal}
	reportingCount := int64(len(l.entries))
	for _, node := range members.ListAllNodes() {
		if node.IsClientOnly && l.entries[node.Name] != nil {
			reportingCount--
		}
		if node.Up {
			if updated.accountCount++; !node.IsClientOnly {
				updated.upCount++
			}
		}
	}
	updated.upCount, updated.accountCount = max(updated.upCount, reportingCount), max(updated.accountCount, int64(len(l.entries)))
	var poolSizes, logSizes []int64
	for _, entry := range l.entries {
		updated.reservedBytes += entry.Used.PoolBytes
		if measured := entry.Measurement; measured != nil {
			poolSizes, logSizes = append(poolSizes, measured.Free.PoolBytes), append(logSizes, measured.Free.LogBytes)
			updated.storedBytes += measured.StoredBytes / placement.OwnerCount
			updated.storedTotal = min(updated.storedTotal, entry.storedTotal)
		}
	}
	count := len(poolSizes)
	if count < logQuorumSize || int64(count) <= updated.upCount/2 || table == nil {
		return errTooFewReports
	}
	slices.Sort(poolSizes)
	slices.Sort(logSizes)
	updated.memberLogBytes = logSizes[min(count/2, int(updated.upCount)-logQuorumSize)]
	freeBytes := make([]float64, len(table.GetNodes()))
	for index, node := range table.GetNodes() {
		freeBytes[index] = float64(poolSizes[max(count/2, placement.OwnerCount-1)])
		if entry := l.entries[node.Name]; entry != nil && entry.Measurement != nil {
			freeBytes[index] = float64(entry.Measurement.Free.PoolBytes)
		}
	}
	if l.model.table != table {
		l.model = newFillModel(table)
	}
	updated.usableShare = l.computeUsableShare(members)
	updated.headroomBytes = l.model.computeHeadroom(freeBytes)
	l.capacity = updated
	return nil
}

func (l *ledger) computeUsableShare(members *membership.Snapshot) float64 {
	var shares []float64
	for name, entry := range l.entries {
		if node, _ := members.GetNode(name); entry.Measurement != nil && node.CapacityBytes > 0 {
			shares = append(shares, float64(entry.Measurement.StoredBytes+entry.Measurement.Free.PoolBytes)/float64(node.CapacityBytes))
		}
	}
	if len(shares) == 0 {
		return 0
	}
	slices.Sort(shares)
	return min(shares[len(shares)/2], 1)
}

func (l *ledger) computeLevel() Level {
	c := l.capacity
	level := Level{IsKnown: true, CapacityBytes: c.storedBytes + c.headroomBytes, FreeBytes: c.headroomBytes, UsableShare: c.usableShare}
	level.ReservedBytes = min(c.reservedBytes, c.headroomBytes)
	if c.headroomBytes >= minFreeBytes {
		level.MaxWriteBytes = min(c.headroomBytes/poolSlackDivisor, c.memberLogBytes)
		level.NodeShareBytes = min(c.headroomBytes/poolSlackDivisor, c.getTotalLogBytes()) / c.accountCount
	}
	return level
}

func (c capacity) getTotalLogBytes() int64 {
	return c.memberLogBytes * max(c.upCount, logMemberCount) / logMemberCount
}

// computeLimit grants what no other node holds or has waited for longer. A node holds a limit until it reports a lower one.
func (l *ledger) computeLimit(own *ledgerEntry) Amount {
	c := l.capacity
	total := Amount{
		PoolBytes: max(0, c.headroomBytes-(l.storedTotal-c.storedTotal)) / poolSlackDivisor,
		LogBytes:  c.getTotalLogBytes(),
	}
	share := Amount{total.PoolBytes / idleShareDivisor / c.accountCount, total.LogBytes / idleShareDivisor / c.accountCount}
	silentCount := max(0, c.accountCount-int64(len(l.entries)))
	held := Amount{silentCount * share.PoolBytes, silentCount * share.LogBytes}
	for _, entry := range l.entries {
		if entry == own {
			continue
		}
		amount := entry.Used.raiseTo(entry.Limit).raiseTo(entry.granted)
		if entry.waitOrder < own.waitOrder {
			amount = amount.raiseTo(entry.getNeed())
		}
		held = held.add(amount)
	}
	desired := own.getNeed().add(own.Used.raiseTo(share))
	return Amount{
		PoolBytes: max(0, min(desired.PoolBytes, total.PoolBytes-held.PoolBytes)),
		LogBytes:  max(0, min(desired.LogBytes, total.LogBytes-held.LogBytes, c.memberLogBytes)),
	}
}
