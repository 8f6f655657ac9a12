package holder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// firstConnectionTimeout ends a holder whose parent died before it connected.
const firstConnectionTimeout = 10 * time.Second

// Run is the holder process. It serves one Store at a time, so a restarted Store sees every
// change of its predecessor. It returns when ctx ends or, with exitWhenEmpty, when it has
// neither a Store nor a descriptor. It listens again if socketPath is deleted.
func Run(ctx context.Context, socketPath string, exitWhenEmpty bool) error {
	listener, err := newRestoringListener(socketPath)
	if err != nil {
		return err
	}
	closeListener := listener.close
	defer closeListener()
	defer context.AfterFunc(ctx, closeListener)()
	stopTimer := func() bool { return false }
	if exitWhenEmpty {
		stopTimer = time.AfterFunc(firstConnectionTimeout, closeListener).Stop
	}
	descriptors := table{}
	defer descriptors.closeAll()
	for {
		socket, err := listener.acceptSocket()
		stopTimer()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		serveStore(ctx, socket, descriptors)
		if exitWhenEmpty && len(descriptors) == 0 {
			closeListener() // Before the socket, so that no Store connects to a holder that is about to exit.
		}
		_ = socket.Close() // ctx may have closed it.
	}
}

// listenPrivately replaces the socket of a holder that was killed.
func listenPrivately(socketPath string) (*net.UnixListener, error) {
	if err := os.MkdirAll(filepath.Dir(socketPath), 0o700); err != nil {
		return nil, err
	}
	if info, err := os.Lstat(socketPath); err == nil {
		socket, err := dialHolder(socketPath)
		if err == nil {
			err = socket.Close()
		}
		if info.Mode().Type() != fs.ModeSocket || !errors.Is(err, unix.ECONNREFUSED) {
			return nil, fmt.Errorf("socket path %s is in use; stop the other holder, or choose another path", socketPath)
		}
		if err := os.Remove(socketPath); err != nil {
			return nil, err
		}
	}
	defer unix.Umask(unix.Umask(0o077))
	return net.ListenUnix(network, &net.UnixAddr{Name: socketPath})
}

func dialHolder(socketPath string) (*net.UnixConn, error) {
	return net.DialUnix(network, nil, &net.UnixAddr{Name: socketPath})
}

// serveStore returns at the first error, after which the Store connects again.
func serveStore(ctx context.Context, socket *net.UnixConn, descriptors table) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if descriptors.sendAll(socket) != nil || sendMessage(socket, message{kind: kindEndOfList}) != nil {
		return
	}
	for {
		m, err := receiveMessage(socket)
		if err != nil {
			return
		}
		descriptors.applyMessage(m)
	}
}
