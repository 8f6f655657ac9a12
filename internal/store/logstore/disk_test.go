package logstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

var firstFilePath = testDirectory + "/" + formatFileName(1)

// The states of testSegment on the disk of createUsedDisk, without and with zeroLastGroup.
var (
	intactState = SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityUnknown}
	zeroedState = SealState{Runs: []Run{{1, 2, 2}}, Integrity: IntegrityLost}
)

// createUsedDisk returns the disk of a crashed store with spare files, and sequences 1 and 2 of testSegment in firstFilePath.
func createUsedDisk(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	store := openStore(t, disk, firstBoot, testSegment)
	store.appendRange(testSegment, 1, 3, 100)
	synctest.Wait()
	defer func() { require.NoError(t, store.Close()) }()
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func readFile(t testing.TB, disk vfs.FS, path string) []byte {
	content, err := fileio.ReadFile(disk, path)
	require.NoError(t, err)
	return content
}

func overwriteFile(t testing.TB, disk vfs.FS, path string, offset int, content []byte) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func truncateFile(t testing.TB, disk vfs.FS, path string, size int) {
	require.NoError(t, fileio.ReplaceFile(disk, path, readFile(t, disk, path)[:size]))
}

func listPaths(t testing.TB, disk vfs.FS, suffix string) (paths []string) {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, disk.PathJoin(testDirectory, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// zeroLastGroup destroys sequence 2 on the disk of createUsedDisk, and all that follows it.
func zeroLastGroup(t *testing.T, disk vfs.FS) {
	offset := alignDown(bytes.Index(readFile(t, disk, firstFilePath), newBatch(2, 100).Body))
	overwriteFile(t, disk, firstFilePath, offset, make([]byte, MinFileSize-offset))
}

// createTornImage returns disk after a power loss, which keeps each unsynced sector with a probability of one half.
func createTornImage(t testing.TB, disk *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	image := disk.CrashClone(vfs.CrashCloneCfg{})
	latest := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
	names, _ := image.List(testDirectory) // The directory may not be durable yet.
	slices.Sort(names)
	for _, name := range names {
		path := image.PathJoin(testDirectory, name)
		written, err := fileio.ReadFile(latest, path)
		if content := readFile(t, image, path); err == nil && !bytes.Equal(content, written) {
			for offset := 0; offset < min(len(content), len(written)); offset += sectorSize {
				if random.IntN(2) == 0 {
					copy(content[offset:], written[offset:min(offset+sectorSize, len(written))])
				}
			}
			overwriteFile(t, image, path, 0, content)
		}
	}
	return image
}

// failReads returns a file system on which reads of the paths with one of prefixes give ENODATA while isFailing is set, as it is at first.
func failReads(disk vfs.FS, prefixes ...string) (_ vfs.FS, isFailing *atomic.Bool) {
	isFailing = new(atomic.Bool)
	isFailing.Store(true)
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead
		if isRead && isFailing.Load() && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(operation.Path, prefix) }) {
			return unix.ENODATA
		}
		return nil
	})), isFailing
}

// faultyFS passes the reads and writes of the files of OpenReadWrite to its functions, which may be nil, and fails them with their errors.
type faultyFS struct {
	vfs.FS
	checkRead func(data []byte) error
	// checkGrowth is called before a write that needs space.
	checkGrowth func() error
}

type faultyFile struct {
	vfs.File
	fileSystem faultyFS
}

func (f faultyFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return faultyFile{file, f}, err
}

func (f faultyFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.checkGrowth != nil {
		if err := f.checkGrowth(); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(path, category)
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if check := f.fileSystem.checkRead; check != nil {
		if err := check(buffer[:count]); err != nil {
			return 0, err
		}
	}
	return count, err
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if info, err := f.Stat(); err == nil && f.fileSystem.checkGrowth != nil && offset+int64(len(data)) > info.Size() {
		if err := f.fileSystem.checkGrowth(); err != nil {
			return 0, err
		}
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) Write(data []byte) (int, error) {
	if check := f.fileSystem.checkGrowth; check != nil {
		if err := check(); err != nil {
			return 0, err
		}
	}
	return f.File.Write(data)
}

// addBadSector returns a file system that fails each read that includes content while isFailing is set, as it is at first.
func addBadSector(disk vfs.FS, content []byte) (_ vfs.FS, isFailing *atomic.Bool) {
	isFailing = new(atomic.Bool)
	isFailing.Store(true)
	return faultyFS{FS: disk, checkRead: func(data []byte) error {
		if isFailing.Load() && bytes.Contains(data, content) {
			return unix.ENODATA
		}
		return nil
	}}, isFailing
}

// limitSpace returns a file system on which no file can grow while isFull is set, as it is at first.
func limitSpace(disk vfs.FS) (_ vfs.FS, isFull *atomic.Bool) {
	isFull = new(atomic.Bool)
	isFull.Store(true)
	return faultyFS{FS: disk, checkGrowth: func() error {
		if isFull.Load() {
			return unix.ENOSPC
		}
		return nil
	}}, isFull
}

// allocateZeros is Config.allocateSpace for a file system in memory.
func allocateZeros(file vfs.File, size int64) error {
	_, err := file.WriteAt(make([]byte, size), 0)
	return err
}
