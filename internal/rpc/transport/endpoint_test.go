package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

var testMethod = transport.Method{Code: 1, Lane: transport.LaneLog, Name: "test"}

func echoRequest(_ context.Context, _ id.Node, body []byte) ([]byte, error) { return body, nil }

// runOnEachPath runs test over TLS, over the in-memory network and within one endpoint.
func runOnEachPath(t *testing.T, test func(t *testing.T, client, server *transport.Endpoint)) {
	t.Run("tls", func(t *testing.T) {
		client, server := transporttest.NewPort(t).NewEndpointPair(t)
		test(t, client, server)
	})
	t.Run("memory", func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		test(t, network.AddEndpoint("client"), network.AddEndpoint("server"))
	})
	t.Run("self", func(t *testing.T) {
		endpoint := transporttest.NewNetwork(t).AddEndpoint("server")
		test(t, endpoint, endpoint)
	})
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, client, server *transport.Endpoint) {
		server.Handle(testMethod, echoRequest)
		var callers sync.WaitGroup
		for seed := range byte(8) {
			callers.Go(func() {
				source := rand.NewChaCha8([32]byte{seed})
				random := rand.New(source)
				for range 60 {
					body := make([]byte, random.IntN(1<<random.IntN(21)))
					_, _ = source.Read(body)
					reply, err := client.Call(t.Context(), "server", testMethod, body[:len(body)/2], body[len(body)/2:])
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(body, reply))
				}
			})
		}
		callers.Wait()
	})
}

func TestErrorsKeepTheirIdentity(t *testing.T) {
	errExpected, errOther := transport.NewError(0x7001, "expected"), transport.NewError(0x7002, "other")
	runOnEachPath(t, func(t *testing.T, client, server *transport.Endpoint) {
		_, err := client.Call(t.Context(), "server", testMethod)
		require.ErrorIs(t, err, transport.ErrUnknownMethod)
		_, err = client.Call(t.Context(), "server", testMethod, make([]byte, transport.MaxMessageSize+1))
		require.ErrorIs(t, err, transport.ErrTooLarge)

		transport.HandleTyped(server, testMethod, func(_ context.Context, from id.Node, value int) (int, error) {
			return 0, fmt.Errorf("%s sent %d: %w", from, value, errExpected)
		})
		_, err = transport.CallTyped[int, int](t.Context(), client, "server", testMethod, 7)
		require.ErrorIs(t, err, errExpected)
		require.NotErrorIs(t, err, errOther)
		require.EqualError(t, err, string(client.GetSelf())+" sent 7: expected")
	})
}

func TestCancelReachesTheHandler(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, client, server *transport.Endpoint) {
		ctx, cancel := context.WithCancel(t.Context())
		handlerErrors := make(chan error)
		server.Handle(testMethod, func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) {
			cancel()
			<-ctx.Done()
			handlerErrors <- ctx.Err()
			return nil, nil
		})
		_, err := client.Call(ctx, "server", testMethod)
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorIs(t, <-handlerErrors, context.Canceled)
	})
}

func TestCloseFailsOutstandingCallsAsUnreachable(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, client, server *transport.Endpoint) {
		server.Handle(testMethod, func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) {
			go server.Close()
			<-ctx.Done()
			return nil, ctx.Err()
		})
		_, err := client.Call(t.Context(), "server", testMethod)
		require.ErrorIs(t, err, transport.ErrUnreachable)
	})
}

func TestSendToPausedPeerIsBoundedAndKeepsOrder(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, client, server *transport.Endpoint) {
		resume := make(chan struct{})
		var receivedCount, sentCount uint64
		server.HandleInline(testMethod, func(_ id.Node, body []byte, responder transport.Responder) {
			if len(body) > 0 {
				<-resume
				assert.Equal(t, receivedCount, binary.LittleEndian.Uint64(body))
				receivedCount++
			}
			responder.Reply()
		})
		_, err := client.Call(t.Context(), "server", testMethod)
		require.NoError(t, err)

		results, body := make(chan error, 1<<16), make([]byte, 20_000)
		for ; ; sentCount++ {
			require.Less(t, sentCount, uint64(10_000), "the send queue has no bound")
			binary.LittleEndian.PutUint64(body, sentCount)
			err := client.Send("server", testMethod, func(_ []byte, err error) { results <- err }, body)
			if errors.Is(err, transport.ErrQueueFull) {
				break
			}
			require.NoError(t, err)
		}
		close(resume)
		for range sentCount {
			require.NoError(t, <-results)
		}
	})
}

func TestSilentPeerFailsButSlowHandlerDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		client := network.AddEndpoint("client")
		network.AddEndpoint("server").Handle(testMethod, func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) {
			return nil, retry.Sleep(ctx, time.Minute)
		})
		_, err := client.Call(t.Context(), "server", testMethod)
		require.NoError(t, err)

		network.Cut("server", "client")
		_, err = client.Call(t.Context(), "server", testMethod)
		require.ErrorIs(t, err, transport.ErrUnreachable)

		network.Heal()
		time.Sleep(time.Second)
		_, err = client.Call(t.Context(), "server", testMethod)
		require.NoError(t, err)
	})
}

func TestIdleConnectionIsClosedWithoutFailingACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		client, server := network.AddEndpoint("client"), network.AddEndpoint("server")
		server.Handle(testMethod, func(ctx context.Context, _ id.Node, body []byte) ([]byte, error) {
			return nil, retry.Sleep(ctx, time.Duration(len(body))*time.Hour)
		})
		_, err := client.Call(t.Context(), "server", testMethod, []byte{0})
		require.NoError(t, err)
		for range 100 { // Each call coincides with the end of the previous connection.
			time.Sleep(20 * time.Minute)
			_, err = client.Call(t.Context(), "server", testMethod)
			require.NoError(t, err)
		}
		time.Sleep(21 * time.Minute)
		require.Zero(t, client.CountConnections()+server.CountConnections())
	})
}
