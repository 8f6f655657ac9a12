package voter

import (
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	stateFileName = "state"
	// maxDestroyedCount and maxFirstVoterCount bound the remembered lists. The oldest elements are dropped.
	maxDestroyedCount  = 256
	maxFirstVoterCount = 64
)

// storedState is the content of the state file.
type storedState struct {
	// CatalogID is the catalog of the other fields and of the replica. It is empty until that has an ID.
	CatalogID     id.Catalog
	Configuration configuration
	// Destroyed lists processes whose disks an administrator has declared lost.
	Destroyed []catalog.Member
	// SeedDigest identifies the staged backup until the restored catalog is established.
	SeedDigest string
	// Seed identifies the backup of the newest known restore.
	Seed seedRecord
	// FirstVoters lists the voter addresses of all join files that nodes of the catalog have used.
	FirstVoters   []string
	Registrations registrationMap
}

func (s *Service) getState() storedState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// updateState applies mutate, and saves the state if mutate asks for it or the last save failed.
// It logs the first of consecutive failures.
func (s *Service) updateState(mutate func(*storedState) (mustSave bool)) error {
	s.mutex.Lock()
	mustSave := mutate(&s.state)
	s.mutex.Unlock()
	if !mustSave && !s.hasUnsavedState.Load() {
		return nil
	}
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	err := catalog.SaveCacheFile(s.getPath(stateFileName), s.getState())
	hadFailed := s.hasUnsavedState.Swap(err != nil)
	if err != nil && !hadFailed {
		s.config.Logger.Warn("cannot save the voter list; retrying", "error", err)
	}
	return err
}

// adoptConfiguration records candidate, which must be of this node's catalog, if it is the newest known.
func (s *Service) adoptConfiguration(candidate configuration) {
	_ = s.updateState(func(state *storedState) bool {
		previous := state.Configuration
		if !candidate.isNewerThan(previous) {
			return false
		}
		state.Configuration, state.SeedDigest = candidate, ""
		isChanged := !slices.Equal(candidate.Members, previous.Members)
		if isChanged && candidate.hasNode(s.config.Self.Name) {
			notify.Send(s.becameMember)
		}
		return isChanged
	})
}

// adoptCatalogID records a non-empty catalogID. A node that holds no data of its previous catalog forgets that one.
func (s *Service) adoptCatalogID(catalogID id.Catalog) {
	if previousID := s.getState().CatalogID; catalogID == "" || catalogID == previousID || previousID != "" && s.holdsCatalogData() {
		return
	}
	_ = s.updateState(func(state *storedState) bool {
		if areDifferentCatalogs(state.CatalogID, catalogID) {
			*state = storedState{}
		}
		state.CatalogID = catalogID
		return true
	})
	s.markers.saveStartMarker()
}

func (s *Service) recordDestroyed(processes []catalog.Member) error {
	return s.updateState(func(state *storedState) bool { return mergeList(&state.Destroyed, processes, maxDestroyedCount) })
}

func (s *Service) recordFirstVoters(addresses []string) {
	_ = s.updateState(func(state *storedState) bool {
		return state.CatalogID != "" && mergeList(&state.FirstVoters, slices.Concat(addresses, s.config.InitialVoters), maxFirstVoterCount)
	})
}

// mergeList replaces list with a copy that includes additions, and keeps the last maxCount elements.
func mergeList[T comparable](list *[]T, additions []T, maxCount int) (isChanged bool) {
	merged := slices.Clone(*list)
	for _, addition := range additions {
		if !slices.Contains(merged, addition) {
			merged = append(merged, addition)
		}
	}
	isChanged = len(merged) > len(*list)
	*list = merged[max(0, len(merged)-maxCount):]
	return isChanged
}

// adoptMemberState records the catalog ID and the configuration of the running member, and returns the latter.
func (s *Service) adoptMemberState(running *server) configuration {
	if s.getState().CatalogID == "" {
		s.adoptCatalogID(running.readCatalogID())
	}
	hasCaughtUp := running.hasCaughtUp.Load() // Until then, the term of a copied replica is only that of its last entry.
	current := running.getConfiguration()
	status := running.raftNode.Status() // Read after the index, which was then committed in this term or before.
	current.Term, current.IsTermCommitted = status.GetTerm(), hasCaughtUp
	s.adoptConfiguration(current)
	return current
}

func (s *Service) setPhase(phase Phase, memberID types.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phase, s.memberID = phase, memberID
}

// recordFailure sets the reported start failure, or clears it if err is nil.
func (s *Service) recordFailure(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startFailure = ""
	if err != nil {
		s.startFailure = err.Error()
	}
}
