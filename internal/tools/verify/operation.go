// Package verify checks a cluster's promises from outside. RecordWorkload drives NBD
// clients and operator calls and logs each request and response; CheckRecords compares
// such logs with the promises. The package uses only the public API and NBD.
//
// The workload keeps these invariants, which make the check exact without a search:
//   - A volume is divided into regions. In one session, one connection writes a region,
//     so each legal state of a region is a prefix of that connection's writes.
//   - A session starts with a scan of the whole volume, before any write.
//   - All restores between two scans have the same target.
//   - A request is in the record before it is sent.
package verify

import (
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"
)

// Time is an instant in nanoseconds since the Unix epoch.
type Time int64

// never is later than every recorded time, and does not overflow when a duration is added.
const never Time = math.MaxInt64 / 4 * 3

func (t Time) add(duration time.Duration) Time { return t + Time(duration) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000") }

// Kind is the type of a request.
type Kind string

// Requests on an NBD connection.
const (
	KindScan  Kind = "scan" // The read of the whole volume that starts a session.
	KindRead  Kind = "read"
	KindWrite Kind = "write"
	KindTrim  Kind = "trim"
	KindZero  Kind = "zero"
)

// Operator requests.
const (
	KindCreate         Kind = "create"
	KindAttach         Kind = "attach"
	KindDetach         Kind = "detach"
	KindRestore        Kind = "restore"
	KindClone          Kind = "clone"
	KindSnapshot       Kind = "snapshot"
	KindDeleteSnapshot Kind = "delete-snapshot"
	KindExpire         Kind = "expire"
	KindResize         Kind = "resize"
	KindDelete         Kind = "delete"
	KindUndelete       Kind = "undelete"
	KindMove           Kind = "move"   // Its Cluster is the source.
	KindView           Kind = "view"   // A read-only attachment of an instant, read completely.
	KindLookup         Kind = "lookup" // `volume map` at an instant, then `block get`.
	KindGC             Kind = "gc"
	KindDetachView     Kind = "detach-view"
)

// Requests for standbys. A promoted volume has a history of its own, under a name that contains promotionSeparator.
const (
	KindStandby     Kind = "standby"
	KindStopStandby Kind = "stop-standby"
	KindDropStandby Kind = "drop-standby"
	KindDrill       Kind = "drill"     // A clone of the standby of Source, or of its history in the promoted volume.
	KindPromote     Kind = "promote"   // With Force, it states that Source is stopped.
	KindSupersede   Kind = "supersede" // The same request, as a fence of the source.
)

// promotionSeparator follows the volume's name in the recorded name of a promoted volume.
const promotionSeparator = "@"

// isCopying reports whether a successful request creates a volume with a state of Source.
func (k Kind) isCopying() bool { return k == KindClone || k == KindDrill || k == KindPromote }

func (k Kind) isWrite() bool { return k == KindWrite || k == KindTrim || k == KindZero }

// isFencing reports whether a successful request ends the session before it.
func (k Kind) isFencing() bool {
	return k == KindAttach || k == KindDetach || k == KindRestore || k == KindDelete || k == KindMove || k == KindSupersede
}

// Request is what a client sent.
type Request struct {
	Kind    Kind   `json:"kind"`
	Cluster string `json:"cluster,omitempty"`
	Volume  string `json:"volume,omitempty"`

	// Session is the random number that a scan shares with the reads and writes after it.
	Session     uint64 `json:"session,omitempty"`
	Sector      int    `json:"sector,omitempty"`
	SectorCount int    `json:"sector_count,omitempty"` // For create and resize, the size of the volume.
	Token       Token  `json:"token,omitempty"`

	Node  string `json:"node,omitempty"`
	Force bool   `json:"force,omitempty"`
	// Source is the volume that a clone copies.
	Source string `json:"source,omitempty"`
	// Destination is the cluster to which a move leads, or that of a standby.
	Destination string `json:"destination,omitempty"`
	// Instant selects a past state. Without it, Snapshot does, and without both the request means the present.
	Instant  Time   `json:"instant,omitempty"`
	Snapshot string `json:"snapshot,omitempty"`
	// From and To bound the instants that an expire drops, and are not among them.
	From Time `json:"from,omitempty"`
	To   Time `json:"to,omitempty"`
	// RecoveryTime is what the standby has last reported.
	RecoveryTime Time `json:"recovery_time,omitempty"`
	// Undo says that Instant is the undo time of the restore before the current session.
	Undo bool `json:"undo,omitempty"`
}

// Values of Response.Code besides the names of gRPC status codes.
const (
	CodeIOError      = "IOError"
	CodeDisconnected = "Disconnected"
	// CodeUnconfirmed is the response of a supersede that did not have to wait for the source.
	CodeUnconfirmed = "Unconfirmed"
)

// Response is what a client received.
type Response struct {
	// Code is empty after a success. A failed request may have taken effect.
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
	Content []Run  `json:"content,omitempty"`
	// PromotedTo is the instant of a promotion.
	PromotedTo Time `json:"promoted_to,omitempty"`
}

// Operation is a request with its response.
type Operation struct {
	Request
	Response
	// Location is the file name and line number of the request.
	Location string
	SentAt   Time
	// ReceivedAt is never if the record has no response.
	ReceivedAt Time
}

func (o *Operation) isSuccessful() bool { return o.ReceivedAt != never && o.Code == "" }

// hasRemovedObject reports whether a deletion has certainly left no volume or snapshot.
func (o *Operation) hasRemovedObject() bool {
	return o.isSuccessful() || o.Code == codes.NotFound.String()
}

func (o *Operation) String() string {
	outcome := "no response"
	if o.isSuccessful() {
		outcome = fmt.Sprintf("acknowledged %s", o.ReceivedAt)
	} else if o.ReceivedAt != never {
		outcome = fmt.Sprintf("failed %s with %s: %s", o.ReceivedAt, o.Code, o.Message)
	}
	return fmt.Sprintf("%s (%s, sent %s, %s)", o.Kind, o.Location, o.SentAt, outcome)
}
