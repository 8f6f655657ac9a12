package catalog

import "errors"

var (
	// ErrNotFound means that a record does not exist.
	ErrNotFound = errors.New("not found")
	// ErrExists means that a record with the same key or name exists.
	ErrExists = errors.New("already exists")
	// ErrConflict means that a record no longer has the expected revision.
	ErrConflict = errors.New("record was changed concurrently")
	// ErrBelowFloor means that blocks were put under a generation below the GC floor.
	ErrBelowFloor = errors.New("generation is below the GC floor")
	// ErrPinMissing means that a required pin was deleted.
	ErrPinMissing = errors.New("pin does not exist")
	// ErrRootChanged means that a volume or snapshot no longer has the required root.
	ErrRootChanged = errors.New("root has changed")
	// ErrUnavailable means that no quorum of voters answered. The outcome of a change is unknown.
	ErrUnavailable = errors.New("catalog is unavailable")
	// ErrCompacted means that the requested revision is no longer stored.
	ErrCompacted = errors.New("catalog revision is compacted")
	// ErrCorrupt means that stored data does not match its checksum.
	ErrCorrupt = errors.New("checksum mismatch")
	// ErrUnknownFormat means that stored data has a format version that this release cannot read.
	ErrUnknownFormat = errors.New("unknown catalog format version")
)
