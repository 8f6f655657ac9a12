package writelog_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/data/writelog"
)

func (w *testWriter) confirmRead(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(w.fixture.ctx, timeout)
	defer cancel()
	return w.WaitForConfirmation(ctx, w.GetTicket())
}

func TestOnlyTheFirstConfirmationWaitsForTwoSilentMembers(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		for _, node := range f.listMembers()[1:3] {
			f.Network.Isolate(node)
		}
		require.NoError(t, writer.confirmRead(3*time.Millisecond))
		start := time.Now()
		require.NoError(t, writer.confirmRead(time.Second))
		require.Zero(t, time.Since(start))
	})
}

func TestReadsThatArriveDuringARoundShareTheNextOne(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		const roundTrip, readCount = time.Millisecond, 100
		writer := f.openWriter("node0")
		writer.writeEach("a")
		f.setRoundTrip(roundTrip)
		var confirmedCount atomic.Int64
		tickets := map[writelog.Ticket]bool{}
		for range readCount {
			ticket, arrival := writer.GetTicket(), time.Now()
			writer.AfterConfirmation(f.ctx, ticket, func(err error) {
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, time.Since(arrival), roundTrip)
				confirmedCount.Add(1)
			})
			tickets[ticket] = true
			time.Sleep(roundTrip / (2 * readCount))
		}
		time.Sleep(2 * roundTrip)
		require.EqualValues(t, readCount, confirmedCount.Load())
		require.Len(t, tickets, 2)
	})
}

func TestRepliesToEarlierRequestsConfirmNoRead(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		f.GetNode("node0").CatalogStore.SetUnavailable(true)
		for _, node := range f.Names[1:] {
			f.Network.Cut(node, "node0")
		}
		sequence := writer.startRequest("a")
		require.ErrorIs(t, writer.confirmRead(200*time.Millisecond), context.DeadlineExceeded)
		require.Equal(t, []string{"a"}, f.takeOver("node1"))

		result := make(chan error, 1)
		writer.AfterConfirmation(f.ctx, writer.GetTicket(), func(err error) { result <- err })
		f.Network.Heal()
		writer.waitUntilDurable(sequence)
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Empty(t, result)
		f.GetNode("node0").CatalogStore.SetUnavailable(false)
		require.ErrorIs(t, <-result, writelog.ErrFenced)
	})
}

func TestRoundThatStartedAfterATicketConfirmsItWithoutARequest(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		f.setRoundTrip(time.Millisecond)
		ticket := writer.GetTicket()
		require.NoError(t, writer.confirmRead(time.Second))
		writer.RequestConfirmation(ticket)
		require.NoError(t, writer.WaitForConfirmation(f.ctx, ticket))
		synctest.Wait()
		require.Equal(t, ticket+1, writer.GetTicket(), "one round")
	})
}
