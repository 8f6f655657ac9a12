package node

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
)

// maxSocketPathLength is the size of sockaddr_un.sun_path without its terminator.
const maxSocketPathLength = 107

// unixSocketDirectory is the path of a SocketDirectory with private Unix sockets.
type unixSocketDirectory string

// createSocketDirectory returns an empty, private subdirectory of
// runtimeDirectory. The lock on dataDirectory also guards it.
func createSocketDirectory(runtimeDirectory, dataDirectory string) (SocketDirectory, error) {
	parent, parentErr := filepath.Abs(cmp.Or(runtimeDirectory, fmt.Sprintf("/tmp/varve-%d", os.Geteuid())))
	dataPath, dataErr := filepath.Abs(dataDirectory)
	if err := errors.Join(parentErr, dataErr); err != nil {
		return nil, err
	}
	directory := filepath.Join(parent, fmt.Sprintf("%.6x", sha256.Sum256([]byte(dataPath))))
	if excess := len(unixSocketDirectory(directory).GetPath(0)) - maxSocketPathLength; excess > 0 {
		return nil, fmt.Errorf("runtime directory %s is %d bytes too long for Unix sockets; pass a shorter --runtime-dir", parent, excess)
	}
	if err := createRuntimeDirectory(parent); err != nil {
		return nil, err
	}
	return unixSocketDirectory(directory), cmp.Or(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
}

// createRuntimeDirectory accepts an existing directory only if it is private.
func createRuntimeDirectory(path string) error {
	var attributes unix.Stat_t
	if err := cmp.Or(os.MkdirAll(path, 0o700), unix.Lstat(path, &attributes)); err != nil {
		return fmt.Errorf("runtime directory %s: %w", path, err)
	}
	if int(attributes.Uid) != os.Geteuid() || attributes.Mode&0o022 != 0 {
		return fmt.Errorf("runtime directory %s is a symbolic link or writable by other users; pass a private --runtime-dir", path)
	}
	return nil
}

func (d unixSocketDirectory) GetPath(attachment id.Attachment) string {
	return filepath.Join(string(d), attachment.String()+".sock")
}

func (d unixSocketDirectory) Listen(attachment id.Attachment) (net.Listener, error) {
	path := d.GetPath(attachment)
	// A cleaner of /tmp may have removed both directories.
	if err := createRuntimeDirectory(filepath.Dir(string(d))); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func (d unixSocketDirectory) HasSocket(attachment id.Attachment) bool {
	info, err := os.Lstat(d.GetPath(attachment))
	return err == nil && info.Mode().Type() == os.ModeSocket
}

func (d unixSocketDirectory) Remove() error { return os.RemoveAll(string(d)) }
