package transport_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func TestRequestsOfAllPeersShareOneMemoryPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes, requestBytes, peerCount = 4 << 20, 1 << 20, 12
		storeMethod := transport.Method{Code: 2, Lane: transport.LaneBulk, Name: "store", ReservesMemory: true}
		network, pool := transporttest.NewNetwork(t), scheduling.NewMemoryPool(capacityBytes, capacityBytes)
		server, diskReady := network.AddEndpoint("server"), make(chan struct{})
		server.SetMemoryPool(pool)
		var receivedBytes atomic.Int64
		server.Handle(storeMethod, func(ctx context.Context, from id.Node, body []byte) ([]byte, error) {
			receivedBytes.Add(int64(len(body)))
			<-diskReady
			return server.Call(ctx, from, testMethod) // A handler may call back on another lane.
		})
		var callers sync.WaitGroup
		for index := range peerCount {
			peer := network.AddEndpoint(id.Node(fmt.Sprint("peer-", index)))
			peer.Handle(testMethod, echoRequest)
			for range 2 {
				callers.Go(func() {
					_, err := peer.Call(t.Context(), "server", storeMethod, make([]byte, requestBytes))
					assert.NoError(t, err)
				})
			}
		}
		synctest.Wait()
		require.Positive(t, receivedBytes.Load())
		require.LessOrEqual(t, receivedBytes.Load(), int64(capacityBytes))
		close(diskReady)
		callers.Wait()
		synctest.Wait()
		require.Zero(t, pool.GetUsedBytes())
	})
}
