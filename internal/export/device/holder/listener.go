package holder

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"sync"
	"time"
)

// pathCheckInterval is how often a holder checks that its socket exists.
const pathCheckInterval = 250 * time.Millisecond

// IsSocketMissing reports whether nothing exists at socketPath.
func IsSocketMissing(socketPath string) bool {
	_, err := os.Lstat(socketPath)
	return errors.Is(err, fs.ErrNotExist)
}

// restoringListener listens again after its path was deleted.
type restoringListener struct {
	path string

	mutex    sync.Mutex
	listener *net.UnixListener
	isClosed bool
}

func newRestoringListener(path string) (*restoringListener, error) {
	listener, err := listenPrivately(path)
	if err != nil {
		return nil, err
	}
	l := &restoringListener{path: path, listener: listener}
	go func() {
		for l.restorePath() {
			time.Sleep(pathCheckInterval)
		}
	}()
	return l, nil
}

// restorePath returns false after close. The next call repeats an attempt that has failed.
func (l *restoringListener) restorePath() (isOpen bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isClosed && IsSocketMissing(l.path) {
		if next, err := listenPrivately(l.path); err == nil {
			l.listener.SetUnlinkOnClose(false)
			_ = l.listener.Close() // The descriptor is released whatever Close returns.
			l.listener = next
		}
	}
	return !l.isClosed
}

func (l *restoringListener) getListener() *net.UnixListener {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.listener
}

// acceptSocket returns net.ErrClosed only after close.
func (l *restoringListener) acceptSocket() (*net.UnixConn, error) {
	for {
		listener := l.getListener()
		if socket, err := listener.AcceptUnix(); err == nil || listener == l.getListener() {
			return socket, err
		}
	}
}

// close is idempotent.
func (l *restoringListener) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	_ = l.listener.Close() // A second call fails harmlessly.
}
