package hashindex

import "slices"

// iterator yields entries with distinct hashes in ascending order, tombstones included.
type iterator interface {
	readNext(entry *Entry) (found bool, err error)
	close()
}

type mergeInput struct {
	iterator iterator
	// age is the input's position from the newest one.
	age    int
	prefix uint64
	entry  Entry
}

func (a *mergeInput) isBefore(b *mergeInput) bool {
	if a.prefix != b.prefix {
		return a.prefix < b.prefix
	}
	order := a.entry.Hash.Compare(b.entry.Hash)
	return order < 0 || order == 0 && a.age < b.age
}

// mergeIterator yields the newest entry of each hash in its inputs.
type mergeIterator struct {
	// entry is the current entry while isValid is true.
	entry   Entry
	isValid bool

	// inputs is sorted by isBefore. The largest run is usually first, so insertion is cheaper than a heap.
	inputs          []*mergeInput
	keepsTombstones bool
}

// newMergeIterator positions an iterator at the first entry. Both lists are ordered from the newest.
func newMergeIterator(memtables []*memtable, runs []run, bounds Range, keepTombstones bool) (*mergeIterator, error) {
	var iterators []iterator
	for _, m := range memtables {
		iterators = append(iterators, m.newIterator(bounds))
	}
	for i := range runs {
		iterators = append(iterators, runs[i].newIterator(bounds))
	}
	m := &mergeIterator{keepsTombstones: keepTombstones}
	var err error
	for age := 0; age < len(iterators) && err == nil; age++ {
		m.inputs = slices.Insert(m.inputs, 0, &mergeInput{iterator: iterators[age], age: age})
		err = m.advanceFirstInput()
	}
	if err == nil {
		err = m.advance()
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func (m *mergeIterator) advance() error {
	for m.isValid = false; !m.isValid && len(m.inputs) > 0; {
		prefix := m.inputs[0].prefix
		m.entry = m.inputs[0].entry
		for isSameHash := true; isSameHash; {
			if err := m.advanceFirstInput(); err != nil {
				return err
			}
			isSameHash = len(m.inputs) > 0 && m.inputs[0].prefix == prefix && m.inputs[0].entry.Hash == m.entry.Hash
		}
		m.isValid = m.keepsTombstones || m.entry.Exists()
	}
	return nil
}

func (m *mergeIterator) advanceFirstInput() error {
	first := m.inputs[0]
	if found, err := first.iterator.readNext(&first.entry); err != nil {
		return err
	} else if !found {
		first.iterator.close()
		m.inputs = m.inputs[1:]
		return nil
	}
	first.prefix = getPrefix(&first.entry.Hash)
	for i := 1; i < len(m.inputs) && m.inputs[i].isBefore(first); i++ {
		m.inputs[i-1], m.inputs[i] = m.inputs[i], first
	}
	return nil
}

func (m *mergeIterator) close() {
	for _, input := range m.inputs {
		input.iterator.close()
	}
	m.inputs = nil
}

// Cursor reads a snapshot of the index in hash order. It keeps replaced segments in memory and on disk until Close.
type Cursor struct {
	version *version
	source  *mergeIterator
}

// OpenCursor returns the entries of bounds as of the call.
func (x *Index) OpenCursor(bounds Range) (*Cursor, error) {
	v := x.acquireVersion()
	source, err := newMergeIterator(v.memtables, v.runs, bounds, false)
	if err != nil {
		v.release()
		return nil, err
	}
	return &Cursor{version: v, source: source}, nil
}

// ReadNext returns an entry that does not exist at the end. It must not be called after an error.
func (c *Cursor) ReadNext() (Entry, error) {
	if !c.source.isValid {
		return Entry{}, nil
	}
	entry := c.source.entry
	return entry, c.source.advance()
}

// Close must be called exactly once.
func (c *Cursor) Close() {
	c.source.close()
	c.version.release()
}
