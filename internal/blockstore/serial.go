package blockstore

import (
	"errors"
	"io/fs"
)

const serialName = "SERIAL"

// WriteSerial stores serial durably on every disk that accepts it, and fails if none does. A caller
// that keeps a rising serial elsewhere too can then recognize an older image of a disk.
// Calls must not overlap.
func (s *Store) WriteSerial(serial uint64) error {
	return s.replaceFileOnDisks(serialName, fileHeader{checkpointNumber: serial})
}

// replaceFileOnDisks fails only if no readable disk accepts the file.
func (s *Store) replaceFileOnDisks(name string, header fileHeader) error {
	var failures []error
	for _, d := range s.disks {
		err := d.getReadFailure()
		if err == nil {
			err = d.writeHeaderFile(name, header)
		}
		if err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) < len(s.disks) {
		return nil
	}
	return errors.Join(failures...)
}

// ReadSerial returns the lowest serial of the disks that have one. It returns zero if none has, or one cannot be read.
func (s *Store) ReadSerial() (lowest uint64) {
	for _, d := range s.disks {
		header, err := d.readHeaderFile(serialName)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return 0
		case lowest == 0 || header.checkpointNumber < lowest:
			lowest = header.checkpointNumber
		}
	}
	return lowest
}
