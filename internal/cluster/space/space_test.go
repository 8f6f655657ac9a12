package space

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

func newCluster(t *testing.T) (*membership.Snapshot, *placement.Table) {
	var members []membership.Node
	var nodes []placement.Node
	for index := range 5 {
		name := id.Node(fmt.Sprint("node-", index))
		members, nodes = append(members, membership.Node{Name: name, Up: true}), append(nodes, placement.Node{Name: name, CapacityBytes: 1 << 30})
	}
	table, err := placement.NewTable(256, nodes)
	require.NoError(t, err)
	return membership.NewSnapshot(members), table
}

func TestHeadroomUsesSparesOfFullOwners(t *testing.T) {
	_, table := newCluster(t)
	model := newFillModel(table)
	require.InEpsilon(t, 5e6, model.computeHeadroom([]float64{3e6, 3e6, 3e6, 3e6, 3e6}), 0.02)
	require.InEpsilon(t, 3e6, model.computeHeadroom([]float64{0, 3e6, 0, 9e6, 9e6}), 0.001)
	require.Zero(t, model.computeHeadroom([]float64{0, 0, 0, 9e6, 9e6}))
}

func TestReservationsNeverExceedTheSpaceAndAllEnd(t *testing.T) {
	members, table := newCluster(t)
	const logBytes, headroomBytes = 40 << 20, 100 << 20
	for seed := range uint64(20) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		shared := ledger{entries: map[id.Node]*ledgerEntry{}}
		accounts, reservations := make([]*Account, 5), make([]*Reservation, 5)
		for index := range accounts {
			accounts[index] = NewAccount()
			accounts[index].applyGrant(grant{}, false)
		}
		for step := range 1000 {
			index := random.IntN(len(accounts))
			account, reservation := accounts[index], reservations[index]
			if reservation == nil && step < 600 {
				reservations[index] = account.StartReservation(1 << random.IntN(27))
			} else if reservation != nil {
				if isDone, err := reservation.GetResult(); isDone {
					require.Equal(t, reservation.byteCount > logBytes, err != nil, "seed %d", seed)
					reservation.Cancel()
					reservations[index] = nil
				}
			}
			sent := account.takeReport()
			sent.Measurement, now = &Measurement{Free: Amount{headroomBytes * 3 / 5, logBytes}}, now.Add(time.Millisecond)
			if granted, err := shared.answerReport(now, members, table, table.GetNodes()[index].Name, sent); err == nil {
				account.applyGrant(granted, false)
			}
			var used Amount
			for _, account := range accounts {
				used = used.add(account.used)
			}
			require.True(t, used.fitsIn(Amount{headroomBytes / poolSlackDivisor, logBytes}), "seed %d: %v", seed, used)
		}
		require.Equal(t, make([]*Reservation, 5), reservations, "seed %d", seed)
	}
}

func addWrites(rate catalog.WriteRate, bytesPerSecond int64, secondCount int) catalog.WriteRate {
	for range secondCount {
		rate = AdvanceRate(rate, bytesPerSecond, time.Second)
	}
	return rate
}

func TestVolumesAreRefusedInTheOrderOfTheirExcess(t *testing.T) {
	database, quiet := addWrites(catalog.WriteRate{}, 100<<20, 86400), addWrites(catalog.WriteRate{}, 10<<10, 86400)
	require.InEpsilon(t, 100<<20, database.UsualBytesPerSecond, 0.01)
	require.InEpsilon(t, 100<<20, database.RecentBytesPerSecond, 0.1)
	ordered := []catalog.WriteRate{addWrites(quiet, 20<<20, 600), addWrites(quiet, 1<<20, 600), database, quiet}
	level := Level{IsKnown: true, CapacityBytes: 1 << 40}
	protectedBytes := level.getProtectedBytes()
	for refusedCount, freeBytes := range []int64{2 * protectedBytes, protectedBytes/2 + 2<<30, protectedBytes / 3, 500 << 20} {
		level.FreeBytes = freeBytes
		for index, rate := range ordered {
			require.Equal(t, index < refusedCount, level.CheckRate(rate, false) != nil, "volume %d at %d bytes", index, freeBytes)
		}
	}
}

func TestBusyVolumeWithAnInheritedRateIsNotRefused(t *testing.T) {
	const bytesPerSecond = 100 << 20
	level := Level{IsKnown: true, CapacityBytes: 1 << 40}
	level.FreeBytes = level.getProtectedBytes() / 3
	require.ErrorIs(t, level.CheckRate(addWrites(catalog.WriteRate{}, bytesPerSecond, 10), false), ErrRateExceeded)
	withHistory := AddHistory(catalog.WriteRate{}, 3600*bytesPerSecond, time.Hour)
	for _, rate := range []catalog.WriteRate{withHistory, *InheritRate(&withHistory)} {
		require.NoError(t, level.CheckRate(addWrites(rate, bytesPerSecond, 10), false))
		require.ErrorIs(t, level.CheckRate(addWrites(rate, 10*bytesPerSecond, 10), false), ErrRateExceeded)
	}
}

func TestUnpublishedWritesOfAFastVolumeLeaveTheLastQuarterToOthers(t *testing.T) {
	fast, slow := addWrites(catalog.WriteRate{}, 10<<20, 3600), addWrites(catalog.WriteRate{}, 100<<10, 3600)
	level := Level{IsKnown: true, CapacityBytes: 1 << 30}
	level.FreeBytes = level.getProtectedBytes() / 3
	require.NoError(t, level.CheckRate(fast, false))
	level.ReservedBytes = level.FreeBytes / poolSlackDivisor
	require.ErrorIs(t, level.CheckRate(fast, false), ErrRateExceeded)
	require.NoError(t, level.CheckRate(slow, false))
}
