package clocksync

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const timestampSize = 8

// A voter that has restarted answers probes before it can register, which needs a catalog quorum.
var (
	probeMethod    = transport.Method{Code: 0x0001, Lane: transport.LaneRead, Name: "clock.probe", Match: transport.MatchDirectory}
	estimateMethod = transport.Method{Code: 0x0002, Lane: transport.LaneRead, Name: "clock.estimate"}
)

// probeRequest asks for the monotonic clock too. A voter of cluster version 2 ignores it.
var probeRequest = []byte{1}

// RegisterServer makes endpoint answer probes with its wall clock. Every node
// registers, because any node can become a voter.
func RegisterServer(endpoint *transport.Endpoint, local clock.Local) {
	endpoint.HandleInline(probeMethod, func(_ id.Node, request []byte, responder transport.Responder) {
		now := readLocalClocks(local)
		reply := binary.LittleEndian.AppendUint64(make([]byte, 0, 2*timestampSize), uint64(now.wall))
		if len(request) > 0 {
			reply = binary.LittleEndian.AppendUint64(reply, uint64(now.monotonic))
		}
		responder.Reply(reply)
	})
}

// handleEstimate answers like a probe, with this node's cluster time instead of its wall clock.
func (t *Tracker) handleEstimate(_ id.Node, _ []byte, responder transport.Responder) {
	if !t.IsSynchronized() {
		responder.Fail(errNoMajority)
		return
	}
	responder.Reply(binary.LittleEndian.AppendUint64(nil, uint64(t.readExpectedTime())))
}

// probeVoter measures one round trip. The voter read its clock at some instant
// between the send and the receive, which bounds the offset on both sides.
func (t *Tracker) probeVoter(ctx context.Context, voter id.Node, method transport.Method) (estimate, error) {
	sentAt := t.config.Local.ReadMonotonic()
	reply, err := t.config.Endpoint.Call(ctx, voter, method, probeRequest)
	receivedAt := t.config.Local.ReadMonotonic()
	if err != nil {
		return estimate{}, err
	}
	// ctx does not limit a pause of this process after the reply. The midpoint of
	// such a sample is late by half the pause, which would count as a step of cluster time.
	if roundTrip := receivedAt.Sub(sentAt); roundTrip > roundTimeout {
		return estimate{}, fmt.Errorf("clock probe of %s took %s, limit %s", voter, roundTrip, roundTimeout)
	}
	if len(reply) != timestampSize && len(reply) != 2*timestampSize {
		return estimate{}, fmt.Errorf("clock reply from %s has %d bytes, expected %d or %d", voter, len(reply), timestampSize, 2*timestampSize)
	}
	wall := clock.Timestamp(binary.LittleEndian.Uint64(reply))
	sample := estimate{interval: clock.Interval{Earliest: wall, Latest: wall.Add(receivedAt.Sub(sentAt))}, measuredAt: receivedAt}
	if len(reply) > timestampSize {
		sample.bootTime = wall - clock.Timestamp(binary.LittleEndian.Uint64(reply[timestampSize:]))
		sample.hasBootTime = true
	}
	return sample, nil
}
