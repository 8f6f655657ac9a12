package notify

import "sync"

// RWMutex is a sync.RWMutex for locks that are held during disk I/O. Its waiters block on a condition
// variable, so virtual time continues while a simulated disk hangs. The zero value is unlocked.
type RWMutex struct {
	mutex       sync.Mutex
	changed     sync.Cond
	readerCount int
	// hasWriter is also set while that writer waits for the readers, so that new ones cannot starve it.
	hasWriter bool
}

// waitWhile requires m.mutex.
func (m *RWMutex) waitWhile(isBlocked func() bool) {
	if m.changed.L == nil {
		m.changed.L = &m.mutex
	}
	for isBlocked() {
		m.changed.Wait()
	}
}

// Lock acquires the lock exclusively.
func (m *RWMutex) Lock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitWhile(func() bool { return m.hasWriter })
	m.hasWriter = true
	m.waitWhile(func() bool { return m.readerCount > 0 })
}

// Unlock undoes Lock.
func (m *RWMutex) Unlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasWriter = false
	m.changed.Broadcast()
}

// RLock acquires the lock shared.
func (m *RWMutex) RLock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitWhile(func() bool { return m.hasWriter })
	m.readerCount++
}

// RUnlock undoes RLock.
func (m *RWMutex) RUnlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.readerCount--; m.readerCount == 0 && m.hasWriter {
		m.changed.Broadcast()
	}
}
