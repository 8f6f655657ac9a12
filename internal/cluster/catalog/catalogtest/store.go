package catalogtest

import (
	"context"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// Store is one client's connection to an in-memory catalog.Store. Injected faults
// affect only that client.
type Store struct {
	*database
	isUnavailable  bool
	lostReplyCount int
	beforeCommit   atomic.Pointer[func(context.Context, []catalog.Write)]
}

// database keeps every version of every key.
type database struct {
	mutex    sync.Mutex
	revision id.Revision
	versions map[string][]catalog.Entry
	changes  []catalog.Entry
	changed  chan struct{}

	handleHeartbeat func(id.Boot)
}

// NewStore returns a client of a new, empty database.
func NewStore() *Store {
	return &Store{database: &database{
		revision: 1,
		versions: map[string][]catalog.Entry{},
		changed:  make(chan struct{}),

		handleHeartbeat: func(id.Boot) {},
	}}
}

// NewClient returns another client of the same database.
func (s *Store) NewClient() *Store { return &Store{database: s.database} }

// RestoreBackup replaces the content of the database, as the voters do with a staged backup. No client may be running.
func (s *Store) RestoreBackup(backup catalog.Backup, now clock.Timestamp) error {
	entries, err := backup.ListRestoredEntries(now)
	writes := make([]catalog.Write, len(entries))
	for index, entry := range entries {
		writes[index] = catalog.Write{Key: entry.Key, Value: entry.Value}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.versions)
	s.applyWrites(writes)
	return err
}

// SetUnavailable makes all calls of this client fail with catalog.ErrUnavailable.
func (s *Store) SetUnavailable(isUnavailable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isUnavailable = isUnavailable
}

// LoseReplies makes the next count commits take effect but return catalog.ErrUnavailable.
func (s *Store) LoseReplies(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lostReplyCount = count
}

// SetBeforeCommit sets a function that runs before each commit of this client. It may block.
func (s *Store) SetBeforeCommit(hook func(context.Context, []catalog.Write)) {
	s.beforeCommit.Store(&hook)
}

// runLocked runs operation under the database's mutex, if the client is available.
func (s *Store) runLocked(ctx context.Context, operation func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isUnavailable || ctx.Err() != nil {
		return catalog.ErrUnavailable
	}
	return operation()
}

// Get implements catalog.Store.
func (s *Store) Get(ctx context.Context, key string) (entry catalog.Entry, err error) {
	err = s.runLocked(ctx, func() error {
		entry = s.getEntry(key, s.revision)
		return nil
	})
	return entry, err
}

// List implements catalog.Store.
func (s *Store) List(ctx context.Context, request catalog.ListRequest) (page catalog.Page, err error) {
	err = s.runLocked(ctx, func() error {
		if page.Revision = request.Revision; page.Revision == 0 {
			page.Revision = s.revision
		}
		for key := range s.versions {
			if !strings.HasPrefix(key, request.Prefix) || key <= request.After || request.Before != "" && key >= request.Before {
				continue
			}
			if entry := s.getEntry(key, page.Revision); entry.Value != nil {
				page.Entries = append(page.Entries, entry)
			}
		}
		slices.SortFunc(page.Entries, func(a, b catalog.Entry) int { return strings.Compare(a.Key, b.Key) })
		return nil
	})
	return page, err
}

// Commit implements catalog.Store.
func (s *Store) Commit(ctx context.Context, conditions []catalog.Condition, writes []catalog.Write) (outcome catalog.Outcome, err error) {
	if hook := s.beforeCommit.Load(); hook != nil {
		(*hook)(ctx, writes)
	}
	err = s.runLocked(ctx, func() error {
		if slices.ContainsFunc(conditions, s.isViolated) {
			outcome = catalog.Outcome{Revision: s.revision, Current: s.getCurrentEntries(conditions, writes)}
			return nil
		}
		s.applyWrites(writes)
		if s.lostReplyCount > 0 && len(writes) > 0 {
			s.lostReplyCount--
			return catalog.ErrUnavailable
		}
		outcome = catalog.Outcome{Committed: true, Revision: s.revision}
		return nil
	})
	return outcome, err
}

// Watch implements catalog.Store.
func (s *Store) Watch(ctx context.Context, prefix string, after id.Revision, deliver func([]catalog.Entry) error) error {
	for {
		var changes []catalog.Entry
		var changed <-chan struct{}
		err := s.runLocked(ctx, func() error {
			for _, change := range s.changes[countThroughRevision(s.changes, after):] {
				if strings.HasPrefix(change.Key, prefix) {
					changes = append(changes, change)
				}
			}
			after, changed = s.revision, s.changed
			return nil
		})
		if err == nil && len(changes) > 0 {
			err = deliver(changes)
		}
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// SetHeartbeatHandler sets the receiver of the heartbeats of all clients. It must not block.
func (s *Store) SetHeartbeatHandler(handle func(id.Boot)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handleHeartbeat = handle
}

// SendHeartbeat implements catalog.Store.
func (s *Store) SendHeartbeat(ctx context.Context, boot id.Boot) error {
	return s.runLocked(ctx, func() error {
		s.handleHeartbeat(boot)
		return nil
	})
}

func (d *database) applyWrites(writes []catalog.Write) {
	if len(writes) == 0 {
		return
	}
	d.revision++
	for _, write := range writes {
		entry := catalog.Entry{Key: write.Key, Value: write.Value, Revision: d.revision}
		d.versions[write.Key] = append(d.versions[write.Key], entry)
		d.changes = append(d.changes, entry)
	}
	close(d.changed)
	d.changed = make(chan struct{})
}

func (d *database) isViolated(condition catalog.Condition) bool {
	revision := d.getEntry(condition.Key, d.revision).Revision
	return revision > condition.Revision || revision < condition.Revision && !condition.AtMost
}

func (d *database) getCurrentEntries(conditions []catalog.Condition, writes []catalog.Write) map[string]catalog.Entry {
	current := map[string]catalog.Entry{}
	for _, condition := range conditions {
		current[condition.Key] = d.getEntry(condition.Key, d.revision)
	}
	for _, write := range writes {
		current[write.Key] = d.getEntry(write.Key, d.revision)
	}
	maps.DeleteFunc(current, func(_ string, entry catalog.Entry) bool { return entry.Value == nil })
	return current
}

func (d *database) getEntry(key string, revision id.Revision) catalog.Entry {
	versions := d.versions[key]
	if count := countThroughRevision(versions, revision); count > 0 && versions[count-1].Value != nil {
		return versions[count-1]
	}
	return catalog.Entry{Key: key}
}

func countThroughRevision(entries []catalog.Entry, revision id.Revision) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Revision > revision })
}
