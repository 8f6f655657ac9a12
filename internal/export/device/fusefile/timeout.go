package fusefile

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strconv"
	"strings"
)

const (
	sysctlDirectory = "/proc/sys/fs/fuse"
	// longestTimeoutSeconds is the largest value of the two sysctls and of FUSE_INIT, about 18 hours.
	longestTimeoutSeconds = math.MaxUint16
)

// selectRequestTimeout returns the request_timeout of FUSE_INIT. From Linux 6.15, a request that waits longer aborts
// its connection. The server's value overrides default_request_timeout, and max_request_timeout caps both. Zero is none.
func selectRequestTimeout(sysctls fs.FS) (seconds uint16, _ error) {
	maxSeconds, maxErr := readSysctl(sysctls, "max_request_timeout")
	defaultSeconds, defaultErr := readSysctl(sysctls, "default_request_timeout")
	switch err := errors.Join(maxErr, defaultErr); {
	case err != nil:
		return 0, err
	case maxSeconds > 0 && maxSeconds < longestTimeoutSeconds:
		return 0, fmt.Errorf("fs.fuse.max_request_timeout is %d, so the kernel would fail the device once a request has waited that many seconds, "+
			"as during a restart of the node; run `sysctl fs.fuse.max_request_timeout=0`, or install the kernel module nbd", maxSeconds)
	case defaultSeconds > 0:
		return longestTimeoutSeconds, nil
	}
	return 0, nil
}

// readSysctl returns 0 for a setting that the kernel lacks.
func readSysctl(sysctls fs.FS, name string) (int, error) {
	content, err := fs.ReadFile(sysctls, name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read fs.fuse.%s: %w", name, err)
	}
	return strconv.Atoi(strings.TrimSpace(string(content)))
}
