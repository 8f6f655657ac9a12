package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// diskListFileNames have equal content, because a node that forgot a disk would report its copies as absent.
var diskListFileNames = []string{"disks", "disks.copy"}

// maxRemovedDiskCount bounds diskList.Removed.
const maxRemovedDiskCount = 64

// diskList has the changes that commands have made to the extra disks of a node's flags, as absolute paths.
type diskList struct {
	Added []string
	// Removed lets a repeated removal succeed. It is ordered by age.
	Removed []string
	// IgnoredFlags are the removed disks that every start since has had a flag for.
	IgnoredFlags []string
}

func containsPath(paths []string, absolutePath string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return isSamePath(path, absolutePath) })
}

func (s *directorySet) openDataFile(name string) catalog.CacheFile {
	return catalog.CacheFile{FS: s.data.fileSystem, Path: filepath.Join(s.data.path, name)}
}

// isSamePath compares path, which may be relative, with an absolute one.
func isSamePath(path, absolutePath string) bool {
	resolved, err := filepath.Abs(path)
	return err == nil && resolved == absolutePath
}

// resolveExtraDisks applies the stored changes to flagPaths. A flag that was dropped may name a new disk later.
func (s *directorySet) resolveExtraDisks(flagPaths []string) ([]string, error) {
	list, err := s.loadDiskList()
	if err != nil {
		return nil, fmt.Errorf("read the list of added disks: %w", err)
	}
	s.flagPaths = flagPaths
	ignoredCount, paths, hasOutdatedCopy := len(list.IgnoredFlags), slices.Clone(flagPaths), s.hasDifferentDiskLists()
	list.IgnoredFlags = slices.DeleteFunc(list.IgnoredFlags, func(ignored string) bool { return !containsPath(flagPaths, ignored) })
	if len(list.IgnoredFlags) < ignoredCount || hasOutdatedCopy {
		if err := s.saveDiskList(list); err != nil {
			s.logger.Warn("cannot update the list of added and removed disks", "error", err)
		}
	}
	for _, ignored := range list.IgnoredFlags {
		paths = slices.DeleteFunc(paths, func(path string) bool { return isSamePath(path, ignored) })
		s.logger.Warn("ignoring the --extra-disk of a removed disk; to use the disk with its files again, restart once without the flag", "directory", ignored)
	}
	for _, added := range list.Added {
		if !containsPath(paths, added) {
			paths = append(paths, added)
		}
	}
	return paths, nil
}

func (s *directorySet) wasRemoved(path string) (bool, error) {
	list, err := s.loadDiskList()
	return slices.Contains(list.Removed, path), err
}

// loadDiskList returns the first copy that has a disk. It fails only if no copy is readable.
func (s *directorySet) loadDiskList() (list diskList, _ error) {
	var failures []error
	for _, name := range diskListFileNames {
		if err := s.openDataFile(name).Load(&list, s.logger); err != nil {
			failures = append(failures, err)
		} else if len(list.Added)+len(list.Removed) > 0 {
			break
		}
	}
	if len(failures) == len(diskListFileNames) {
		return diskList{}, errors.Join(failures...)
	}
	return list, nil
}

// hasDifferentDiskLists reports whether both copies are readable and differ, as after a crash in saveDiskList.
func (s *directorySet) hasDifferentDiskLists() bool {
	var first, second diskList
	err := errors.Join(s.openDataFile(diskListFileNames[0]).Load(&first, s.logger), s.openDataFile(diskListFileNames[1]).Load(&second, s.logger))
	return err == nil && !reflect.DeepEqual(first, second)
}

// updateDiskList stores that path was added or, unless isAdded, removed.
func (s *directorySet) updateDiskList(path string, isAdded bool) error {
	list, err := s.loadDiskList()
	if err != nil {
		return err
	}
	setMember := func(paths []string, isMember bool) []string {
		if paths = slices.DeleteFunc(paths, func(other string) bool { return other == path }); isMember {
			return append(paths, path)
		}
		return paths
	}
	removed := setMember(list.Removed, !isAdded)
	return s.saveDiskList(diskList{
		Added: setMember(list.Added, isAdded), Removed: removed[max(len(removed)-maxRemovedDiskCount, 0):],
		IgnoredFlags: setMember(list.IgnoredFlags, !isAdded && containsPath(s.flagPaths, path)),
	})
}

func (s *directorySet) saveDiskList(list diskList) error {
	for _, name := range diskListFileNames {
		if err := s.openDataFile(name).Save(list); err != nil {
			return err
		}
	}
	return nil
}

func (s *directorySet) listPoolDirectories() (directories []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, disk := range s.listDirectories() {
		directories = append(directories, filepath.Join(disk.path, poolDirectoryName))
	}
	return directories
}

func (s *directorySet) findExtraDisk(absolutePath string) *ownedDirectory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, disk := range s.extraDisks {
		if isSamePath(disk.path, absolutePath) {
			return disk
		}
	}
	return nil
}

// adoptDisk stores the identity of a disk, and lists it.
func (s *directorySet) adoptDisk(disk *ownedDirectory) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	disk.identity.LayoutVersion = s.data.identity.LayoutVersion
	if err := disk.saveIdentity(s.catalogID); err != nil {
		return err
	}
	s.extraDisks = append(s.extraDisks, disk)
	return nil
}

// releaseDisk unlocks a disk that the block store does not use. One without a pool directory loses its identity too, so any node can take it.
func (s *directorySet) releaseDisk(disk *ownedDirectory) error {
	s.mutex.Lock()
	s.extraDisks = slices.DeleteFunc(s.extraDisks, func(other *ownedDirectory) bool { return other == disk })
	s.mutex.Unlock()
	if _, err := disk.fileSystem.Stat(filepath.Join(disk.path, poolDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		for _, name := range listIdentityEntries() {
			_ = disk.fileSystem.Remove(filepath.Join(disk.path, name)) // This node can add the disk again beside them.
		}
	}
	return disk.unlock()
}

func (s *directorySet) unlockAddedDisks() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, disk := range s.extraDisks {
		err = errors.Join(err, disk.unlock())
	}
	return err
}
