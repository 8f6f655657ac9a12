package testbed

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/testenv"
)

// mountSmallDisk puts the data directory of node on a file system of Options.DiskBytes.
func (c *Cluster) mountSmallDisk(node *Node) {
	RequireNamespaces(c.t)
	mountPoint := filepath.Dir(node.DataDirectory)
	require.NoError(c.t, os.Mkdir(mountPoint, 0o700))
	if diskType := cmp.Or(c.options.DiskType, "tmpfs"); diskType == "tmpfs" {
		require.NoError(c.t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, fmt.Sprintf("size=%d", c.options.DiskBytes)))
	} else {
		imagePath := mountPoint + ".img"
		require.NoError(c.t, errors.Join(os.WriteFile(imagePath, nil, 0o600), os.Truncate(imagePath, int64(c.options.DiskBytes))))
		runProgram(c.t, "", testenv.RequireProgram(c.t, "mkfs."+diskType), "-q", imagePath)
		device := attachLoopDevice(c.t, imagePath)
		require.NoError(c.t, errors.Join(unix.Mount(device.Name(), mountPoint, diskType, 0, ""), device.Close()))
	}
	c.t.Cleanup(func() { require.NoError(c.t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
}

func (n *Node) getForeignFilePath() string { return n.DataDirectory + ".foreign" }

// FillDisks takes all free space on the disks of nodes, as another program would.
func (c *Cluster) FillDisks(nodes ...*Node) {
	require.NotZero(c.t, c.options.DiskBytes, "FillDisks needs Options.DiskBytes")
	zeros := make([]byte, 1<<20)
	for _, node := range nodes {
		file, err := os.OpenFile(node.getForeignFilePath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(c.t, err)
		// Writeback returns the blocks that delayed allocation had reserved for metadata.
		for _, length := range []int{len(zeros), 4096} {
			for err == nil {
				_, err = file.Write(zeros[:length])
			}
			require.ErrorIs(c.t, err, unix.ENOSPC)
			err = file.Sync()
		}
		require.NoError(c.t, file.Close())
	}
}

// FreeDisks undoes FillDisks.
func (c *Cluster) FreeDisks(nodes ...*Node) {
	for _, node := range nodes {
		require.NoError(c.t, os.Remove(node.getForeignFilePath()))
	}
}
