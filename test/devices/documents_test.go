package devices

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// documentVolume is an ext4 volume with copies of Go source files.
type documentVolume struct {
	mountedFileSystem
	t         *testing.T
	cluster   *harness.Cluster
	name      string
	documents [][]byte
}

func createDocumentVolume(t *testing.T, cluster *harness.Cluster, name string) *documentVolume {
	const documentCount = 1500
	v := &documentVolume{mountedFileSystem: createExt4(t, cluster, name, "a-0"), t: t, cluster: cluster, name: name}
	paths, err := filepath.Glob(filepath.Join(strings.TrimSpace(harness.RunProgram(t, "go", "env", "GOROOT")), "src", "*", "*.go"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(paths), documentCount)
	v.runScript("mkdir documents")
	for index, path := range paths[:documentCount] {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(getDocumentPath(v.directory, index), content, 0o644))
		v.documents = append(v.documents, content)
	}
	v.syncFileSystem()
	return v
}

func getDocumentPath(directory string, index int) string {
	return filepath.Join(directory, "documents", strconv.Itoa(index))
}

// runScript runs a shell script in the root directory of the file system.
func (v *documentVolume) runScript(script string) {
	harness.RunProgram(v.t, "env", "--chdir", v.directory, "sh", "-ec", script)
}

func (v *documentVolume) syncFileSystem() { v.runScript("sync --file-system .") }

// encryption describes how encryptDocuments changes each file.
type encryption struct {
	// usesCopy writes a new file and deletes the original, instead of overwriting it.
	usesCopy, usesFsync bool
	// prefixLength, if not zero, limits the encryption to the start of the file.
	prefixLength int
	delay        time.Duration
}

func (e encryption) encryptDocuments(v *documentVolume) {
	key, err := aes.NewCipher(harness.GenerateBytes(32))
	require.NoError(v.t, err)
	stream := cipher.NewCTR(key, harness.GenerateBytes(aes.BlockSize))
	for index, content := range v.documents {
		if e.prefixLength > 0 {
			content = content[:min(len(content), e.prefixLength)]
		}
		ciphertext := make([]byte, len(content))
		stream.XORKeyStream(ciphertext, content)
		path, suffix := getDocumentPath(v.directory, index), ""
		if e.usesCopy {
			suffix = ".encrypted"
		}
		file, err := os.OpenFile(path+suffix, os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(v.t, err)
		_, err = file.Write(ciphertext)
		require.NoError(v.t, err)
		if e.usesFsync {
			require.NoError(v.t, file.Sync())
		}
		require.NoError(v.t, file.Close())
		if e.usesCopy {
			require.NoError(v.t, os.Remove(path))
		}
		time.Sleep(e.delay)
	}
}

// countIntactDocuments mounts volume and counts the files that have their original content.
func (v *documentVolume) countIntactDocuments(volume string) (count int) {
	f := mountDevice(v.t, attachDevice(v.t, v.cluster, volume, "a-1"), "rw")
	for index, expected := range v.documents {
		if actual, err := os.ReadFile(getDocumentPath(f.directory, index)); err == nil && bytes.Equal(expected, actual) {
			count++
		}
	}
	return count
}
