package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/test/simulation/simdisk"
)

const testDataDirectory, testExtraDisk = "/data", "/extra"

// stepwiseRemovalFS removes a tree one entry at a time, as the operating system's file system does.
type stepwiseRemovalFS struct{ vfs.FS }

func (f stepwiseRemovalFS) RemoveAll(path string) error {
	names, _ := f.List(path) // A file has no entries.
	slices.Sort(names)
	for _, name := range names {
		if err := f.RemoveAll(filepath.Join(path, name)); err != nil {
			return err
		}
	}
	return f.FS.RemoveAll(path)
}

// crashRecorder copies its disk before each change to it while recordImages runs.
type crashRecorder struct {
	disk *simdisk.Disk

	mutex       sync.Mutex
	isRecording bool
	images      []crashImage
}

type crashImage struct {
	description string
	disk        *simdisk.Disk
	isPowerLoss bool
}

func newCrashRecorder(t *testing.T) (*crashRecorder, vfs.FS) {
	r := &crashRecorder{disk: simdisk.New(1 << 30)}
	require.NoError(t, fileio.CreateDirectory(r.disk, testExtraDisk))
	return r, stepwiseRemovalFS{errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.isRecording && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			r.images = append(r.images, crashImage{fmt.Sprintf("before change %d, to %s", len(r.images), operation.Path), r.disk.Clone(), false})
		}
		return nil
	}))}
}

// recordImages returns the disk after a kill, and after a power loss, at each step of operation.
func (r *crashRecorder) recordImages(operation func()) (images []crashImage) {
	r.mutex.Lock()
	r.isRecording = true
	r.mutex.Unlock()
	operation()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRecording = false
	for index, image := range r.images {
		unpowered := image.disk.Clone()
		unpowered.DropUnsynced(uint64(index))
		images = append(images, crashImage{"kill " + image.description, image.disk, false}, crashImage{"power loss " + image.description, unpowered, true})
	}
	return images
}

// startStorage opens the directories and the block store of a node. The caller runs the cleanups.
func startStorage(t *testing.T, fileSystem vfs.FS, name id.Node, dataDirectory string, extraDisks ...string) *process {
	t.Helper()
	p := &process{
		options: Options{DataDirectory: dataDirectory, ExtraDisks: extraDisks}, self: membership.Node{Name: name}, logger: slog.New(slog.DiscardHandler),
		exporter: &exporter{directory: unixSocketDirectory("/sockets")},
		environment: &Environment{
			FS: fileSystem, FindMountPoint: func(path string) string { return path },
			LockDirectory: func(path string) (io.Closer, error) {
				return io.NopCloser(nil), fileio.CreateDirectory(fileSystem, path)
			},
		},
	}
	p.credential.Store(&loadedCredential{})
	require.NoError(t, p.claimDirectories())
	require.Empty(t, p.directories.listFailures())
	require.NoError(t, p.directories.saveCatalogID("catalog"))
	require.NoError(t, p.directories.saveClusterVersion(version.MaxCluster))
	var err error
	p.blocks, err = blockstore.Open(blockstore.Config{FS: fileSystem, Directories: p.directories.listPoolDirectories(), PackBytes: 128 << 10, Logger: p.logger})
	require.NoError(t, err)
	p.addCleanup(p.blocks.Close)
	return p
}

func putTestBlocks(t *testing.T, p *process) (blocks []block.Block) {
	for index := range 16 {
		blocks = append(blocks, block.New(slices.Repeat([]byte{byte(index + 1)}, block.Size)))
		require.NoError(t, p.blocks.Put(t.Context(), blocks[index:], 1, blockstore.PutOptions{}))
	}
	return blocks
}

// requireStorageState restarts the node without the first copy of its disk list, and compares its disks and blocks.
func requireStorageState(t *testing.T, disk *simdisk.Disk, blocks []block.Block, expectedDiskCount int) {
	t.Helper()
	require.NoError(t, disk.RemoveAll(filepath.Join(testDataDirectory, diskListFileNames[0])))
	p := startStorage(t, disk, "n0", testDataDirectory)
	require.Len(t, p.blocks.GetUsage().Disks, expectedDiskCount)
	require.Zero(t, p.blocks.CountLosses())
	for _, stored := range blocks {
		_, err := p.blocks.GetEntry(stored.Hash)
		require.NoError(t, err)
	}
	require.NoError(t, p.runCleanups())
}

// repeatOnImages starts a node on each image, calls repeat, stops the node and calls check.
func repeatOnImages(t *testing.T, images []crashImage, repeat func(*process) error, check func(*testing.T, *simdisk.Disk)) {
	require.NotEmpty(t, images)
	for _, image := range images {
		t.Run(image.description, func(t *testing.T) {
			p := startStorage(t, image.disk, "n0", testDataDirectory)
			require.NoError(t, repeat(p))
			if !image.isPowerLoss { // A torn record counts as a possible loss.
				require.Zero(t, p.blocks.CountLosses())
			}
			require.NoError(t, p.runCleanups())
			check(t, image.disk)
		})
	}
}

func TestAddDiskCanBeRepeatedAfterACrashAtEachStep(t *testing.T) {
	recorder, fileSystem := newCrashRecorder(t)
	p := startStorage(t, fileSystem, "n0", testDataDirectory)
	blocks := putTestBlocks(t, p)
	addDisk := func(p *process) error { return p.addDisk(testExtraDisk) }
	images := recorder.recordImages(func() { require.NoError(t, addDisk(p)) })
	require.NoError(t, p.runCleanups())
	repeatOnImages(t, images, addDisk, func(t *testing.T, disk *simdisk.Disk) { requireStorageState(t, disk, blocks, 2) })
}

func TestRemoveDiskCanBeRepeatedAfterACrashAtEachStep(t *testing.T) {
	recorder, fileSystem := newCrashRecorder(t)
	p := startStorage(t, fileSystem, "n0", testDataDirectory)
	require.NoError(t, p.addDisk(testExtraDisk))
	blocks := putTestBlocks(t, p)
	require.Positive(t, p.blocks.GetUsage().Disks[1].PackBytes)
	removeDisk := func(p *process) error { return p.removeDisk(t.Context(), testExtraDisk, false) }
	images := recorder.recordImages(func() { require.NoError(t, removeDisk(p)) })
	require.NoError(t, p.runCleanups())
	repeatOnImages(t, images, removeDisk, func(t *testing.T, disk *simdisk.Disk) {
		requireStorageState(t, disk, blocks, 1)
		require.NoError(t, disk.Remove(testExtraDisk), "the removed disk is empty")
	})
}

func TestFirstStartCanBeRepeatedAfterACrashAtEachStep(t *testing.T) {
	recorder, fileSystem := newCrashRecorder(t)
	images := recorder.recordImages(func() {
		require.NoError(t, startStorage(t, fileSystem, "n0", testDataDirectory, testExtraDisk).runCleanups())
	})
	require.NotEmpty(t, images)
	for _, image := range images {
		t.Run(image.description, func(t *testing.T) {
			p := startStorage(t, image.disk, "n0", testDataDirectory, testExtraDisk)
			putTestBlocks(t, p)
			require.NoError(t, p.runCleanups())
		})
	}
}

func TestDiskChangesLeaveForeignFilesAlone(t *testing.T) {
	_, fileSystem := newCrashRecorder(t)
	p, other := startStorage(t, fileSystem, "n0", testDataDirectory), startStorage(t, fileSystem, "n1", "/other")
	defer func() { require.NoError(t, errors.Join(p.runCleanups(), other.runCleanups())) }()
	foreignPath := filepath.Join(testExtraDisk, "notes.tmp")
	require.NoError(t, fileio.ReplaceFile(fileSystem, foreignPath, nil))
	require.ErrorContains(t, p.addDisk(testExtraDisk), `it has "notes.tmp", and must be empty`)
	require.NoError(t, fileSystem.Remove(foreignPath))
	require.NoError(t, p.addDisk(testExtraDisk))
	require.NoError(t, p.removeDisk(t.Context(), testExtraDisk, false))

	// The other node has stored only its identity so far.
	disk, err := other.lockExtraDisk(testExtraDisk)
	require.NoError(t, err)
	require.NoError(t, other.directories.adoptDisk(disk))
	require.NoError(t, p.removeDisk(t.Context(), testExtraDisk, false))
	require.ErrorContains(t, p.addDisk(testExtraDisk), `it belongs to node "n1"`)
}
