package anomaly

import (
	"encoding/json"
	"fmt"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/units"
)

// writebackDelay is how long Linux keeps file data in the page cache by default: vm.dirty_expire_centisecs
// plus vm.dirty_writeback_centisecs. The deletion of a file can reach the volume that long before its encrypted copy.
const writebackDelay = 35 * time.Second

// Kind classifies a finding.
type Kind string

// The kinds of findings.
const (
	KindPossibleEncryption Kind = "possible-encryption"
	KindIncompressibleData Kind = "incompressible-data"
	KindWriteBurst         Kind = "write-burst"
)

var kinds = map[Kind]struct {
	severity    int
	explanation string
}{
	KindPossibleEncryption: {2, "Incompressible data replaced existing blocks, as when files are encrypted."},
	KindIncompressibleData: {1, "Mostly new blocks: encrypted copies of files, or archives or media."},
	KindWriteBurst:         {0, "The write rate jumped, as in a checkpoint or bulk load."},
}

// Time is an instant that prints and encodes as RFC 3339 UTC with nine fractional digits.
type Time struct{ time.Time }

func (t Time) String() string { return clock.FromTime(t.Time).String() }

// MarshalJSON implements json.Marshaler.
func (t Time) MarshalJSON() ([]byte, error) { return json.Marshal(t.String()) }

// Finding is an incident as the CLI and the web page present it.
type Finding struct {
	Volume              string  `json:"volume"`
	Kind                Kind    `json:"kind"`
	Description         string  `json:"description"`
	StartTime           Time    `json:"start_time"`
	EndTime             Time    `json:"end_time"`
	WrittenBytes        uint64  `json:"written_bytes"`
	IncompressibleShare float64 `json:"incompressible_share"`
	OverwrittenShare    float64 `json:"overwritten_share"`
	// RestoreTime precedes StartTime and the metadata writes that lead up to it. RestoreCommand restores it.
	RestoreTime    Time   `json:"restore_time"`
	RestoreCommand string `json:"restore_command"`
	// FallbackCommand restores the instant writebackDelay earlier. It is empty if that is not retained.
	FallbackCommand string `json:"fallback_command"`
	// IsRestored means that the restore at RevertedTime has removed the writes. Both commands are
	// then empty, because they would discard the writes since.
	IsRestored   bool `json:"restored"`
	RevertedTime Time `json:"reverted_time,omitzero"`
}

// NewFinding describes a finding of a volume in cluster.
func NewFinding(message *varvev1.Finding, cluster string) Finding {
	formatCommand := func(instant time.Time) string {
		return fmt.Sprintf("varve volume restore %s --cluster %s --to %s --force", message.Volume, cluster, Time{instant})
	}
	finding := Finding{
		Volume: message.Volume, Kind: Kind(message.Kind), StartTime: Time{message.StartTime.AsTime()}, EndTime: Time{message.EndTime.AsTime()},
		WrittenBytes: message.WrittenBytes, IncompressibleShare: message.IncompressibleShare, OverwrittenShare: message.OverwrittenShare,
		RestoreTime: Time{message.RestoreTime.AsTime()}, IsRestored: message.RevertedTime != nil,
	}
	finding.Description = fmt.Sprintf("%s written, %.0f%% incompressible, %.0f%% overwritten. %s", units.FormatBytes(finding.WrittenBytes),
		100*finding.IncompressibleShare, 100*finding.OverwrittenShare, kinds[finding.Kind].explanation)
	if finding.IsRestored {
		finding.RevertedTime = Time{message.RevertedTime.AsTime()}
		return finding
	}
	finding.RestoreCommand = formatCommand(finding.RestoreTime.Time)
	if message.FallbackTime != nil {
		finding.FallbackCommand = formatCommand(message.FallbackTime.AsTime())
	}
	return finding
}
