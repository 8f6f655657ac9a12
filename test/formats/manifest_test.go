package formats

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"
)

const manifestFileName = "manifest.json"

// manifest describes what the main cluster of a fixture holds.
type manifest struct {
	// States are in the order of time, by volume. The last of each is the content at the crash.
	States map[string][]volumeState `json:"states"`
	// BackupStates are the contents in the catalog backup, by volume.
	BackupStates map[string]volumeState `json:"backup_states"`
	// StandbyStates are the states of the source's volumes that have a standby in the main cluster.
	StandbyStates map[string][]volumeState `json:"standby_states"`
	// Outputs are the JSON results of command lines that change nothing, without the fields that a restart changes.
	Outputs map[string]any `json:"outputs"`
	// Fields is the result of listStoredFields.
	Fields  []string  `json:"fields"`
	EndTime time.Time `json:"end_time"`
}

type volumeState struct {
	// Instant is a time or a snapshot name.
	Instant   string `json:"instant"`
	SizeBytes int    `json:"size_bytes"`
	SHA256    string `json:"sha256"`
}

func computeDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func (c *storedCluster) readOutput(t *testing.T, commandLine string) (output any) {
	c.RunJSON(t, &output, strings.Fields(commandLine)...)
	return output
}
