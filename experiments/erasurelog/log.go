// Package erasurelog compares two ways to make a bulk log record durable on five members: three
// full copies, and three data and two parity fragments. It has no fallback, sealing or recovery;
// models/erasure_log.pml specifies those. journal/bulk-data.md has the results.
//
//	go test -run '^$' -bench . -benchtime 10s ./experiments/erasurelog
package erasurelog

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/reedsolomon"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// MemberCount is the size of a member set.
	MemberCount = 5
	// quorumSize is the number of full copies, and also that of the fragments that decode a record.
	quorumSize = 3
)

// Log appends records to MemberCount members.
type Log struct {
	endpoint    *transport.Endpoint
	members     []id.Node
	codec       reedsolomon.Encoder
	appendCount atomic.Uint64
}

// Position has each member's reply to an append, or nil if it received nothing.
type Position [MemberCount][]byte

// NewLog returns a log whose members run ServeMember.
func NewLog(endpoint *transport.Endpoint, members []id.Node) (*Log, error) {
	codec, err := reedsolomon.New(quorumSize, MemberCount-quorumSize, reedsolomon.WithMaxGoroutines(1))
	return &Log{endpoint: endpoint, members: members, codec: codec}, err
}

// AppendCopies syncs record on three members, which rotate.
func (l *Log) AppendCopies(record []byte) (Position, error) {
	messages, first := make([][]byte, MemberCount), l.appendCount.Add(1)
	for index := range uint64(quorumSize) {
		messages[(first+index)%MemberCount] = record
	}
	return l.sendMessages(messages)
}

// AppendFragments syncs one fragment of record on each member. It uses the spare capacity of record.
func (l *Log) AppendFragments(record []byte) (Position, error) {
	fragments, err := l.codec.Split(record)
	if err == nil {
		err = l.codec.Encode(fragments)
	}
	if err != nil {
		return Position{}, err
	}
	return l.sendMessages(fragments)
}

func (l *Log) sendMessages(messages [][]byte) (position Position, err error) {
	var replies sync.WaitGroup
	var failures [MemberCount]error
	for index, message := range messages {
		if message == nil {
			continue
		}
		replies.Add(1)
		done := func(reply []byte, err error) {
			position[index], failures[index] = bytes.Clone(reply), err
			replies.Done()
		}
		if err := l.endpoint.Send(l.members[index], appendMethod, done, message); err != nil {
			done(nil, err)
		}
	}
	replies.Wait()
	return position, errors.Join(failures[:]...)
}

// ReadFragments decodes the record of AppendFragments from the members that answer.
func (l *Log) ReadFragments(ctx context.Context, position Position, length int) ([]byte, error) {
	fragments := make([][]byte, MemberCount)
	for index, member := range l.members {
		fragments[index], _ = l.endpoint.Call(ctx, member, readMethod, position[index]) // ReconstructData reports too many failures.
	}
	if err := l.codec.ReconstructData(fragments); err != nil {
		return nil, err
	}
	return slices.Concat(fragments[:quorumSize]...)[:length], nil
}
