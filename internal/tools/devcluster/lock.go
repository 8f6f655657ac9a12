package devcluster

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// runWithLock runs action while it holds an exclusive lock on the file at path, which it creates if necessary.
func runWithLock(path string, action func(*os.File) error) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	return action(file)
}
