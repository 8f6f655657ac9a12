package hashindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	manifestName       = "MANIFEST"
	manifestMagic      = "VARVEIDX"
	manifestHeaderSize = len(manifestMagic) + 4
	formatVersion      = 1
)

// checkpoint describes the index at one call of Freeze.
type checkpoint struct {
	_         struct{} `cbor:",toarray"`
	LiveCount uint64
	Metadata  []byte
}

type manifest struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint checkpoint
	Runs       []runDescriptor
}

type runDescriptor struct {
	_           struct{} `cbor:",toarray"`
	FirstPrefix uint64
	InputCount  uint16
	Segments    []segmentDescriptor
}

func encodeManifest(state checkpoint, runs []run) ([]byte, error) {
	content := manifest{Checkpoint: state}
	for _, r := range runs {
		descriptor := runDescriptor{FirstPrefix: r.firstPrefix, InputCount: uint16(r.inputCount)}
		for _, s := range r.segments {
			descriptor.Segments = append(descriptor.Segments, s.segmentDescriptor)
		}
		content.Runs = append(content.Runs, descriptor)
	}
	body, err := cbor.Marshal(content)
	return frameManifest(formatVersion, body), err
}

func frameManifest(version uint32, body []byte) []byte {
	data := append(binary.LittleEndian.AppendUint32([]byte(manifestMagic), version), body...)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// parseManifest returns runs whose segments are not open yet.
func parseManifest(data []byte) (checkpoint, []run, error) {
	end := len(data) - crc32.Size
	if end < manifestHeaderSize || string(data[:len(manifestMagic)]) != manifestMagic ||
		binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return checkpoint{}, nil, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, manifestName)
	}
	if version := binary.LittleEndian.Uint32(data[len(manifestMagic):]); version != formatVersion {
		return checkpoint{}, nil, fmt.Errorf("%w %d: this release reads version %d", ErrUnknownVersion, version, formatVersion)
	}
	var content manifest
	if err := cbor.Unmarshal(data[manifestHeaderSize:end], &content); err != nil {
		return checkpoint{}, nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, manifestName, err)
	}
	runs := make([]run, len(content.Runs))
	for i, descriptor := range content.Runs {
		runs[i] = run{firstPrefix: descriptor.FirstPrefix, inputCount: int(descriptor.InputCount)}
		isValid := i+runs[i].inputCount < len(runs)
		for j, s := range descriptor.Segments {
			isValid = isValid && s.EntryCount > 0 && s.Bounds.First <= s.Bounds.Last &&
				(j == 0 || descriptor.Segments[j-1].Bounds.Last < s.Bounds.First)
			runs[i].segments = append(runs[i].segments, &segment{segmentDescriptor: s})
		}
		if !isValid {
			return checkpoint{}, nil, fmt.Errorf("%w: run %d of %s is malformed", ErrCorrupt, i, manifestName)
		}
	}
	return content.Checkpoint, runs, nil
}

// readManifest returns an empty index if there is no manifest.
func readManifest(config Config) (checkpoint, []run, error) {
	file, err := config.FS.Open(config.getPath(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint{}, nil, nil
	} else if err != nil {
		return checkpoint{}, nil, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return checkpoint{}, nil, err
	}
	return parseManifest(data)
}

// writeManifest makes the current runs durable, and then removes the segments that they replace.
func (x *Index) writeManifest() error {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	x.mutex.RLock()
	state, runs, obsolete := x.flushed, x.current.runs, x.obsoleteNames
	x.mutex.RUnlock()
	data, err := encodeManifest(state, runs)
	if err != nil {
		return err
	}
	// The names of new segments must be durable before the manifest that lists them.
	if err := fileio.SyncDirectory(x.config.FS, x.config.Directory); err != nil {
		return err
	}
	if err := fileio.ReplaceFile(x.config.FS, x.config.getPath(manifestName), data); err != nil {
		return err
	}
	x.writtenBytes.Add(uint64(len(data)))
	x.mutex.Lock()
	x.obsoleteNames = x.obsoleteNames[len(obsolete):]
	x.mutex.Unlock()
	for _, name := range obsolete {
		err = errors.Join(err, x.config.removeSegmentFile(name))
	}
	return err
}

// removeUnlistedSegments removes the files that a crash left behind.
func removeUnlistedSegments(config Config, runs []run) error {
	isListed := map[string]bool{}
	for s := range listSegments(runs) {
		isListed[s.getName()] = true
	}
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return err
	}
	// After a process crash, the manifest on the disk may still be the previous one.
	if err := fileio.SyncDirectory(config.FS, config.Directory); err != nil {
		return err
	}
	for _, directory := range config.OverflowDirectories {
		overflowNames, _ := config.FS.List(directory) // Most do not exist, and a file that remains does no harm.
		names = append(names, overflowNames...)
	}
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) && !isListed[name] {
			err = errors.Join(err, config.removeSegmentFile(name))
		}
	}
	return err
}
