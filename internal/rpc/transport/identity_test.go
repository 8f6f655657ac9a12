package transport

import (
	"context"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

var (
	storeMethod    = Method{Code: 1, Name: "test.store"}
	loadMethod     = Method{Code: 2, Name: "test.load", Match: MatchDirectory}
	describeMethod = Method{Code: 3, Name: "test.describe", Match: MatchName}
	bootMethod     = Method{Code: 4, Name: "test.boot"}

	callerIdentity = Identity{Catalog: "first", Node: "caller", Directory: 1, Boot: 1}
	serverIdentity = Identity{Catalog: "first", Node: "server", Directory: 2, Boot: 2}
)

const testRevision id.Revision = 10

// testProcess dials whichever process is its target, as an address does.
type testProcess struct {
	*Endpoint
	members      Members
	target       atomic.Pointer[testProcess]
	requestCount atomic.Int64
}

// startLegacyProcess has no handshake, like release 0.1.0, until updateMembers.
func startLegacyProcess(t testing.TB, self Identity) *testProcess {
	p := &testProcess{members: Members{
		Self: self, SelfRevision: testRevision, Revision: testRevision,
		Registered: map[id.Node]Identity{"caller": callerIdentity, "server": serverIdentity},
	}}
	p.Endpoint = NewEndpoint(Config{
		Self: self.Node,
		Dial: func(ctx context.Context, _ id.Node) (net.Conn, error) {
			target := p.target.Load()
			if target == nil {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			client, server := net.Pipe()
			target.ServeConn(server)
			return client, nil
		},
	})
	t.Cleanup(p.Close)
	for _, method := range []Method{storeMethod, loadMethod, describeMethod} {
		p.HandleInline(method, func(_ id.Node, _ []byte, responder Responder) {
			p.requestCount.Add(1)
			responder.Reply()
		})
	}
	HandleTyped(p.Endpoint, bootMethod, func(context.Context, id.Node, int) (id.Boot, error) { return self.Boot, nil })
	return p
}

func startProcess(t testing.TB, self Identity) *testProcess {
	p := startLegacyProcess(t, self)
	p.updateMembers(func(*Members) {})
	return p
}

func (p *testProcess) updateMembers(mutate func(*Members)) {
	p.members.Registered = maps.Clone(p.members.Registered)
	mutate(&p.members)
	p.SetMembers(new(p.members))
}

// requireServed requires that server executes exactly the expected methods, and that the others are unreachable.
func (p *testProcess) requireServed(t *testing.T, server *testProcess, expected ...Method) {
	t.Helper()
	time.Sleep(redialDelay)
	p.target.Store(server)
	server.requestCount.Store(0)
	var served []Method
	for _, method := range []Method{describeMethod, loadMethod, storeMethod} {
		if _, err := p.Call(t.Context(), "server", method); err == nil {
			served = append(served, method)
		} else {
			require.ErrorIs(t, err, ErrUnreachable)
		}
	}
	require.ElementsMatch(t, expected, served)
	require.EqualValues(t, len(expected), server.requestCount.Load())
}

func TestOnlyTheRegisteredServerExecutesRequests(t *testing.T) {
	for actual, expected := range map[Identity][]Method{
		serverIdentity: {storeMethod, loadMethod, describeMethod},
		{Catalog: "first", Node: "server", Directory: 2, Boot: 3}:  {loadMethod, describeMethod},
		{Catalog: "first", Node: "server", Directory: 3, Boot: 3}:  {describeMethod},
		{Node: "server", Directory: 3, Boot: 3}:                    {describeMethod},
		{Catalog: "first", Node: "other", Directory: 3, Boot: 3}:   nil,
		{Catalog: "second", Node: "server", Directory: 3, Boot: 3}: nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("server %+v", actual)
			startProcess(t, callerIdentity).requireServed(t, startProcess(t, actual), expected...)
		})
	}
}

func TestAddressThatLeadsToTheCallerIsReportedUntilItIsCorrected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, isSelected := startProcess(t, callerIdentity), func(id.Node) bool { return true }
		caller.requireServed(t, caller)
		require.ErrorIs(t, caller.RetryFailedRoutes(t.Context(), isSelected)["server"], ErrWrongNode)
		caller.target.Store(startProcess(t, serverIdentity))
		time.Sleep(redialDelay)
		require.Empty(t, caller.RetryFailedRoutes(t.Context(), isSelected))
	})
}

func TestRouteEndsOnlyWhenItsOwnRecordChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, original := startProcess(t, callerIdentity), startProcess(t, serverIdentity)
		caller.requireServed(t, original, storeMethod, loadMethod, describeMethod)
		caller.target.Store(nil)
		caller.updateMembers(func(members *Members) { members.Registered["other"] = Identity{Node: "other", Boot: 9} })
		_, err := caller.Call(t.Context(), "server", storeMethod)
		require.NoError(t, err)

		cloneIdentity := Identity{Catalog: "first", Node: "server", Directory: 2, Boot: 3}
		caller.updateMembers(func(members *Members) { members.Registered["server"] = cloneIdentity })
		caller.requireServed(t, startProcess(t, cloneIdentity), storeMethod, loadMethod, describeMethod)
		synctest.Wait()
		require.Zero(t, original.CountConnections())

		caller.updateMembers(func(members *Members) { delete(members.Registered, "server") })
		caller.requireServed(t, original)
	})
}

func TestRecordChangesDuringARedial(t *testing.T) {
	caller := startProcess(t, callerIdentity)
	key := route{peer: "server"}
	failed, err := caller.getOutbound(key)
	require.NoError(t, err)
	caller.updateMembers(func(members *Members) { delete(members.Registered, "server") })
	replacement, err := caller.replaceOutbound(key, failed)
	require.NoError(t, err)
	require.NotNil(t, replacement)
	require.NotSame(t, failed, replacement)
}

func TestChangedRecordEndsAPendingDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, start := startProcess(t, callerIdentity), time.Now()
		var probe sync.WaitGroup
		var err error
		probe.Go(func() { err = caller.ProbePeer(t.Context(), "server", time.Hour) })
		synctest.Wait()
		caller.updateMembers(func(members *Members) { members.Registered["server"] = Identity{Node: "server", Boot: 3} })
		probe.Wait()
		require.ErrorIs(t, err, ErrUnreachable)
		require.Zero(t, time.Since(start))
	})
}

func TestServerRefusesAnUnregisteredOrReplacedCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		successorIdentity := Identity{Catalog: "first", Node: "caller", Directory: 1, Boot: 3}
		server, original, successor := startProcess(t, serverIdentity), startProcess(t, callerIdentity), startProcess(t, successorIdentity)
		original.requireServed(t, server, storeMethod, loadMethod, describeMethod)
		successor.updateMembers(func(members *Members) { members.SelfRevision = 0 })
		successor.requireServed(t, server, describeMethod)

		successor.updateMembers(func(members *Members) { members.SelfRevision = testRevision + 1 })
		successor.requireServed(t, server, storeMethod, loadMethod, describeMethod)
		server.updateMembers(func(members *Members) {
			members.Registered["caller"], members.Revision = successorIdentity, testRevision+1
		})
		successor.requireServed(t, server, storeMethod, loadMethod, describeMethod)
		original.requireServed(t, server, describeMethod)
	})
}

func TestPeerWithoutAHandshakeIsRefusedAsServerAndAsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := startProcess(t, callerIdentity)
		caller.requireServed(t, startLegacyProcess(t, serverIdentity))
		require.ErrorContains(t, caller.ListConnectErrors()["server"], "runs release 0.1.0")
		startLegacyProcess(t, callerIdentity).requireServed(t, startProcess(t, serverIdentity))
	})
}

func FuzzHandshake(f *testing.F) {
	valid, err := cbor.Marshal(handshakeRequest{Caller: callerIdentity, Expected: serverIdentity})
	require.NoError(f, err)
	f.Add(valid)
	f.Add([]byte{0xa0})
	f.Add([]byte{0x01})
	f.Fuzz(func(t *testing.T, body []byte) {
		client, accepted := net.Pipe()
		startProcess(t, serverIdentity).ServeConn(accepted)
		_ = callSynchronously(client, handshakeMethod, cbor.RawMessage(body), new(Identity))
		if callSynchronously(client, bootMethod, 0, new(id.Boot)) == nil {
			var request handshakeRequest
			require.NoError(t, typedDecoder.Unmarshal(body, &request))
			require.Equal(t, serverIdentity.Boot, request.Expected.Boot)
		}
	})
}
