package membership

import (
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// viewRevisions orders this node's view, and its registration, against those of its peers.
type viewRevisions struct {
	// view is a revision through which the view has all changes.
	view id.Revision
	// registration is a revision at which the catalog recorded this process, or zero.
	registration id.Revision
}

func (r *viewRevisions) observeRecords(records map[string]catalog.Record[nodeRecord], self Node) {
	for _, record := range records {
		r.view = max(r.view, record.Revision)
	}
	if own := records[nodeKeyPrefix+string(self.Name)]; r.registration == 0 && own.Value.Boot == self.Boot {
		r.registration = own.Revision
	}
}

// updateEndpoint must precede the publication of snapshot, so that no user of a
// snapshot can reach a process that the snapshot has replaced.
func (a *Agent) updateEndpoint(snapshot *Snapshot, revisions viewRevisions) {
	if a.config.Endpoint == nil {
		return
	}
	getIdentity := func(node Node) transport.Identity {
		return transport.Identity{Catalog: a.catalogID, Node: node.Name, Directory: node.Directory, Boot: node.Boot}
	}
	self := a.config.Self
	members := &transport.Members{
		Self: getIdentity(self), SelfRevision: revisions.registration,
		Registered: make(map[id.Node]transport.Identity, len(snapshot.nodes)), Revision: revisions.view,
	}
	for _, node := range snapshot.nodes {
		if node.State == Destroyed {
			node.Boot = 0 // Recoveries no longer wait for its copies.
		}
		members.Registered[node.Name] = getIdentity(node)
	}
	a.config.Endpoint.SetMembers(members)
}
