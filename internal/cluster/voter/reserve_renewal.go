package voter

import (
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"
)

// maxReserveAge bounds the time until a reserve that got only its minimum size is completed.
const maxReserveAge = 10 * time.Second

// reserveRenewer repeats reserveSpace only after a change of the replica's files.
// Allocating a range again visits all of it, and makes the file system journal the inode.
type reserveRenewer struct {
	directory   string
	layout      replicaLayout
	renewalTime time.Time
}

// replicaLayout changes when the database grows or is replaced, and when a log segment begins.
type replicaLayout struct {
	databaseBytes, databaseBlockCount int64
	databaseInode                     uint64
	logFileNames                      string
}

func (r *reserveRenewer) renewReserve(databaseBytes int64) error {
	layout, layoutErr := readReplicaLayout(r.directory, databaseBytes)
	if layoutErr == nil && layout == r.layout && time.Since(r.renewalTime) < maxReserveAge {
		return nil
	}
	r.renewalTime = time.Time{}
	err := reserveSpace(r.directory, databaseBytes)
	if err == nil {
		r.layout, r.renewalTime = layout, time.Now()
	}
	return err
}

func readReplicaLayout(directory string, databaseBytes int64) (replicaLayout, error) {
	var status unix.Stat_t
	if err := unix.Stat(datadir.ToBackendFileName(directory), &status); err != nil {
		return replicaLayout{}, err
	}
	layout := replicaLayout{databaseBytes: databaseBytes, databaseBlockCount: status.Blocks, databaseInode: status.Ino}
	entries, err := os.ReadDir(datadir.ToWALDir(directory))
	for _, entry := range entries {
		layout.logFileNames += entry.Name() + "/"
	}
	return layout, err
}
