package scheduling

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testCapacityBytes = 1 << 20

func TestMemoryPoolStaysWithinItsCapacityAndGrantsEverything(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := NewMemoryPool(testCapacityBytes, testCapacityBytes/4)
		accounts := []*MemoryAccount{pool.NewAccount(), pool.NewAccount(), pool.NewAccount(), pool.NewAccount()}
		var reservations []*Reservation
		cancelReservation := func(index int) {
			reservations[index].Cancel()
			reservations = slices.Delete(reservations, index, index+1)
		}
		for range 60 {
			if len(reservations) > 0 && rapid.IntRange(0, 2).Draw(t, "action") == 0 {
				cancelReservation(rapid.IntRange(0, len(reservations)-1).Draw(t, "index"))
			} else {
				byteCount := pool.GetHeavyCapacity() >> rapid.IntRange(0, 8).Draw(t, "shift")
				reservations = append(reservations, accounts[rapid.IntRange(0, 3).Draw(t, "account")].StartReservation(byteCount))
			}
			var grantedBytes int64
			for _, reservation := range reservations {
				if reservation.IsGranted() {
					grantedBytes += reservation.byteCount
				}
			}
			require.Equal(t, grantedBytes, pool.GetUsedBytes())
			require.LessOrEqual(t, grantedBytes, int64(testCapacityBytes))
		}
		for len(reservations) > 0 {
			index := slices.IndexFunc(reservations, (*Reservation).IsGranted)
			require.GreaterOrEqual(t, index, 0, "reservations wait for an unused pool")
			cancelReservation(index)
		}
		require.Zero(t, pool.GetUsedBytes())
	})
}

func TestAccountsReceiveEqualBytesWhateverTheirSizesAndQueues(t *testing.T) {
	const largeBytes, smallBytes = testCapacityBytes / 2, testCapacityBytes / 16
	pool := NewMemoryPool(testCapacityBytes, testCapacityBytes)
	large, small := pool.NewAccount(), pool.NewAccount()
	var reservations []*Reservation
	for range 64 {
		reservations = append(reservations, large.StartReservation(largeBytes), small.StartReservation(smallBytes))
	}
	servedBytes := map[*MemoryAccount]int64{}
	for range 2000 {
		index := slices.IndexFunc(reservations, (*Reservation).IsGranted)
		served := reservations[index]
		served.Cancel()
		servedBytes[served.account] += served.byteCount
		reservations = append(slices.Delete(reservations, index, index+1), served.account.StartReservation(served.byteCount))
	}
	require.InEpsilon(t, servedBytes[large], servedBytes[small], 0.05)
}

func TestLightAccountsDoNotStarveALargeReservation(t *testing.T) {
	const lightBytes = testCapacityBytes / lightAccountDivisor
	pool := NewMemoryPool(testCapacityBytes, testCapacityBytes)
	var reservations []*Reservation
	for range 2 * lightAccountDivisor {
		reservations = append(reservations, pool.NewAccount().StartReservation(lightBytes))
	}
	large := pool.NewAccount().StartReservation(pool.GetHeavyCapacity())
	for servedBytes := int64(0); !large.IsGranted(); servedBytes += lightBytes {
		require.Less(t, servedBytes, large.byteCount*int64(len(reservations)))
		index := slices.IndexFunc(reservations, (*Reservation).IsGranted)
		served := reservations[index]
		served.Cancel()
		reservations = append(slices.Delete(reservations, index, index+1), served.account.StartReservation(lightBytes))
	}
}

func TestLightAccountDoesNotWaitForHeavyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewMemoryPool(testCapacityBytes, testCapacityBytes)
		require.True(t, pool.NewAccount().TryReserve(pool.GetHeavyCapacity()))
		pool.NewAccount().StartReservation(testCapacityBytes / 8)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.NoError(t, pool.NewAccount().Reserve(ctx, 4096))
		require.ErrorIs(t, pool.NewAccount().Reserve(ctx, testCapacityBytes/8), context.DeadlineExceeded)
		require.Equal(t, pool.GetHeavyCapacity()+4096, pool.GetUsedBytes())
		require.Equal(t, 1, pool.CountWaiting())
	})
}

func TestActiveAccountAlternatesWithAQueueOfStalledOnes(t *testing.T) {
	pool := NewMemoryPool(testCapacityBytes, testCapacityBytes)
	var stalled []*Reservation
	for range 100 {
		stalled = append(stalled, pool.NewAccount().StartReservation(pool.GetHeavyCapacity()))
	}
	for active := pool.NewAccount(); len(stalled) > 0; {
		next := active.StartReservation(pool.GetHeavyCapacity())
		index := slices.IndexFunc(stalled, (*Reservation).IsGranted)
		require.GreaterOrEqual(t, index, 0, "the queue must advance too")
		stalled[index].account.NoteStall()
		stalled[index].Cancel()
		stalled = slices.Delete(stalled, index, index+1)
		require.True(t, next.IsGranted())
		next.Cancel()
	}
}
