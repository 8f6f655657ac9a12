package testbed

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"
)

// Patterns of files in a data directory, for FlipBits.
const (
	PackFiles  = "pool/*.pack"
	IndexFiles = "pool/index/*"
	LogFiles   = "log/*.log"
)

func (n *Node) getCopyPath() string { return filepath.Join(n.directory, "older-copy") }

// DeleteData empties the data directories of nodes that are down.
func (c *Cluster) DeleteData(nodes ...*Node) {
	for _, node := range nodes {
		require.NoError(c.t, os.RemoveAll(node.DataDirectory))
	}
}

// SaveData copies the data directories of nodes that are down, for RollBackData.
func (c *Cluster) SaveData(nodes ...*Node) {
	for _, node := range nodes {
		c.replaceDirectory(node.getCopyPath(), node.DataDirectory)
	}
}

// RollBackData replaces the data directories of nodes that are down by their last saved copies, or by empty ones.
func (c *Cluster) RollBackData(nodes ...*Node) {
	for _, node := range nodes {
		c.replaceDirectory(node.DataDirectory, node.getCopyPath())
	}
}

func (c *Cluster) replaceDirectory(destination, source string) {
	require.NoError(c.t, errors.Join(os.MkdirAll(source, 0o700), os.MkdirAll(filepath.Dir(destination), 0o700), os.RemoveAll(destination)))
	runProgram(c.t, "", "cp", "--archive", "--sparse=always", source, destination)
	if c.options.DataMode != "" { // CutPower must not turn the copy into a partial one, which a node refuses.
		runProgram(c.t, "", "sync", "--file-system", destination)
	}
}

// FlipBits inverts bitCount random bits in each file that matches pattern, and returns
// the number of files that it changed. The node may be running.
func (c *Cluster) FlipBits(node *Node, pattern string, bitCount int, random *rand.Rand) (fileCount int) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	require.NoError(c.t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		require.NoError(c.t, err)
		content, err := io.ReadAll(file)
		require.NoError(c.t, err)
		if content = bytes.TrimRight(content, "\x00"); len(content) > 0 { // Preallocated space is never read.
			fileCount++
			for range bitCount {
				offset := random.IntN(len(content))
				_, err := file.WriteAt([]byte{content[offset] ^ 1<<random.IntN(8)}, int64(offset))
				require.NoError(c.t, err)
			}
		}
		require.NoError(c.t, file.Close())
	}
	return fileCount
}

func (c *Cluster) listPackPaths() (allPaths []string) {
	for _, node := range c.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, PackFiles))
		require.NoError(c.t, err)
		allPaths = append(allPaths, paths...)
	}
	return allPaths
}

// IsInPacks reports whether any pack file holds content, which must be incompressible.
func (c *Cluster) IsInPacks(content []byte) bool {
	return slices.ContainsFunc(c.listPackPaths(), func(path string) bool {
		pack, err := os.ReadFile(path)
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(c.t, err)
		}
		return bytes.Contains(pack, content)
	})
}

// MeasurePackBytes returns the total size of all pack files, as the file systems report it.
func (c *Cluster) MeasurePackBytes() (totalBytes int64) {
	for _, path := range c.listPackPaths() {
		if info, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(c.t, err)
			totalBytes += info.Size()
		}
	}
	return totalBytes
}
