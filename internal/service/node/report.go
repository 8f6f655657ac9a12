package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/api"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

// reportTimeout is how long a status waits for each node.
const reportTimeout = 1500 * time.Millisecond

var reportMethod = transport.Method{Code: 0x0701, Lane: transport.LaneRead, Name: "node.report", Match: transport.MatchName}

// report is what one node knows about itself, without the catalog.
type report struct {
	Version                      string
	IsStarted                    bool
	CapacityBytes, FileBytes     uint64
	GarbageBytes, AvailableBytes uint64
	LogBytes                     uint64
	IsPoolFull                   bool
	RefusedVolumeCount           int
	WriterCount, ConnectionCount int
	CPUSeconds                   float64
	ResidentBytes                int
	CredentialSerial             string
	CredentialExpiry             clock.Timestamp
	Waits                        []recoveryWait
	// UnreachablePeers has the cause for each node that is up, but to which this node cannot connect.
	UnreachablePeers map[id.Node]string
	// EncryptedVolumes is set by the node that scans the volumes.
	EncryptedVolumes []string `cbor:",omitempty"`
	// Disks has the directories that the operator has named, and not their pool directories.
	Disks []blockstore.DiskStatus `cbor:",omitempty"`
	// Problems make the cluster unhealthy; Warnings do not.
	Problems, Warnings []string
}

type recoveryWait struct {
	Volume string
	Nodes  []id.Node
	// IsShort means that the wait is no stall yet.
	IsShort bool `cbor:",omitempty"`
}

func (p *process) serveReports() {
	transport.HandleTyped(p.endpoint, reportMethod, func(ctx context.Context, from id.Node, _ struct{}) (report, error) {
		result := p.buildReport()
		result.UnreachablePeers = p.findUnreachablePeers(ctx, from)
		return result, nil
	})
}

func (p *process) collectReports(ctx context.Context, nodes []membership.Node) map[id.Node]report {
	return api.CallNodes[struct{}, report](ctx, p.endpoint, nodes, reportMethod, struct{}{}, reportTimeout)
}

func (p *process) buildReport() report {
	identity := p.credential.Load().identity
	result := report{
		Version: version.Get(), IsStarted: p.isStarted.Load(),
		WriterCount: p.volumes.CountWriters(), ConnectionCount: p.endpoint.CountConnections(),
		CredentialSerial: identity.Serial, CredentialExpiry: clock.FromTime(identity.NotAfter),
	}
	if identity.ExpiresSoon(time.Now()) {
		result.Warnings = append(result.Warnings, fmt.Sprintf(
			"the node credential expires at %s; renew it with `varve credential rotate --join FILE`", identity.NotAfter.Format(time.RFC3339)))
	}
	result.Warnings = append(result.Warnings, p.expiringCredentials.ListWarnings(time.Now())...)
	result.Warnings = append(result.Warnings, p.listJoinFileWarnings()...)
	result.Warnings = append(result.Warnings, p.findings.ListWarnings()...)
	result.EncryptedVolumes = p.findings.ListEncryptedVolumes()
	result.Warnings = append(result.Warnings, p.moves.ListWarnings()...)
	for _, wait := range p.log.ListWaits() {
		result.Waits = append(result.Waits, recoveryWait{Volume: wait.VolumeName, Nodes: wait.Nodes, IsShort: time.Since(wait.Since) < datapath.RequestStallTimeout})
	}
	if p.logServer.HasLostCopies() {
		result.Problems = append(result.Problems, "a log file was corrupt, unreadable, truncated or deleted; its records lack that copy until their volumes have published them; check the disk")
	}
	if err := p.logServer.GetFailure(); err != nil {
		result.Problems = append(result.Problems, "the log store is unavailable: "+err.Error())
	}
	for _, loss := range p.volumes.ListLostLogs() {
		result.Problems = append(result.Problems, loss.Error())
	}
	result.Problems = append(result.Problems, p.volumes.DetectStalls()...)
	if problem := p.pathProblem.Load(); problem != nil {
		result.Problems = append(result.Problems, *problem)
	}
	p.reportBlockedLogs(&result)
	if !p.self.IsClientOnly {
		p.reportBlockStore(&result)
	}
	p.reportDisplacedReplicas(&result)
	p.reportSpace(&result)
	if err := reportResourceUsage(&result); err != nil {
		p.logger.Debug("cannot read the resource usage of the process", "error", err)
	}
	return result
}

func (p *process) reportBlockedLogs(result *report) {
	if p.options.IsLogBlocked != nil && p.options.IsLogBlocked() {
		result.Warnings = append(result.Warnings, "the reader of its standard error does not keep up, so log lines are delayed or dropped")
	}
	if p.auditLog != nil && p.auditLog.IsBlocked() {
		result.Warnings = append(result.Warnings, "its audit file accepts no writes, so audit records are delayed or dropped; check the disk")
	}
}

func (p *process) reportBlockStore(result *report) {
	usage := p.blocks.GetUsage()
	result.CapacityBytes, result.FileBytes = usage.CapacityBytes, usage.FileBytes
	result.GarbageBytes, result.AvailableBytes = usage.GarbageBytes, usage.AvailableBytes
	if usage.Failure != "" {
		result.Problems = append(result.Problems, "the block store is unavailable: "+usage.Failure)
	}
	result.Disks = usage.Disks
	for _, failure := range p.directories.listFailures() {
		result.Disks = append(result.Disks, blockstore.DiskStatus{Directory: filepath.Join(failure.path, poolDirectoryName), Failure: failure.cause})
	}
	for index := range result.Disks {
		disk := &result.Disks[index]
		disk.Directory = filepath.Dir(disk.Directory)
		if disk.Failure != "" {
			result.Warnings = append(result.Warnings, formatDiskFailure(disk.Directory, disk.Failure))
		} else if disk.CorruptCount > 0 {
			result.Warnings = append(result.Warnings, fmt.Sprintf(
				"disk %s has returned %d corrupt copies since the node started; repair replaces them, but check the disk", disk.Directory, disk.CorruptCount))
		}
	}
	if usage.Full {
		result.Warnings = append(result.Warnings, "the block store is full; "+fullPoolAdvice)
	} else if usage.NearlyFull {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("the block store is nearly full, with %s left; %s", units.FormatBytes(usage.AvailableBytes), fullPoolAdvice))
	}
}

func formatDiskFailure(directory, failure string) string {
	return fmt.Sprintf("disk %s has failed: %s", directory, failure)
}

func reportResourceUsage(result *report) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	statistics, err := self.Stat()
	result.CPUSeconds, result.ResidentBytes = statistics.CPUTime(), statistics.ResidentMemory()
	return err
}

func (s *clusterService) ListCredentialHolders(ctx context.Context, serial string) []id.Node {
	var holders []id.Node
	for name, report := range s.collectReports(ctx, s.members.GetSnapshot().ListAllNodes()) {
		if report.CredentialSerial == serial {
			holders = append(holders, name)
		}
	}
	slices.Sort(holders)
	return holders
}
