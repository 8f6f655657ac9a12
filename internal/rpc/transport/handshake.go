package transport

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
)

// handshakeMethod is the first request of a connection.
var handshakeMethod = Method{Code: 0x00fc, Name: "transport.handshake"}

var errRecordChanged = errors.New("the membership record of one end has changed")

// handshakeRequest is answered with the server's Identity.
type handshakeRequest struct {
	Caller Identity
	// CallerRevision is the caller's Members.SelfRevision.
	CallerRevision id.Revision
	Expected       Identity
}

// CallFunc makes one call on a connection that is being verified. It encodes request, and decodes into response, as CBOR.
type CallFunc func(method Method, request, response any) error

// SetMembers makes the endpoint check both ends of each connection against members. The first call must precede
// all connections. No request that starts after it goes over a connection that was made for an earlier record.
func (e *Endpoint) SetMembers(members *Members) {
	if defect.IsEnabled(defect.SkipIdentityCheck) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.members.Store(members)
	for key, caller := range e.routes {
		if key.peer != e.config.Self && caller.handshake != members.buildHandshake(key.peer) {
			caller.disconnect(errRecordChanged)
			delete(e.routes, key)
			delete(e.connectErrors, key)
		}
	}
}

// verifyServer runs before any queued request is sent, because a server without a handshake would execute it.
func (e *Endpoint) verifyServer(ctx context.Context, conn net.Conn, members *Members, key route) error {
	defer context.AfterFunc(ctx, func() { _ = getUnderlyingConn(conn).Close() })()
	call := func(method Method, request, response any) error {
		method.Lane = key.lane
		return callSynchronously(conn, method, request, response)
	}
	switch {
	case members != nil:
		return verifyMember(call, members, key.peer)
	case e.config.VerifyServer != nil:
		return e.config.VerifyServer(ctx, key.peer, call)
	default:
		return nil
	}
}

// verifyMember returns an error unless call reaches the node that members has under the name peer.
func verifyMember(call CallFunc, members *Members, peer id.Node) error {
	request := members.buildHandshake(peer)
	var actual Identity
	switch err := call(handshakeMethod, request, &actual); {
	case err == nil:
		return compareServer(actual, request.Expected).checkMatch(MatchName) // The server checks the match of each method.
	case errors.Is(err, ErrUnknownMethod):
		return errNoHandshake
	default:
		return fmt.Errorf("handshake: %w", err)
	}
}

// callSynchronously is a CallFunc for a connection that no stream uses yet.
func callSynchronously(conn net.Conn, method Method, request, response any) error {
	encoded, err := cbor.Marshal(request)
	if err != nil {
		return err
	}
	frame := bufferpool.Get(0)
	defer frame.Release()
	appendFrame(frame, frameHeader{kind: frameRequest, code: method.Code, call: callID(method.Lane)}, [][]byte{encoded})
	if _, err := conn.Write(frame.Bytes); err != nil {
		return err
	}
	header, body, err := (&frameReader{source: conn}).readFrame()
	if err != nil {
		return err
	}
	defer body.Release()
	if header.kind != frameReply {
		return decodeError(header.code, body.Bytes)
	}
	return typedDecoder.Unmarshal(body.Bytes, response)
}

// inboundCheck is the identity check of one accepted connection. The goroutine that reads the requests owns it.
type inboundCheck struct {
	// request is nil if the caller has sent no handshake.
	request *handshakeRequest
	// mismatch is the result of the comparison with comparedMembers.
	mismatch        *mismatch
	comparedMembers *Members
}

// admitRequest reports whether a request may go to its handler. Otherwise it has dealt with the request.
func (in *inbound) admitRequest(method Method, body []byte, responder Responder) bool {
	members, check := in.endpoint.members.Load(), in.check
	if members == nil || check == nil {
		return true
	}
	if method.Code == handshakeMethod.Code {
		in.answerHandshake(members.Self, body, responder)
		return false
	}
	if members != check.comparedMembers {
		check.mismatch, check.comparedMembers = members.compareInbound(check.request), members
	}
	switch err := check.mismatch.checkMatch(method.Match); {
	case err == nil:
		return true
	case check.request == nil: // Such a caller treats only a closed connection as ErrUnreachable.
		in.endpoint.config.Logger.Debug("request refused", "peer", in.peer, "method", method.Name, "error", err)
		in.sink.close()
	default:
		responder.Fail(fmt.Errorf("%s: %w: %w", check.request.Expected.Node, errIdentityMismatch, err))
	}
	return false
}

func (in *inbound) answerHandshake(self Identity, body []byte, responder Responder) {
	var request handshakeRequest
	reply, encodeErr := cbor.Marshal(self)
	if err := errors.Join(encodeErr, typedDecoder.Unmarshal(body, &request)); err != nil {
		request = handshakeRequest{} // It matches no server.
		responder.Fail(err)
	} else {
		responder.Reply(reply)
	}
	*in.check = inboundCheck{request: &request}
}
