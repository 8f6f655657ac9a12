package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/internal/data/gc"
	"github.com/varve-storage/varve/internal/data/repair"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/api"
	"github.com/varve-storage/varve/internal/volumes/migration"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	// volumeHealthTimeout bounds the read of all volume records.
	volumeHealthTimeout = 5 * time.Second
	// maxFindingCount bounds each of the lists of problems and warnings.
	maxFindingCount = 100
)

// observation is everything that a cluster status is computed from.
type observation struct {
	self               id.Node
	nodes, clientNodes []membership.Node
	reports            map[id.Node]report
	// connectErrors are those of self.
	connectErrors map[id.Node]error
	voters        voter.Status
	// lastCollection is zero before the first cycle and without the catalog.
	lastCollection gc.Report
	recovery       migration.RecoveryStatus
	// volumes is nil if the catalog could not be read.
	volumes  *volume.Health
	pool     repair.ClusterStatus
	standbys []standby.Info
	// degradedRecordCount handover records have fewer than three copies.
	degradedRecordCount int
}

func (s *clusterService) GetStatus(ctx context.Context, _ *varvev1.GetStatusRequest) (*varvev1.ClusterStatus, error) {
	observed := s.observeCluster(ctx)
	status := observed.computeStatus()
	status.Cluster = s.join.Cluster
	addVersionStatus(status, s.members.GetSnapshot())
	addMaintenanceStatus(status, s.members.GetSnapshot(), s.tables.GetTable(), s.repair.Load().ListCertainLosses(), s.readClusterTime())
	s.addDrainStatus(ctx, status, observed)
	addReleaseCommand(status, observed.voters.Faulty...)
	return status, nil
}

func (s *clusterService) observeCluster(ctx context.Context) *observation {
	members := s.members.GetSnapshot()
	o := &observation{self: s.self.Name, nodes: members.ListNodes(), clientNodes: members.ListClientNodes()}
	if _, isListed := members.GetNode(s.self.Name); !isListed && !s.self.IsClientOnly {
		self := s.self
		self.Voter = slices.Contains(s.voters.ListAddresses(), self.Address)
		o.nodes = append(o.nodes, self)
	}
	var queries sync.WaitGroup
	defer queries.Wait()
	queries.Go(func() { o.pool = s.repair.Load().GetClusterStatus(ctx) })
	queries.Go(func() {
		o.reports = s.collectReports(ctx, slices.Concat(o.nodes, o.listRunningClients()))
		o.connectErrors = s.endpoint.ListConnectErrors()
	})
	queries.Go(func() {
		if o.voters = s.voters.GetStatus(ctx); !o.voters.Available {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, volumeHealthTimeout)
		defer cancel()
		var listing sync.WaitGroup
		defer listing.Wait()
		listing.Go(func() { o.standbys, _ = s.standbys.List(ctx, "") })                     // The reads below report an unavailable catalog.
		listing.Go(func() { o.degradedRecordCount, _ = s.moves.CountDegradedRecords(ctx) }) // A silent node is reported too.
		health, err := s.volumes.GetHealth(ctx)
		if err == nil {
			o.lastCollection, err = gc.GetLastReport(ctx, s.catalog)
		}
		if err == nil {
			o.recovery, err = s.moves.GetRecoveryStatus(ctx)
		}
		if err == nil {
			o.volumes = &health
		} else {
			o.voters.Message = err.Error()
		}
	})
	return o
}

// computeStatus reports as a problem whatever it cannot show to be intact.
func (o *observation) computeStatus() *varvev1.ClusterStatus {
	status := &varvev1.ClusterStatus{}
	o.addCatalogStatus(status)
	for _, node := range o.nodes {
		o.addNodeStatus(status, node)
	}
	for _, node := range o.clientNodes {
		o.addClientStatus(status, node)
	}
	o.addSpaceStatus(status)
	o.addPoolStatus(status)
	o.addVolumeStatus(status)
	o.addCollectionStatus(status)
	o.addStandbyStatus(status)
	if o.degradedRecordCount > 0 {
		addFinding(&status.Problems, "%d records of moves, standbys or promotions have fewer than three copies on the running nodes; "+
			"other nodes copy them within a minute, or log why they cannot", o.degradedRecordCount)
	}
	if o.recovery.IsProblem {
		status.Problems = append(status.Problems, o.recovery.Description)
	} else if o.recovery.Description != "" {
		status.Warnings = append(status.Warnings, o.recovery.Description)
	}
	status.Healthy = len(status.Problems) == 0
	status.Problems, status.Warnings = truncateFindings(status.Problems), truncateFindings(status.Warnings)
	return status
}

func (o *observation) addCatalogStatus(status *varvev1.ClusterStatus) {
	status.Problems, status.Warnings = append(status.Problems, o.voters.Problems...), append(status.Warnings, o.voters.Warnings...)
	if status.CatalogAvailable = o.volumes != nil; status.CatalogAvailable {
		return
	}
	addFinding(&status.Problems, "the catalog is unavailable: %s", o.voters.Message)
	if len(o.voters.WaitingFor) > 0 {
		status.WaitingRecoveries = append(status.WaitingRecoveries,
			&varvev1.RecoveryWait{Subject: "catalog", Node: string(o.self), WaitingFor: o.voters.WaitingFor})
	}
}

func (o *observation) describeNode(node membership.Node) *varvev1.NodeStatus {
	report, hasAnswered := o.reports[node.Name]
	if !hasAnswered && o.volumes != nil {
		report.WriterCount = o.volumes.AttachmentCounts[node.Name]
	}
	// Without the catalog, only the voters know the new address of a node.
	state := getNodeState(node, report, hasAnswered || slices.Contains(o.voters.Answering, node.Name))
	return &varvev1.NodeStatus{
		Name: string(node.Name), State: state, Address: node.Address, Zone: node.Zone, Voter: node.Voter,
		Version: report.Version, CapacityBytes: report.CapacityBytes, PhysicalBytes: report.FileBytes,
		AttachedVolumeCount: uint64(report.WriterCount), ConnectionCount: uint64(report.ConnectionCount),
		CpuSeconds: report.CPUSeconds, ResidentBytes: uint64(report.ResidentBytes),
		CredentialExpiryTime: api.FormatTimestamp(report.CredentialExpiry), Disks: describeDisks(report.Disks),
	}
}

func (o *observation) addNodeStatus(status *varvev1.ClusterStatus, node membership.Node) {
	described, report := o.describeNode(node), o.reports[node.Name]
	state := described.State
	status.Nodes = append(status.Nodes, described)
	status.PhysicalBytes += report.FileBytes
	isUnreachable := o.addReachability(status, node)
	switch {
	case isUnreachable:
	case state == stateUnresponsive:
		addFinding(&status.Problems, "node %s did not answer within %s; it is overloaded, or the catalog has yet to record its failure", node.Name, reportTimeout)
	case node.Up && !report.IsStarted:
		// Membership has not noticed the restart yet, so the health of the logs is out of date.
		addFinding(&status.Problems, "node %s is %s", node.Name, state)
	case state == stateDown && errors.Is(o.connectErrors[node.Name], transport.ErrWrongNode):
		addFinding(&status.Warnings, "node %s is down, and %s; start it at a free address, or run `varve node remove %s --destroyed` if its disk is gone",
			node.Name, o.connectErrors[node.Name], node.Name)
	case state == stateDown:
		addFinding(&status.Warnings, "node %s is down; start it, or run `varve node remove %s --destroyed` if its disk is gone", node.Name, node.Name)
	}
	if expiry := report.CredentialExpiry; expiry != 0 && time.Now().After(expiry.Time()) { // The report came over an older connection.
		addFinding(&status.Problems, "node %s: its credential expired at %s, so new connections to and from it fail; "+
			"install a join file from `varve credential rotate --join FILE`, and send the node SIGHUP", node.Name, expiry.Time().Format(time.RFC3339))
	}
	o.addReportedFindings(status, node.Name)
}

func (o *observation) addReportedFindings(status *varvev1.ClusterStatus, name id.Node) {
	report := o.reports[name]
	for _, problem := range report.Problems {
		addFinding(&status.Problems, "node %s: %s", name, problem)
	}
	for _, warning := range report.Warnings {
		addFinding(&status.Warnings, "node %s: %s", name, warning)
	}
	if len(report.EncryptedVolumes) > len(status.PossiblyEncryptedVolumes) { // Two nodes scan for a moment after a failover.
		status.PossiblyEncryptedVolumes = report.EncryptedVolumes
	}
	for _, wait := range report.Waits {
		o.addLogWait(status, name, wait)
	}
}

// addLogWait counts a wait as a recovery only if it includes a node that is down. Others are merely slow or unreachable.
func (o *observation) addLogWait(status *varvev1.ClusterStatus, waiter id.Node, wait recoveryWait) {
	down := api.FormatNodes(slices.DeleteFunc(slices.Clone(wait.Nodes), o.isRunning))
	switch {
	case len(down) > 0:
		status.WaitingRecoveries = append(status.WaitingRecoveries,
			&varvev1.RecoveryWait{Subject: "volume " + wait.Volume, Node: string(waiter), WaitingFor: down})
		addFinding(&status.Problems, "volume %s: recovery waits for %s; start each, or run `varve node remove NODE --destroyed` if its disk is gone",
			wait.Volume, strings.Join(down, ", "))
	case !wait.IsShort:
		addFinding(&status.Problems, "volume %s: node %s waits for the log on %s; none of them is down, so check their load, disks and network",
			wait.Volume, waiter, strings.Join(api.FormatNodes(wait.Nodes), ", "))
	}
}

func (o *observation) isRunning(name id.Node) bool {
	_, hasAnswered := o.reports[name]
	return hasAnswered || slices.ContainsFunc(o.nodes, func(node membership.Node) bool { return node.Name == name && node.Up })
}

// The values of NodeStatus.State.
const (
	stateUp           = "up"
	stateStarting     = "starting"
	stateUnresponsive = "unresponsive"
	stateDown         = "down"
	stateDraining     = "draining"
	stateDestroyed    = "destroyed"
)

func getNodeState(node membership.Node, report report, hasAnswered bool) string {
	switch {
	case node.State == membership.Destroyed:
		return stateDestroyed
	case !hasAnswered && node.Up:
		return stateUnresponsive
	case !hasAnswered:
		return stateDown
	case !report.IsStarted:
		return stateStarting
	case node.State == membership.Draining:
		return stateDraining
	default:
		return stateUp
	}
}

func (o *observation) addPoolStatus(status *varvev1.ClusterStatus) {
	status.Problems, status.Warnings = append(status.Problems, o.pool.Problems...), append(status.Warnings, o.pool.Warnings...)
	status.UniqueBytes, status.PlacementVersion = o.pool.UniqueBytes, uint64(o.pool.TableVersion)
	status.PendingPartitionCount = uint64(o.pool.PendingPartitionCount)
	status.DegradedPartitionCount = uint64(o.pool.DegradedPartitionCount)
}

func (o *observation) addVolumeStatus(status *varvev1.ClusterStatus) {
	if o.volumes == nil {
		return
	}
	status.VolumeCount, status.LogicalBytes = uint64(o.volumes.VolumeCount), o.volumes.LogicalBytes
	status.Problems = append(status.Problems, formatVolumeProblems(o.volumes.Problems)...)
	for _, unfinished := range o.volumes.UnfinishedRestores {
		addFinding(&status.Warnings, "a %v", unfinished)
	}
	for _, schedule := range o.volumes.Schedules {
		if schedule.Failure != "" {
			addFinding(&status.Warnings, "the last run of schedule %s has failed: %s", schedule.Name, strings.ReplaceAll(schedule.Failure, "\n", "; "))
		}
	}
	addLockStatus(status, o.volumes.Lock)
	if o.volumes.ClusterHold {
		addFinding(&status.Warnings, "the cluster is on hold, so no history expires; end that with `varve cluster hold --release`")
	}
}

func formatVolumeProblems(problems []volume.Problem) (findings []string) {
	for _, problem := range problems {
		addFinding(&findings, "volume %s: %s (%s)", problem.Volume, problem.Description, strings.Join(api.FormatNodes(problem.Nodes), ", "))
	}
	return findings
}

func addFinding(findings *[]string, format string, arguments ...any) {
	*findings = append(*findings, fmt.Sprintf(format, arguments...))
}

func truncateFindings(findings []string) []string {
	if len(findings) <= maxFindingCount {
		return findings
	}
	return append(findings[:maxFindingCount], fmt.Sprintf("and %d more", len(findings)-maxFindingCount))
}
