// Package config reads and writes the two configuration files: join.yaml, which
// every node of a cluster receives, and config.yaml, which clients use.
//
// Invariants:
//   - The key of the certificate authority is only in authority.yaml, which is a client configuration too.
//   - Files are private to their owner and are replaced atomically.
package config

import (
	"errors"
	"fmt"
	"io"
	"os"

	"sigs.k8s.io/yaml"

	"github.com/varve-storage/varve/internal/sys/atomicfile"
)

const (
	// FormatVersion is the version of both file formats.
	FormatVersion = 1

	maxFileSize = 4 << 20
)

// ReadFile decodes the YAML file at path into document, rejecting unknown fields and versions.
func ReadFile(path string, document any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if len(content) > maxFileSize {
		return fmt.Errorf("file exceeds the limit of %d bytes", maxFileSize)
	}
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err := yaml.Unmarshal(content, &header); err != nil {
		return err
	}
	if header.FormatVersion == 0 {
		return errors.New("format_version is missing")
	}
	if header.FormatVersion != FormatVersion {
		return fmt.Errorf("format_version is %d, but this release reads only version %d", header.FormatVersion, FormatVersion)
	}
	return yaml.UnmarshalStrict(content, document)
}

// WriteFile encodes document as YAML, followed by comments, and durably and atomically replaces the file at path, with mode 0600.
func WriteFile(path string, document any, comments ...string) error {
	content, err := yaml.Marshal(document)
	if err != nil {
		return err
	}
	for _, comment := range comments {
		content = fmt.Appendf(content, "# %s\n", comment)
	}
	return atomicfile.Write(path, content)
}
