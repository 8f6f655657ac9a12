package voter

import (
	"encoding/json"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// replayCommitted returns the configuration that a member has once it has applied the committed entries of
// content. A cold start must plan for that one: three of four starters are a quorum if the sixth voter is removed.
func (c configuration) replayCommitted(content logContent) (configuration, error) {
	c.Members = slices.Clone(c.Members)
	for _, entry := range content.entries {
		if entry.GetIndex() != c.Index+1 || entry.GetIndex() > content.hardState.GetCommit() {
			continue
		}
		applyEntry := c.applyRequest
		if entry.GetType() == raftpb.EntryConfChange {
			applyEntry = c.applyChange
		}
		if err := applyEntry(entry.GetData()); err != nil {
			return configuration{}, err
		}
		c.Index, c.Term = entry.GetIndex(), entry.GetTerm()
	}
	sortMembers(c.Members)
	return c, nil
}

// applyRequest follows the request with which a starting member commits its name.
func (c *configuration) applyRequest(encoded []byte) error {
	var request etcdserverpb.InternalRaftRequest
	if err := proto.Unmarshal(encoded, &request); err != nil {
		return err
	}
	if update := request.GetClusterMemberAttrSet(); update != nil {
		c.updateMember(types.ID(update.GetMember_ID()), func(m *member) { m.Process = parseMemberName(update.GetMemberAttributes().GetName()) })
	}
	return nil
}

// applyChange ignores what etcd refuses: a second learner, and a second member at one address.
func (c *configuration) applyChange(encoded []byte) error {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(encoded, &change); err != nil {
		return err
	}
	memberID := types.ID(change.GetNodeId())
	switch change.GetType() {
	case raftpb.ConfChangeRemoveNode:
		c.Members = slices.DeleteFunc(c.Members, func(m member) bool { return m.ID == memberID })
		return nil
	case raftpb.ConfChangeAddNode:
		c.updateMember(memberID, func(m *member) { m.IsLearner = false })
		return nil
	}
	var decoded etcdmembership.Member
	if err := json.Unmarshal(change.GetContext(), &decoded); err != nil {
		return err
	}
	changed := convertMember(&decoded)
	_, isAddressTaken := c.findMemberAt(changed.Address)
	_, hasLearner := c.findLearner()
	switch {
	case isAddressTaken:
	case change.GetType() == raftpb.ConfChangeUpdateNode:
		c.updateMember(memberID, func(m *member) { m.Address = changed.Address })
	case !hasLearner:
		c.Members = append(c.Members, changed)
	}
	return nil
}

func (c *configuration) updateMember(memberID types.ID, update func(*member)) {
	if index := slices.Index(listMemberIDs(c.Members), memberID); index >= 0 {
		update(&c.Members[index])
	}
}
