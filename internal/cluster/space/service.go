package space

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	minReportInterval = 5 * time.Millisecond
	reportTimeout     = 2 * time.Second
	// lateAnswerDelay is how long a node with ample space waits for the ledger before it uses its local limit.
	lateAnswerDelay = 50 * time.Millisecond
	// ledgerTimeout is how long a node with little space keeps its limits without a ledger. It exceeds the time to replace a dead one.
	ledgerTimeout = 5 * time.Second
	// A local limit is 1/localLimitDivisor of the node's own free space, which suffices if all nodes fill evenly.
	localLimitDivisor = 6
)

var reportMethod = transport.Method{Code: 0x0901, Lane: transport.LaneRead, Name: "space.report", Match: transport.MatchName}

// Config configures a Service. All fields are required.
type Config struct {
	Account  *Account
	Endpoint *transport.Endpoint
	Members  membership.View
	Tables   *placement.Cache
	// Measure returns nil while the block store is unavailable.
	Measure func() *Measurement
	Logger  *slog.Logger
}

// Service renews the limits of a node's account, and keeps the ledger if the other nodes select this one.
type Service struct {
	config Config
	ledger ledger
	// firstFailure is zero if the last report was answered. It belongs to Run.
	firstFailure time.Time
}

// NewService registers the ledger's handler. config.Account grants nothing until Run.
func NewService(config Config) *Service {
	s := &Service{config: config, ledger: ledger{entries: map[id.Node]*ledgerEntry{}}}
	config.Account.applyGrant(grant{}, false)
	transport.HandleTyped(config.Endpoint, reportMethod, func(_ context.Context, from id.Node, received report) (grant, error) {
		return s.ledger.answerReport(time.Now(), config.Members.GetSnapshot(), config.Tables.GetTable(), from, received)
	})
	return s
}

// Run reports until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	measurer := newMeasurer(s.config.Measure)
	defer measurer.waitUntilIdle()
	for {
		changed := s.config.Members.Changed()
		wasFull := s.config.Account.GetLevel().IsFull()
		measured := measurer.getMeasurement()
		interval := s.renewLimits(ctx, measured)
		isFull := s.config.Account.GetLevel().IsFull()
		s.config.Account.refusesZeros.Store(isFull && measured != nil && !measured.HasTailReserve)
		if isFull && !wasFull {
			s.config.Logger.Error("block pool is full, so writes are refused; add nodes or disks, or purge volumes and run garbage collection")
		} else if wasFull && !isFull {
			s.config.Logger.Info("block pool has free space, so writes are accepted")
		}
		if s.config.Account.hasWaiting() {
			interval = min(interval, contendedInterval)
		}
		if err := retry.Sleep(ctx, minReportInterval); err != nil {
			return err
		}
		select {
		case <-time.After(interval - minReportInterval):
		case <-s.config.Account.reportNeeded:
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// renewLimits returns the time until the next call.
func (s *Service) renewLimits(ctx context.Context, measured *Measurement) time.Duration {
	account, members, start := s.config.Account, s.config.Members.GetSnapshot(), time.Now()
	sent := account.takeReport()
	sent.Measurement = measured
	level := account.GetLevel()
	if self, _ := members.GetNode(s.config.Endpoint.GetSelf()); self.IsClientOnly { // It has no disk of its own to judge by.
		measured = &Measurement{Free: newAmount(level.NodeShareBytes)}
	}
	hasAmpleSpace := measured != nil && measured.Free.PoolBytes > ampleBytesPerNode && !level.IsNearlyFull()
	local := computeLocalGrant(measured, level)
	if hasAmpleSpace { // A lower limit would stop a busy node until it has destaged.
		local.Limit.LogBytes = max(local.Limit.LogBytes, min(sent.Limit.LogBytes, measured.Free.LogBytes))
	}
	granted, err := s.sendReport(ctx, selectLedgerNode(members), sent, func() {
		if hasAmpleSpace {
			account.applyGrant(grant{Level: level, Limit: local.Limit.raiseTo(sent.Limit)}, true)
		}
	})
	if err == nil {
		s.firstFailure = time.Time{}
		account.applyGrant(granted, false)
		return granted.Interval
	}
	s.config.Logger.Debug("cannot renew the space limits", "error", err)
	if s.firstFailure.IsZero() {
		s.firstFailure = start
	}
	if hasAmpleSpace || time.Since(s.firstFailure) >= ledgerTimeout {
		account.applyGrant(local, true)
	}
	return fastInterval
}

// sendReport calls onLate if there is no answer after lateAnswerDelay, and continues to wait.
func (s *Service) sendReport(ctx context.Context, ledgerNode id.Node, sent report, onLate func()) (granted grant, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		granted, err = transport.CallTyped[report, grant](ctx, s.config.Endpoint, ledgerNode, reportMethod, sent)
	}()
	select {
	case <-done:
	case <-time.After(lateAnswerDelay):
		onLate()
		<-done
	}
	return granted, err
}

func computeLocalGrant(measured *Measurement, level Level) grant {
	if measured == nil {
		return grant{Level: level}
	}
	return grant{Level: level, Limit: Amount{measured.Free.PoolBytes / localLimitDivisor, measured.Free.LogBytes / localLimitDivisor}}
}

// selectLedgerNode returns a voter, because every node has a connection to each.
func selectLedgerNode(members *membership.Snapshot) id.Node {
	for _, name := range slices.Backward(members.ListVoters()) {
		if node, _ := members.GetNode(name); node.Up && !node.IsPartlyConnected {
			return name
		}
	}
	return members.SelectCoordinator(0)
}
