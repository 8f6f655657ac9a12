package csi

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
)

// restrictionFlags are the options that a bind mount can add to those of its source.
var restrictionFlags = map[string]uint64{
	"ro": unix.MOUNT_ATTR_RDONLY, "nosuid": unix.MOUNT_ATTR_NOSUID, "nodev": unix.MOUNT_ATTR_NODEV, "noexec": unix.MOUNT_ATTR_NOEXEC,
}

// mountFlags has one mount option in each element.
type mountFlags []string

func splitMountFlags(options ...string) mountFlags {
	return strings.FieldsFunc(strings.Join(options, ","), func(character rune) bool { return character == ',' })
}

func getMountFlags(capability *spec.VolumeCapability) mountFlags {
	return splitMountFlags(capability.GetMount().GetMountFlags()...)
}

// getRestrictions returns the values of restrictionFlags.
func (f mountFlags) getRestrictions() (attributes uint64) {
	for _, flag := range f {
		attributes |= restrictionFlags[flag]
	}
	return attributes
}

func (f mountFlags) isReadOnly() bool { return slices.Contains(f, "ro") }

// requestsDiscard reports whether a writable mount should return its free space to the pool. The last option decides.
func (f mountFlags) requestsDiscard() (isRequested bool) {
	for _, flag := range f {
		isRequested = flag == "discard" || isRequested && flag != "nodiscard"
	}
	return isRequested && !f.isReadOnly()
}

// selectFor omits discard for XFS, whose log waits until all discards of a checkpoint are submitted. The driver trims instead.
func (f mountFlags) selectFor(filesystem Filesystem) mountFlags {
	return slices.DeleteFunc(slices.Clone(f), func(flag string) bool { return filesystem == xfs && flag == "discard" })
}

// computeDigest ignores the order of the flags. They may hold secrets, so they are not stored.
func (f mountFlags) computeDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(slices.Compact(slices.Sorted(slices.Values(f))), ","))))
}
