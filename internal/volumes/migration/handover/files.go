package handover

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// bucketCount divides the parts by move ID, so that a comparison lists few keys.
	bucketCount    = 64
	fileNameFormat = "%016x-%d-%d.handover"
)

// ErrUnreadable reports a file that is deleted, damaged or gives I/O errors. The copy of another node replaces it.
var ErrUnreadable = transport.NewError(0x0840, "cannot read a handover record")

// digests has the XOR of the hashes of the keys in each bucket.
type digests [bucketCount]uint64

func (k partKey) formatFileName() string {
	return fmt.Sprintf(fileNameFormat, uint64(k.Move), k.Stage, k.Page)
}
func (k partKey) computeHash() uint64 { return xxhash.Sum64String(k.formatFileName()) }
func (k partKey) getBucket() int      { return int(k.Move % bucketCount) }

// files are the parts on this node's disk.
type files struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	// fileLocks serialize the file operations of each bucket.
	fileLocks [bucketCount]*semaphore.Weighted

	mutex sync.Mutex
	// keys are false for the parts whose last read has failed. Those are unknown, not absent, so they stay listed.
	keys    [bucketCount]map[partKey]bool
	digests digests
}

func openFiles(fileSystem vfs.FS, directory string, logger *slog.Logger) (*files, error) {
	f := &files{fs: fileSystem, directory: directory, logger: logger}
	for bucket := range bucketCount {
		f.fileLocks[bucket], f.keys[bucket] = semaphore.NewWeighted(1), map[partKey]bool{}
	}
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	for _, name := range names {
		var key partKey
		if _, err := fmt.Sscanf(name, fileNameFormat, (*uint64)(&key.Move), &key.Stage, &key.Page); err == nil && name == key.formatFileName() {
			f.addKey(key, true)
		}
	}
	// A killed process may have left a name that is not synced, and savePart acknowledges every listed one.
	return f, errors.Join(err, fileio.SyncDirectory(fileSystem, directory))
}

func (f *files) addKey(key partKey, isReadable bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isListed := f.keys[key.getBucket()][key]; !isListed {
		f.digests[key.getBucket()] ^= key.computeHash()
	}
	f.keys[key.getBucket()][key] = isReadable
}

func (f *files) removeKey(key partKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isListed := f.keys[key.getBucket()][key]; isListed {
		f.digests[key.getBucket()] ^= key.computeHash()
	}
	delete(f.keys[key.getBucket()], key)
}

func (f *files) findKey(key partKey) (isReadable, isListed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isReadable, isListed = f.keys[key.getBucket()][key]
	return isReadable, isListed
}

func (f *files) hasPart(key partKey) bool {
	isReadable, _ := f.findKey(key)
	return isReadable
}

// hasUnreadablePart reports whether equal digests of bucket may hide a part that this node lacks.
func (f *files) hasUnreadablePart(bucket int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Contains(slices.Collect(maps.Values(f.keys[bucket])), false)
}

func (f *files) getDigests() digests {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.digests
}

func (f *files) listKeys(bucket int) []partKey {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Keys(f.keys[bucket]))
}

func (f *files) listAllKeys() (keys []partKey) {
	for bucket := range bucketCount {
		keys = append(keys, f.listKeys(bucket)...)
	}
	return keys
}

func (f *files) useFile(ctx context.Context, key partKey, use func(catalog.CacheFile) error) error {
	lock := f.fileLocks[key.getBucket()]
	if err := lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer lock.Release(1)
	return use(catalog.CacheFile{FS: f.fs, Path: filepath.Join(f.directory, key.formatFileName())})
}

// savePart returns once the part is synced. It keeps a readable copy.
func (f *files) savePart(ctx context.Context, saved part) error {
	return f.useFile(ctx, saved.Key, func(file catalog.CacheFile) error {
		if f.hasPart(saved.Key) {
			return nil
		}
		err := errors.Join(fileio.CreateDirectory(f.fs, f.directory), file.Save(saved))
		if err == nil {
			f.addKey(saved.Key, true)
		}
		return err
	})
}

// loadPart returns the zero part if this node never had it, and ErrUnreadable until a read or a savePart succeeds.
func (f *files) loadPart(ctx context.Context, key partKey) (loaded part, err error) {
	err = f.useFile(ctx, key, func(file catalog.CacheFile) error {
		if _, isListed := f.findKey(key); !isListed {
			return nil
		}
		err := file.Load(&loaded, f.logger)
		if f.addKey(key, err == nil && loaded.Key == key); !f.hasPart(key) {
			return errors.Join(fmt.Errorf("%w: %s", ErrUnreadable, file.Path), err)
		}
		return nil
	})
	return loaded, err
}

func (f *files) deletePart(ctx context.Context, key partKey) error {
	return f.useFile(ctx, key, func(file catalog.CacheFile) error {
		f.removeKey(key)
		return f.fs.RemoveAll(file.Path)
	})
}
