package voter

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// identityHeader carries a peerIdentity in every request and response between voters.
const identityHeader = "Varve-Voter"

var errAnonymousPeer = errors.New("the peer states no identity; upgrade it if it runs release 0.1.0")

// peerIdentity is what a process states about itself.
type peerIdentity struct {
	CatalogID id.Catalog
	Process   catalog.Member
	Address   string
	// IsMember means that the process knows of a member with its node's name, or is registered for one.
	IsMember bool
	// MemberID is the member that the process runs or is about to start, or zero.
	MemberID types.ID
	// Registrations is all that the process knows. The receiver adopts it before it reads the body.
	Registrations registrationMap `json:",omitzero"`
}

func (s *Service) getIdentity() peerIdentity {
	identity := peerIdentity{CatalogID: s.GetCatalogID(), Process: s.getProcess(), Address: s.config.Self.Address}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	identity.IsMember, identity.MemberID, identity.Registrations = s.state.Configuration.hasNode(s.config.Self.Name), s.memberID, s.state.Registrations
	for _, m := range s.state.Configuration.Members {
		identity.IsMember = identity.IsMember || s.state.Registrations[m.ID].Process.Node == s.config.Self.Name
	}
	return identity
}

func (i peerIdentity) writeHeader(header http.Header) {
	encoded, _ := json.Marshal(i) // All fields are strings and numbers.
	header.Set(identityHeader, string(encoded))
}

func parseIdentity(header http.Header) (identity peerIdentity, isPresent bool) {
	if json.Unmarshal([]byte(header.Get(identityHeader)), &identity) != nil {
		return peerIdentity{}, false
	}
	return identity, true
}

func areDifferentCatalogs(a, b id.Catalog) bool { return a != "" && b != "" && a != b }

// GetCatalogID returns the catalog that this node belongs to or has found, or the empty ID.
func (s *Service) GetCatalogID() id.Catalog {
	return cmp.Or(s.config.GetDirectoryCatalogID(), s.getState().CatalogID)
}

// holdsCatalogData reports whether the node is tied to its catalog. Otherwise it follows any that has a leader.
func (s *Service) holdsCatalogData() bool {
	_, err := os.Stat(s.getPath(replicaDirectoryName))
	return s.config.GetDirectoryCatalogID() != "" || s.getState().SeedDigest != "" || !errors.Is(err, fs.ErrNotExist)
}

// identifyFiles determines the catalog of the state file and the replica, before anything changes them.
func (s *Service) identifyFiles() error {
	s.refreshSeedDigest()
	directoryID := s.config.GetDirectoryCatalogID()
	if s.state.CatalogID == "" {
		directory := s.getPath(replicaDirectoryName)
		err := classifyInspection(directory, func() error {
			summary, err := inspectDatabase(datadir.ToBackendFileName(directory), func(catalog.Entry) {})
			s.state.CatalogID = summary.catalogID
			return err
		})
		if err != nil && !isReplicaLost(err) && directoryID == "" {
			return fmt.Errorf("read the catalog ID of %s: %w", directory, err)
		}
	}
	if areDifferentCatalogs(directoryID, s.state.CatalogID) {
		return fmt.Errorf("%w (%s) than the one in %s (%s); move that subdirectory away, or restore a backup of the right catalog",
			membership.ErrForeignCatalog, directoryID, s.config.Directory, s.state.CatalogID)
	}
	return nil
}

// checkOwnAddress fails if the advertised address reaches another process: with
// membership.ErrNameInUse if that process has this node's name, as the original of a clone does.
func (s *supervisor) checkOwnAddress(ctx context.Context) error {
	self := s.config.Self
	switch reply := s.fetchReport(ctx, self.Address); {
	case reply == nil || reply.Process == s.getProcess(): // Behind NAT, a node may not reach itself.
		return nil
	case reply.Process.Node == self.Name:
		return fmt.Errorf("%s: %w at %s; stop that process, or give this machine its own name, address and an empty data directory",
			self.Name, membership.ErrNameInUse, self.Address)
	default:
		return fmt.Errorf("the advertised address %s reaches node %s", self.Address, reply.Process.Node)
	}
}
