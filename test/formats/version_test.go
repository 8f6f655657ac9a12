package formats

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/service/config"
)

const unknownVersion = 99

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// setEnvelopeVersion edits a magic string of 8 bytes, a version, any content and a checksum.
func setEnvelopeVersion(_ string, envelope []byte) {
	end := len(envelope) - crc32.Size
	binary.LittleEndian.PutUint32(envelope[8:], unknownVersion)
	binary.LittleEndian.PutUint32(envelope[end:], crc32.Checksum(envelope[:end], checksumTable))
}

func setPackVersion(name string, content []byte) { setEnvelopeVersion(name, content[:32]) }

func setLogVersion(name string, content []byte) {
	setEnvelopeVersion(name, content[:24])
	setEnvelopeVersion(name, content[2048:][:24])
}

func setCatalogValueVersion(name string, content []byte) {
	content[crc32.Size] = unknownVersion
	binary.LittleEndian.PutUint32(content, crc32.Checksum(append([]byte(name), content[crc32.Size:]...), checksumTable))
}

// computeFileDigests maps the path of each file in directory that matches one of patterns to its digest.
func computeFileDigests(t *testing.T, directory string, patterns ...string) map[string]string {
	digests := map[string]string{}
	for _, pattern := range patterns {
		for _, path := range listFiles(t, directory, pattern) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			digests[path] = computeDigest(content)
		}
	}
	return digests
}

func listFiles(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return paths
}

// editFile changes the file at path until the test ends.
func editFile(t *testing.T, path string, edit func(fileName string, content []byte)) {
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.WriteFile(path, original, 0o600)) })
	content := bytes.Clone(original)
	edit(filepath.Base(path), content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestNodeRefusesUnknownVersionAndKeepsItsFiles(t *testing.T) {
	cluster := extractFixture(t, listFixtures(t)[0]).main
	directory := cluster.getDataDirectory(0)
	for name, format := range map[string]struct {
		pattern    string
		setVersion func(fileName string, content []byte)
	}{
		"identity":    {"identity", setCatalogValueVersion},
		"revocations": {"revocations", setCatalogValueVersion},
		"voter state": {"catalog/state", setCatalogValueVersion},
		"incarnation": {"catalog/replica/incarnation", setCatalogValueVersion},
		"members":     {"membership/members", setCatalogValueVersion},
		"log":         {"log/*.log", setLogVersion},
		"boots":       {"log/boots", setEnvelopeVersion},
		"pack":        {"pool/*.pack", setPackVersion},
		"label":       {"pool/LABEL", setPackVersion},
		"hash index":  {"pool/index/MANIFEST", setEnvelopeVersion},
	} {
		t.Run(name, func(t *testing.T) {
			editFile(t, listFiles(t, directory, format.pattern)[0], format.setVersion)
			patterns := []string{format.pattern, "log/*.log", "pool/*.pack", "pool/index/*.segment", "catalog/replica/member/wal/*.wal"}
			expected := computeFileDigests(t, directory, patterns...)

			require.Contains(t, cluster.RequireFailure(t, 1, cluster.getNodeArguments(0)...), "format version 99")
			require.Subset(t, computeFileDigests(t, directory, patterns...), expected)
		})
	}
}

func TestCommandsRefuseFilesOfUnknownVersion(t *testing.T) {
	f := extractFixture(t, listFixtures(t)[0])
	editFile(t, f.getBackupPath(), func(_ string, content []byte) { setCatalogValueVersion("backup", content) })
	require.Contains(t, f.main.RequireFailure(t, 1, f.getRestoreArguments(0)...), "format version 99")

	for fileName, arguments := range map[string][]string{config.JoinFileName: f.main.getNodeArguments(0), config.ClientFileName: {"volume", "list"}} {
		editFile(t, filepath.Join(f.main.Directory, fileName), func(_ string, content []byte) {
			copy(content, bytes.Replace(content, []byte("format_version: 1"), []byte("format_version: 9"), 1))
		})
		require.Contains(t, f.main.RequireFailure(t, 1, arguments...), "format_version is 9")
	}
}

func TestCatalogRecordOfUnknownVersionStopsCollection(t *testing.T) {
	f := extractFixture(t, listFixtures(t)[0])
	editFile(t, f.getBackupPath(), func(_ string, content []byte) {
		backup, err := catalog.DecodeBackup(content)
		require.NoError(t, err)
		for _, entry := range backup.Entries {
			if strings.HasPrefix(entry.Key, "snapshot/") {
				setCatalogValueVersion(entry.Key, entry.Value)
			}
		}
		edited, err := catalog.EncodeBackup(backup)
		require.NoError(t, err)
		require.Len(t, edited, copy(content, edited))
	})
	f.restoreBackup(t)
	f.main.startProcesses(t)
	require.Contains(t, f.main.RequireFailure(t, 1, "snapshot", "list"), "format version 99")
	require.Contains(t, f.main.RequireFailure(t, 1, "cluster", "gc"), "format version 99")
}
