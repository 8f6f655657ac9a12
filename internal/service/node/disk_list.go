package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// diskListFileNames have equal content, because a node that forgot a disk would report its copies as absent.
var diskListFileNames = []string{"disks", "disks.copy"}

// diskList has the changes that commands have made to the extra disks of a node's flags, as absolute paths.
type diskList struct{ Added, Removed []string }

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
	paths := slices.Clone(flagPaths)
	for _, removed := range list.Removed {
		if paths = slices.DeleteFunc(paths, func(path string) bool { return isSamePath(path, removed) }); len(paths) < len(flagPaths) {
			s.logger.Warn("ignoring the --extra-disk of a removed disk; drop the flag, or run `varve node add-disk`", "directory", removed)
		} else if err := s.updateDiskList(removed, false, false); err != nil {
			s.logger.Warn("cannot update the list of removed disks", "error", err)
		}
		flagPaths = slices.Clone(paths)
	}
	for _, added := range list.Added {
		if !slices.ContainsFunc(paths, func(path string) bool { return isSamePath(path, added) }) {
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

// updateDiskList stores whether path is among the added disks, and whether it is among the removed ones.
func (s *directorySet) updateDiskList(path string, isAdded, isRemoved bool) error {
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
	list = diskList{setMember(list.Added, isAdded), setMember(list.Removed, isRemoved)}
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
		for _, name := range identityFileNames {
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
