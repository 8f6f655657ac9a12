package logstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// The names and magic strings of format version 1.
const (
	legacyBootsName     = "boots"
	legacyBootsMagic    = "VARVEBTS"
	legacyCountsName    = "counts"
	legacyManifestName  = "files"
	legacyManifestMagic = "VARVEFLS"
	legacyReservePrefix = "reserve."
	unreadableSuffix    = ".unreadable"
	// hiddenBootsName is the name of legacyBootsName during the conversion.
	hiddenBootsName = legacyBootsName + ".converting"
)

// converter moves a log of format version 1 into the superblock. Its files are only renamed, and are read in their format until their reuse.
//
// An older release that finds no legacyBootsName counts all earlier segments as lost. So that name goes first, and a rollback at any
// point proves no absence. It leaves the superblock and its files alone, so the next upgrade has the records of both releases.
type converter struct{ *loader }

// legacyLog is the content of the side files of format version 1.
type legacyLog struct {
	// boots is empty if there is a loss.
	boots  []id.Boot
	counts map[generation]uint32
	// hasManifest and hasCounts mean that a deleted file and a destroyed end show.
	hasManifest, hasCounts bool
}

func parseLegacyFileName(name string) (number uint32, isValid bool) {
	return parseFileName(strings.TrimSuffix(name, unreadableSuffix), "")
}

func isLegacyLogFile(name string) bool {
	_, isValid := parseLegacyFileName(name)
	return isValid
}

func isLegacySideFile(name string) bool {
	return slices.ContainsFunc([]string{legacyBootsName, legacyCountsName, legacyManifestName, legacyReservePrefix},
		func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func (c *converter) convertDirectory() error {
	names, err := c.listNames()
	if err != nil {
		return err
	}
	// If an older release has run since an interrupted conversion, the files that were not renamed are its own again.
	if !slices.Contains(names, legacyBootsName) && len(c.listPendingRenames(names)) > 0 {
		if err := c.finishConversion(); err != nil {
			return err
		}
		if names, err = c.listNames(); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(names, isLegacyLogFile) && !slices.ContainsFunc(names, isLegacySideFile) {
		return nil
	}
	legacy, err := c.readLegacyLog(names)
	if err != nil {
		return err
	}
	next, emptyNames, err := c.addLegacyFiles(legacy, names)
	if err != nil {
		return err
	}
	if wasDeleted, err := c.reserveSuperblock(len(next.files), names, emptyNames); err != nil {
		return err
	} else if wasDeleted {
		return c.convertDirectory()
	}
	if slices.Contains(names, legacyBootsName) {
		if err := c.config.FS.Rename(c.directory.getPath(legacyBootsName), c.directory.getPath(hiddenBootsName)); err != nil {
			return err
		}
	}
	if err := c.directory.syncNames(); err != nil {
		return err
	}
	if err := c.copies.write(next, 0); err != nil {
		return err
	}
	c.config.Logger.Info("converted the log to a new format; an older release would start without its records", "directory", c.config.Directory)
	return c.finishConversion()
}

// readSideFile returns nil for a missing file.
func (c *converter) readSideFile(name string) (content []byte, err error) {
	err = c.retryMediaErrors(name, func() (err error) {
		content, err = c.directory.readSmallFile(name, false)
		return err
	})
	if c.mayIgnore(err) {
		return nil, nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, describeUnreadableFile(name, err)
	}
	return content, nil
}

func describeUnreadableFile(name string, err error) error {
	if !fileio.IsMediaError(err) {
		return fmt.Errorf("%s: %w", name, err)
	}
	return fmt.Errorf("cannot convert the log: read %s: %w; repair the disk", name, err)
}

// readEnvelope returns nil for a corrupt file too.
func (c *converter) readEnvelope(name, magic string) ([]byte, error) {
	encoded, err := c.readSideFile(name)
	if err != nil {
		return nil, err
	}
	content, err := decodeEnvelope(magic, legacyVersion, encoded)
	if errors.Is(err, ErrUnknownFormat) {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return content, nil
}

func (c *converter) readLegacyLog(names []string) (legacy legacyLog, err error) {
	bootsName := hiddenBootsName
	if slices.Contains(names, legacyBootsName) {
		bootsName = legacyBootsName
	}
	boots, bootsErr := c.readEnvelope(bootsName, legacyBootsMagic)
	manifest, manifestErr := c.readEnvelope(legacyManifestName, legacyManifestMagic)
	counts, countsErr := c.readSideFile(legacyCountsName)
	if err := errors.Join(bootsErr, manifestErr, countsErr); err != nil {
		return legacy, err
	}
	for legacy.hasCounts = len(boots)%8 != 0; len(boots) >= 8; boots = boots[8:] { // One byte after the boots makes the counts required.
		legacy.boots = append(legacy.boots, id.Boot(byteOrder.Uint64(boots)))
	}
	// Release 0.2.0 and earlier leave the manifest of a later one outdated.
	legacy.hasManifest = len(legacy.boots) > 0 && len(manifest) >= 8 && id.Boot(byteOrder.Uint64(manifest)) == legacy.boots[len(legacy.boots)-1]
	var areCountsComplete bool
	legacy.counts, areCountsComplete = decodeLegacyCounts(counts)
	if legacy.hasCounts && !areCountsComplete ||
		legacy.hasManifest && slices.ContainsFunc(strings.Fields(string(manifest[8:])), func(name string) bool { return !slices.Contains(names, name) }) {
		c.config.Logger.Error("a log file or the entry counts are missing; earlier segments count as lost on this node", "directory", c.config.Directory)
		legacy.boots = nil
	}
	return legacy, nil
}

// addLegacyFiles returns the superblock with the boots and files of legacy, and the files that may be deleted to make room for it.
func (c *converter) addLegacyFiles(legacy legacyLog, names []string) (next superblock, emptyNames []string, err error) {
	next = c.copies.stored
	if next.HasDiscardedRecords {
		next.HasDiscardedRecords, next.LostThrough = false, next.Start
	}
	next.Start++
	for _, name := range names {
		number, isLogFile := parseLegacyFileName(name)
		if !isLogFile {
			continue
		}
		c.lastFileNumber++
		record := fileRecord{Number: c.lastFileNumber, Key: number, State: recordClosed, IsLegacy: true, WasUnreadable: strings.HasSuffix(name, unreadableSuffix)}
		if !record.WasUnreadable { // The boots already lack those that such a file matters to.
			salt, isEmpty, err := c.readLegacySalt(name, legacy.counts)
			if errors.Is(err, ErrCorrupt) || c.mayIgnore(err) {
				c.config.Logger.Error("a log file is corrupt; earlier segments count as lost on this node", "file", c.directory.getPath(name))
				legacy.boots = nil
			} else if err != nil {
				return next, nil, describeUnreadableFile(name, err)
			}
			record.Generation, record.End, record.Start = salt, legacy.counts[salt], next.Start
			if isEmpty && record.End == 0 && !legacy.hasManifest {
				emptyNames = append(emptyNames, name)
			}
		}
		next.files = append(slices.Clip(next.files), record)
	}
	var boots []bootRecord
	for _, boot := range legacy.boots {
		boots = append(boots, bootRecord{ID: boot, Start: next.Start, IsUnproven: !legacy.hasCounts || !legacy.hasManifest})
	}
	next.addBoots(boots...)
	return next, emptyNames, nil
}

// readLegacySalt returns ErrCorrupt, and the salt of any entry, if the header is invalid.
func (c *converter) readLegacySalt(name string, counts map[generation]uint32) (salt generation, isEmpty bool, err error) {
	file := &logFile{path: c.directory.getPath(name)}
	if err := c.retryMediaErrors(name, func() error { return file.open(&c.config) }); err != nil {
		return 0, false, err
	}
	defer func() { _ = file.close() }() // Nothing was written.
	size := int(min(file.identity.Size(), fileSizeLimit))
	var content fileContent
	readErr := c.retryMediaErrors(name, func() (err error) {
		content, err = file.readContent(size)
		return err
	})
	if err = readErr; fileio.IsMediaError(err) {
		ctx, cancel := context.WithTimeout(context.Background(), partialLoadTimeout)
		defer cancel()
		content, err = file.readPages(ctx, size)
	}
	if err != nil {
		return 0, false, err
	}
	if salt, err = decodeLegacyHeader(content.data); err == nil {
		return salt, scanLegacyFile(fileRecord{Generation: salt}, content, func(entry, int) {}).verdict == verdict{}, nil
	} else if slices.Contains(content.failedOffsets, 0) {
		return 0, false, readErr
	}
	return findLegacySalt(content.data, counts), false, err
}

// reserveSuperblock takes the space for fileCount files before the log is changed. If the disk is full, it deletes what the older release does not need.
func (c *converter) reserveSuperblock(fileCount int, names, emptyNames []string) (wasDeleted bool, err error) {
	if err = c.copies.write(c.copies.stored, max(1, fileCount)); !errors.Is(err, unix.ENOSPC) {
		return false, err
	}
	unneeded := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, legacyReservePrefix) })
	if unneeded = append(unneeded, emptyNames...); len(unneeded) > 0 {
		return true, c.directory.removeDurably(unneeded[0])
	}
	return false, fmt.Errorf("the conversion of the log needs %s of free space; the log is unchanged, so free that or run the previous release: %w",
		units.FormatBytes(uint64(len(superblockNames)*computeSuperblockSize(fileCount))), err)
}

// listPendingRenames maps the old names of the files that the superblock already lists to their new ones.
func (c *converter) listPendingRenames(names []string) map[string]string {
	renames := map[string]string{}
	for _, record := range c.copies.stored.files {
		newName := formatFileName(record.Number)
		if !record.IsLegacy || slices.Contains(names, newName) {
			continue
		}
		for _, name := range names {
			if number, isLogFile := parseLegacyFileName(name); isLogFile && number == record.Key && strings.HasSuffix(name, unreadableSuffix) == record.WasUnreadable {
				renames[name] = newName
			}
		}
	}
	return renames
}

// finishConversion deletes the side files before it renames a file, so that they are never converted without their files.
func (c *converter) finishConversion() error {
	names, err := c.listNames()
	if err != nil {
		return err
	}
	// Only one copy may have the files yet.
	if err := c.copies.write(c.copies.stored, 0); err != nil {
		return err
	}
	if err := c.directory.removeDurably(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isLegacySideFile(name) })...); err != nil {
		return err
	}
	for name, newName := range c.listPendingRenames(names) {
		if err := c.config.FS.Rename(c.directory.getPath(name), c.directory.getPath(newName)); err != nil {
			return err
		}
	}
	return c.directory.syncNames()
}
