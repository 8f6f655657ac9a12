package formats

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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

func TestNodeRefusesUnknownVersionAndKeepsItsFiles(t *testing.T) {
	for name, format := range map[string]struct {
		pattern    string
		setVersion func(fileName string, content []byte)
	}{
		"identity":    {"identity", setCatalogValueVersion},
		"voter state": {"catalog/state", setCatalogValueVersion},
		"members":     {"membership/members", setCatalogValueVersion},
		"log":         {"log/*.log", setLogVersion},
		"boots":       {"log/boots", setEnvelopeVersion},
		"pack":        {"pool/*.pack", setPackVersion},
		"label":       {"pool/LABEL", setPackVersion},
		"hash index":  {"pool/index/MANIFEST", setEnvelopeVersion},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := extractFixture(t, listFixtures(t)[0])
			directory := cluster.getDataDirectory(0)
			path := listFiles(t, directory, format.pattern)[0]
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			format.setVersion(filepath.Base(path), content)
			require.NoError(t, os.WriteFile(path, content, 0o600))
			patterns := []string{format.pattern, "log/*.log", "pool/*.pack", "pool/index/*.segment", "catalog/replica/member/wal/*.wal"}
			expected := computeFileDigests(t, directory, patterns...)

			require.Contains(t, cluster.RequireFailure(t, 1, cluster.getNodeArguments(0)...), "format version 99")
			require.Subset(t, computeFileDigests(t, directory, patterns...), expected)
		})
	}
}
