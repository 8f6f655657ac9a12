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
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// bucketCount divides the parts by move ID, so that a comparison lists few keys.
	bucketCount    = 64
	fileNameFormat = "%016x-%d-%d.handover"
)

// digests has the XOR of the hashes of the keys in each bucket.
type digests [bucketCount]uint64

func (k partKey) formatFileName() string {
	return fmt.Sprintf(fileNameFormat, uint64(k.Move), k.Stage, k.Page)
}
func (k partKey) getBucket() int { return int(k.Move % bucketCount) }

// files are the parts on this node's disk.
type files struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	// fileLocks serialize the file operations of each bucket.
	fileLocks [bucketCount]*semaphore.Weighted

	mutex   sync.Mutex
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
			f.setPresent(key, true)
		}
	}
	// A killed process may have left a name that is not synced, and savePart acknowledges every listed one.
	return f, errors.Join(err, fileio.SyncDirectory(fileSystem, directory))
}

func (f *files) setPresent(key partKey, isPresent bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	keys := f.keys[key.getBucket()]
	if keys[key] != isPresent {
		f.digests[key.getBucket()] ^= xxhash.Sum64String(key.formatFileName())
	}
	if keys[key] = true; !isPresent {
		delete(keys, key)
	}
}

func (f *files) hasPart(key partKey) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.keys[key.getBucket()][key]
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

// savePart returns once the part is synced. It keeps an existing copy.
func (f *files) savePart(ctx context.Context, saved part) error {
	return f.useFile(ctx, saved.Key, func(file catalog.CacheFile) error {
		if f.hasPart(saved.Key) {
			return nil
		}
		err := errors.Join(fileio.CreateDirectory(f.fs, f.directory), file.Save(saved))
		f.setPresent(saved.Key, err == nil)
		return err
	})
}

// loadPart returns the zero part if this node has none. It forgets a damaged one, so that the node fetches another copy.
func (f *files) loadPart(ctx context.Context, key partKey) (loaded part, err error) {
	err = f.useFile(ctx, key, func(file catalog.CacheFile) error {
		if !f.hasPart(key) {
			return nil
		}
		err := file.Load(&loaded, f.logger)
		if err == nil && loaded.Key != key || fileio.IsMediaError(err) { // Any other error may pass, and this may be the last copy.
			f.setPresent(key, false)
			return errors.Join(fmt.Errorf("handover record %s is deleted or damaged", file.Path), err)
		}
		return err
	})
	return loaded, err
}

func (f *files) deletePart(ctx context.Context, key partKey) error {
	return f.useFile(ctx, key, func(file catalog.CacheFile) error {
		f.setPresent(key, false)
		return f.fs.RemoveAll(file.Path)
	})
}
