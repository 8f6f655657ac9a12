package gc

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

var (
	collectMethod   = transport.Method{Code: 0x0401, Lane: transport.LaneBulk, Name: "gc.collect"}
	beginMethod     = transport.Method{Code: 0x0402, Lane: transport.LaneBulk, Name: "gc.begin"}
	markMethod      = transport.Method{Code: 0x0403, Lane: transport.LaneBulk, Name: "gc.mark"}
	addMarksMethod  = transport.Method{Code: 0x0404, Lane: transport.LaneBulk, Name: "gc.add_marks"}
	sweepMethod     = transport.Method{Code: 0x0405, Lane: transport.LaneBulk, Name: "gc.sweep"}
	endMethod       = transport.Method{Code: 0x0406, Lane: transport.LaneBulk, Name: "gc.end"}
	compactMethod   = transport.Method{Code: 0x0407, Lane: transport.LaneBulk, Name: "gc.compact"}
	isRunningMethod = transport.Method{Code: 0x0408, Lane: transport.LaneBulk, Name: "gc.is_running"}
	renewMethod     = transport.Method{Code: 0x0409, Lane: transport.LaneBulk, Name: "gc.renew"}
)

var (
	// ErrUnreadableIndex reports a cycle that deleted nothing because it could not read an index page.
	ErrUnreadableIndex = transport.NewError(0x0401, "an index page is unreadable, so no block was deleted")
	// errInterrupted reports a failure that a new cycle is expected to avoid.
	errInterrupted = transport.NewError(0x0402, "GC cycle was interrupted")
)

func isTransient(err error) bool {
	return errors.Is(err, errInterrupted) || errors.Is(err, transport.ErrUnreachable) || errors.Is(err, transport.ErrUnknownMethod)
}

// wrapInterruption marks err as transient if ctx has ended.
func wrapInterruption(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", errInterrupted, err)
	}
	return err
}

// sessionID is random for each begin request. A restarted node, or a second
// process with the same name, cannot pass for the session that has the marks.
type sessionID uint64

type beginRequest struct {
	Generation id.Generation
	// SweepLimit is the lowest stamp that the sweep keeps: Generation, or the lowest GC hold.
	SweepLimit   id.Generation
	TableVersion id.TableVersion
	// Range has the hashes to sweep, and lets the node sweep only its beginning. Nil demands all hashes.
	Range *blockstore.HashRange `cbor:",omitempty"`
	// SweepsOnce makes a repeated sweep request return the result of the first.
	SweepsOnce bool `cbor:",omitempty"`
	// IsUrgent gives the mark the priority of a read, because the pool is about to fill.
	IsUrgent bool `cbor:",omitempty"`
}

type sweepResponse struct {
	Census
	// Range has the hashes that the node has swept. It is nil, for all hashes, from a release that ignores beginRequest.Range.
	Range *blockstore.HashRange `cbor:",omitempty"`
	// MayKeepGarbage means that the sweep could not judge an old block: a handoff has dropped it,
	// the node is no holder of its partition, or a recovery has raised its stamp.
	MayKeepGarbage bool `cbor:",omitempty"`
	// Garbage summarizes the copies that the sweep has selected for deletion.
	Garbage map[id.Partition]blockstore.Summary `cbor:",omitempty"`
}

type markRequest struct {
	// Sessions has the worker and every node that is to receive marks.
	Sessions map[id.Node]sessionID
	Roots    []root
	// Shard counts from 1. A repeated request with that number returns the result of the first. Zero has no such effect.
	Shard int `cbor:",omitempty"`
}

type markResponse struct {
	// FailedHolders has the error of each node that did not acknowledge all its marks.
	FailedHolders map[id.Node]string
}

type addMarksRequest struct {
	Session sessionID
	Marks   []byte
}

type compactRequest struct {
	// IsFull selects every pack that has garbage, rather than the emptiest ones.
	IsFull bool
	// MustErase makes also a busy node rewrite them all, and erase its other copies of deleted blocks.
	MustErase bool `cbor:",omitempty"`
	// Generation is that of the sweep. It is zero from release 0.2.0.
	Generation id.Generation `cbor:",omitempty"`
}

type compactResponse struct {
	FreedBytes uint64
	// HasErased confirms MustErase.
	HasErased bool `cbor:",omitempty"`
	// LacksSpace means that the compaction stopped at a full disk.
	LacksSpace bool `cbor:",omitempty"`
}

// callWhileUp is a call to a participant. It has no deadline, and ends early if the node
// is declared down or its block store becomes unavailable, as it does when a disk stalls.
func callWhileUp[Response, Request any](ctx context.Context, config *Config, to id.Node, method transport.Method, request Request) (Response, error) {
	cause := fmt.Errorf("%w: node %q is down or has restarted, or its block store is unavailable", errInterrupted, to)
	ctx, cancel := membership.BindToNode(ctx, config.Members, to, membership.Node.IsStoreUp, cause)
	defer cancel(nil)
	return callNode[Response](ctx, config, to, method, request)
}

// callNode returns the cause of ctx if that has ended the call.
func callNode[Response, Request any](ctx context.Context, config *Config, to id.Node, method transport.Method, request Request) (Response, error) {
	response, err := transport.CallTyped[Request, Response](ctx, config.Endpoint, to, method, request)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return response, err
}

// bindToNode returns a context that ends with errInterrupted when name is declared down or restarts.
// It ignores the block store, which a coordinator does not need.
func bindToNode(ctx context.Context, config *Config, name id.Node) (context.Context, context.CancelCauseFunc) {
	cause := fmt.Errorf("%w: node %q is down or has restarted", errInterrupted, name)
	return membership.BindToNode(ctx, config.Members, name, func(node membership.Node) bool { return node.Up }, cause)
}
