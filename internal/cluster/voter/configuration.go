package voter

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// configuration is the membership of the Raft group at one point of its log.
type configuration struct {
	// Incarnation is zero for the first catalog, and otherwise the time of the restore.
	Incarnation clock.Timestamp
	ClusterID   types.ID
	// Index is a log index through which Members reflects all changes.
	Index uint64
	// Term is a term whose leader's log has the committed entries through Index, or zero if unknown.
	Term uint64 `json:",omitempty"`
	// IsTermCommitted means that those entries were committed in Term or before, so every later leader has them too.
	IsTermCommitted bool `json:",omitempty" cbor:",omitempty"`
	// Members is sorted by address. It is empty until the group has elected a leader.
	Members []member
}

type member struct {
	ID        types.ID
	Address   string
	IsLearner bool
	// Process is the last process that ran the member. Its Boot is zero if none has.
	Process catalog.Member
}

func (c configuration) isEstablished() bool { return len(c.Members) > 0 }

func (c configuration) isNewerThan(other configuration) bool {
	return c.isEstablished() && cmp.Or(cmp.Compare(c.Incarnation, other.Incarnation), cmp.Compare(c.Index, other.Index)) > 0
}

// findCommitIndex returns an index through which the log that ends at position is provably committed, or zero.
// A log whose last entry is of some term is a prefix of the log of that term's leader.
func (c configuration) findCommitIndex(position *logPosition) uint64 {
	if position == nil || position.ClusterID != c.ClusterID || position.Term < c.Term || position.Term > c.Term && !c.IsTermCommitted {
		return 0
	}
	return min(position.Index, c.Index)
}

func (c configuration) findMember(isMatch func(member) bool) (found member, exists bool) {
	index := slices.IndexFunc(c.Members, isMatch)
	if index < 0 {
		return member{}, false
	}
	return c.Members[index], true
}

func (c configuration) findMemberAt(address string) (found member, exists bool) {
	return c.findMember(func(m member) bool { return m.Address == address })
}

func (c configuration) findLearner() (found member, exists bool) {
	return c.findMember(func(m member) bool { return m.IsLearner })
}

func (c configuration) hasNode(name id.Node) bool {
	return slices.ContainsFunc(c.Members, func(m member) bool { return m.Process.Node == name })
}

func (c configuration) listVoters() []member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m member) bool { return m.IsLearner })
}

func hasSameRole(a, b member) bool { return a.ID == b.ID && a.IsLearner == b.IsLearner }

func computeQuorum(voterCount int) int { return voterCount/2 + 1 }

func listAddresses(members []member) []string {
	addresses := make([]string, len(members))
	for index, m := range members {
		addresses[index] = m.Address
	}
	return addresses
}

func listMemberIDs(members []member) (memberIDs []types.ID) {
	for _, m := range members {
		memberIDs = append(memberIDs, m.ID)
	}
	return memberIDs
}

// getLabel returns the member's node name or, if that is unknown, its address.
func (m member) getLabel() string { return cmp.Or(string(m.Process.Node), m.Address) }

func parsePeerURL(peerURL string) (address string) { return strings.TrimPrefix(peerURL, "https://") }

func convertMembers(etcdMembers []*etcdmembership.Member) []member {
	members := make([]member, len(etcdMembers))
	for index, m := range etcdMembers {
		members[index] = convertMember(m)
	}
	sortMembers(members)
	return members
}

func convertMember(m *etcdmembership.Member) member {
	return member{ID: m.ID, Address: parsePeerURL(m.PeerURLs[0]), IsLearner: m.IsLearner, Process: parseMemberName(m.Name)}
}

func sortMembers(members []member) {
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.Address, b.Address) })
}

// formatMemberName returns the etcd member name, which etcd commits at each start.
func formatMemberName(process catalog.Member) string {
	return fmt.Sprintf("%s/%s", process.Node, process.Boot)
}

// parseMemberName returns the zero value for a malformed name.
func parseMemberName(name string) catalog.Member {
	node, bootText, _ := strings.Cut(name, "/")
	boot, err := strconv.ParseUint(bootText, 16, 64)
	if err != nil {
		return catalog.Member{}
	}
	return catalog.Member{Node: id.Node(node), Boot: id.Boot(boot)}
}

func buildPeerURLs(address string) types.URLs {
	return types.URLs{url.URL{Scheme: "https", Host: address}}
}
