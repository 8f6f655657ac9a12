package main

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

var (
	createMethod     = transport.Method{Code: 0x7f01, Lane: transport.LaneBulk, Name: "create"}
	appendMethod     = transport.Method{Code: 0x7f02, Lane: transport.LaneLog, Name: "append"}
	appendBulkMethod = transport.Method{Code: 0x7f03, Lane: transport.LaneLogBulk, Name: "append bulk"}
	announceMethod   = transport.Method{Code: 0x7f04, Lane: transport.LaneBulk, Name: "announce"}
	locateMethod     = transport.Method{Code: 0x7f05, Lane: transport.LaneRead, Name: "locate"}
	readMethod       = transport.Method{Code: 0x7f06, Lane: transport.LaneRead, Name: "read"}
	recycleMethod    = transport.Method{Code: 0x7f07, Lane: transport.LaneBulk, Name: "recycle"}

	errMalformed = errors.New("malformed request")
)

func (n *node) registerHandlers() {
	n.endpoint.Handle(createMethod, newSegmentHandler(n.segments.createSegment))
	n.endpoint.Handle(recycleMethod, newSegmentHandler(n.segments.recycleSegment))
	n.endpoint.HandleInline(appendMethod, n.handleAppend)
	n.endpoint.HandleInline(appendBulkMethod, n.handleAppend)
	n.endpoint.Handle(announceMethod, n.handleAnnounce)
	n.endpoint.HandleInline(locateMethod, n.handleLocate)
	n.endpoint.HandleInline(readMethod, n.handleRead)
}

func sendResult(responder transport.Responder, reply []byte, err error) {
	if err != nil {
		responder.Fail(err)
	} else {
		responder.Reply(reply)
	}
}

func newSegmentHandler(action func(segmentID) error) transport.Handler {
	return func(_ context.Context, _ id.Node, body []byte) ([]byte, error) {
		if len(body) != 4 {
			return nil, errMalformed
		}
		return nil, action(segmentID(byteOrder.Uint32(body)))
	}
}

func (n *node) handleAppend(_ id.Node, body []byte, responder transport.Responder) {
	if len(body) <= 8 {
		responder.Fail(errMalformed)
		return
	}
	n.segments.startWrite(segmentID(byteOrder.Uint32(body)), int(byteOrder.Uint32(body[4:])), body[8:], func(err error) { sendResult(responder, nil, err) })
}

func (n *node) handleAnnounce(_ context.Context, _ id.Node, body []byte) ([]byte, error) {
	return nil, errors.Join(n.directory.storeEntries(body), n.directory.flushIndex(flushEntryCount))
}

func (n *node) handleLocate(_ id.Node, body []byte, responder transport.Responder) {
	if len(body) != block.HashSize {
		responder.Fail(errMalformed)
		return
	}
	var keys []block.Hash
	for writer := range n.nodeCount {
		keys = append(keys, computeDirectoryKey(block.Hash(body), writer))
	}
	n.directory.startLookup(keys, func(found []hashindex.Entry, err error) {
		sendResult(responder, encodeLocations(found...), err)
	})
}

func (n *node) handleRead(_ id.Node, body []byte, responder transport.Responder) {
	locations := decodeLocations(body)
	if len(locations) != 1 || locations[0].StoredSize > block.MaxPageSize+block.EncodingOverhead {
		responder.Fail(errMalformed)
		return
	}
	n.segments.startReads(locations, func(reads []fileio.Read) { sendResult(responder, reads[0].Bytes, reads[0].Err) })
}
