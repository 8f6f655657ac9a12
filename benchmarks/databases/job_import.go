package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
)

// startImport copies an image of random bytes with nbdcopy: to the socket of a volume, or else to the device.
func startImport(_ context.Context, neighbor *run) (bulkJob, error) {
	imagePath, imageBytes, destination := filepath.Join(string(neighbor.directory), "image"), int64(neighbor.dataMiB)<<20, neighbor.storage.getDevicePath()
	if exported, isVolume := neighbor.storage.(neighborVolume); isVolume {
		destination = exported.attachment.NbdUri
	}
	var expectedSum []byte
	return bulkJob{
		prepare: func(context.Context) error {
			image, err := os.Create(imagePath)
			if err != nil {
				return err
			}
			hash := sha256.New()
			_, err = io.CopyN(io.MultiWriter(image, hash), rand.Reader, imageBytes)
			expectedSum = hash.Sum(nil)
			return errors.Join(err, image.Sync(), image.Close())
		},
		execute: func(ctx context.Context) error {
			_, err := runProgram(ctx, "nbdcopy", "--flush", imagePath, destination)
			return err
		},
		verify: func(ctx context.Context) error {
			hash := sha256.New()
			command := exec.CommandContext(ctx, "dd", "if="+neighbor.storage.getDevicePath(), "iflag=direct", "bs=1M", fmt.Sprint("count=", neighbor.dataMiB))
			command.Stdout = hash
			if err := command.Run(); err != nil {
				return fmt.Errorf("%s: %w", command, err)
			}
			if sum := hash.Sum(nil); !bytes.Equal(sum, expectedSum) {
				return fmt.Errorf("imported image has SHA-256 %x, expected %x", sum, expectedSum)
			}
			return nil
		},
	}, nil
}
