package transport

import (
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
)

// Match is the extent to which a process is the one that the catalog records under a node's name.
// A lower value is a closer match.
type Match uint8

const (
	// MatchBoot is the registered process itself. Only its replies may count towards a quorum or prove an absence.
	MatchBoot Match = iota
	// MatchDirectory is another process on the registered data directory, or on a copy of it.
	MatchDirectory
	// MatchName is a process with the node's name and another data directory.
	MatchName
	// matchNone is another node, or a node of another catalog.
	matchNone
)

// Identity names one process. Catalog is empty until its data directory has joined one.
// Directory is zero in a record that release 0.1.0 wrote.
type Identity struct {
	Catalog   id.Catalog
	Node      id.Node
	Directory id.Directory
	Boot      id.Boot
}

// Members is one view of the membership, against which an endpoint checks its connections. It is immutable.
type Members struct {
	Self Identity
	// SelfRevision is a catalog revision at which Self was registered, or zero before the registration.
	SelfRevision id.Revision
	// Registered has the process that the catalog records for each node, with all changes through Revision.
	Registered map[id.Node]Identity
	Revision   id.Revision
}

// mismatch describes a process that is not the registered one. A nil *mismatch stands for MatchBoot.
type mismatch struct {
	match Match
	cause error
}

func newMismatch(match Match, format string, arguments ...any) *mismatch {
	return &mismatch{match: match, cause: fmt.Errorf(format, arguments...)}
}

// checkMatch returns the cause of the mismatch unless the process is at least as close a match as required.
func (m *mismatch) checkMatch(required Match) error {
	if m == nil || m.match <= required {
		return nil
	}
	return m.cause
}

var errNoHandshake = errors.New("the peer runs release 0.1.0, which cannot run beside this release; stop it and upgrade it")

func areDifferentCatalogs(a, b id.Catalog) bool { return a != "" && b != "" && a != b }

// compareServer compares the process that accepted a connection with the one that the caller expected.
func compareServer(actual, expected Identity) *mismatch {
	switch {
	case areDifferentCatalogs(actual.Catalog, expected.Catalog):
		return newMismatch(matchNone, "%w, %s of catalog %s instead of %s", ErrWrongNode, actual.Node, actual.Catalog, expected.Catalog)
	case actual.Node != expected.Node:
		return newMismatch(matchNone, "%w, %s", ErrWrongNode, actual.Node)
	case actual.Boot == expected.Boot:
		return nil
	case expected.Directory != 0 && actual.Directory != expected.Directory:
		return newMismatch(MatchName, "an unregistered process with data directory %s answers at its address, expected %s", actual.Directory, expected.Directory)
	default:
		return newMismatch(MatchDirectory, "an unregistered process with boot ID %s answers at its address, expected %s", actual.Boot, expected.Boot)
	}
}

// compareCaller compares a caller with the record of its name. A registration after m.Revision is trusted,
// so that a restarted node need not wait for the views of its peers.
func (m *Members) compareCaller(request handshakeRequest) *mismatch {
	switch caller := request.Caller; {
	case areDifferentCatalogs(caller.Catalog, m.Self.Catalog):
		return newMismatch(matchNone, "caller %s belongs to catalog %s, expected %s", caller.Node, caller.Catalog, m.Self.Catalog)
	case m.Registered[caller.Node].Boot == caller.Boot || request.CallerRevision > m.Revision:
		return nil
	default:
		return newMismatch(MatchName, "the caller, with boot ID %s, is not the registered process of node %s", caller.Boot, caller.Node)
	}
}

// compareInbound compares both ends of an accepted connection. request is nil if the caller has sent no handshake.
func (m *Members) compareInbound(request *handshakeRequest) *mismatch {
	if request == nil {
		return &mismatch{match: matchNone, cause: errNoHandshake}
	}
	server, caller := compareServer(m.Self, request.Expected), m.compareCaller(*request)
	if server == nil || caller != nil && caller.match > server.match {
		return caller
	}
	return server
}

// buildHandshake returns the handshake of a connection to peer. Expected is zero if peer is no member.
func (m *Members) buildHandshake(peer id.Node) handshakeRequest {
	return handshakeRequest{Caller: m.Self, CallerRevision: m.SelfRevision, Expected: m.Registered[peer]}
}
