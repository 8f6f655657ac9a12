package transport_test

import (
	"bytes"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

func isInEventLoop() bool { return bytes.Contains(debug.Stack(), []byte("/sys/poller.")) }

func TestBulkFramesAreReadOutsideTheEventLoop(t *testing.T) {
	type usesLoop struct{ request, reply bool }
	for lane, expected := range map[transport.Lane]usesLoop{
		transport.LaneLog: {true, true}, transport.LaneRead: {true, true}, transport.LaneLogBulk: {false, true}, transport.LaneBulk: {false, false},
	} {
		for _, hasHandshake := range []bool{false, true} {
			client, server := transporttest.NewPort(t).NewEndpointPair(t)
			if hasHandshake {
				registered := map[id.Node]transport.Identity{"client": {Node: "client", Boot: 1}, "server": {Node: "server", Boot: 2}}
				client.SetMembers(&transport.Members{Self: registered["client"], Registered: registered})
				server.SetMembers(&transport.Members{Self: registered["server"], Registered: registered})
			}
			method, results := transport.Method{Code: 1, Lane: lane}, make(chan bool, 2)
			server.HandleInline(method, func(_ id.Node, _ []byte, responder transport.Responder) {
				results <- isInEventLoop()
				responder.Reply()
			})
			require.NoError(t, client.Send("server", method, func(_ []byte, err error) {
				assert.NoError(t, err)
				results <- isInEventLoop()
			}))
			require.Equal(t, expected, usesLoop{<-results, <-results}, "lane %d", lane)
		}
	}
}

func TestImmutablePartsKeepTheirOrderAmongCopiedOnes(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, client, server *transport.Endpoint) {
		const requestCount = 64
		method, received := transport.Method{Code: 1, Lane: transport.LaneLogBulk}, make(chan []byte, requestCount)
		server.HandleInline(method, func(_ id.Node, body []byte, responder transport.Responder) {
			received <- slices.Clone(body)
			responder.Reply()
		})
		var expected [][]byte
		for index := range byte(requestCount) {
			parts := [][]byte{{index}, bytes.Repeat([]byte{index}, 1<<(index%19))}
			expected, method.HasImmutableParts = append(expected, slices.Concat(parts...)), index%3 > 0
			require.NoError(t, client.Send("server", method, func([]byte, error) {}, parts...))
			if !method.HasImmutableParts {
				clear(parts[1])
			}
			clear(parts)
		}
		for index := range expected {
			require.True(t, bytes.Equal(expected[index], <-received), "request %d", index)
		}
	})
}
