package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// State summarizes a standby.
type State string

// The states. A standby keeps its head in all of them.
const (
	// Copying lasts until the first head is complete.
	Copying   State = "copying"
	Following State = "following"
	// Interrupted means a failure that may end by itself, such as an outage.
	Interrupted State = "interrupted"
	// Blocked means a full pool, an invalid head or too many guards.
	Blocked State = "blocked"
	// Stopped means that one cluster has deleted its record, or the source its volume.
	Stopped State = "stopped"
	// Promoted means that a volume has taken its place. It has a problem until the source has confirmed its fence.
	Promoted State = "promoted"
	// Switched means that the volume has moved here, and may lack history that the standby retains.
	Switched State = "switched"
)

// maxCauseLength bounds text that a peer can choose.
const maxCauseLength = 400

// Info describes a standby, in either of its clusters.
type Info struct {
	Name, SourceCluster, StandbyCluster string
	State                               State
	// Problem explains the states Interrupted, Blocked and Stopped.
	Problem string
	// Watermark is zero until the first copy is complete. Lag then counts from the creation.
	Watermark clock.Timestamp
	Lag       time.Duration
	// GuardCount former heads are retained. The oldest has every write through GuardTime, and was retained for GuardReason.
	GuardCount  int
	GuardTime   clock.Timestamp
	GuardReason string
}

// report is the part of an Info that the standby cluster knows.
type report struct {
	_           struct{} `cbor:",toarray"`
	Failure     failure
	Watermark   clock.Timestamp
	GuardCount  int
	GuardTime   clock.Timestamp
	GuardReason string
}

func (p progress) newReport() report {
	result := report{Failure: p.Failure, Watermark: p.Head.Watermark, GuardCount: len(p.Guards)}
	if p.Promotion.To != 0 {
		result.Failure.State, result.Watermark = Promoted, p.Promotion.To
	}
	if p.Promotion.To != 0 && !p.Promotion.IsFenced && !p.Promotion.IsSettled {
		result.Failure.Cause = cmp.Or(result.Failure.Cause, "the source's volume is not known to be fenced")
	}
	if p.Promotion.IsSwitchOver {
		result.Failure.State = Switched
	}
	if p.IsLost {
		result.Failure.Cause = strings.TrimSuffix("a catalog restore has lost its data, so it needs a new first copy; "+p.Failure.Cause, "; ")
	}
	if len(p.Guards) > 0 {
		result.GuardTime, result.GuardReason = p.Guards[0].Head.Watermark, p.Guards[0].Reason
	}
	return result
}

func (s *Service) describeFeed(described feed, sourceCluster, standbyCluster string, reported report) Info {
	state := Following
	if reported.Watermark == 0 {
		state = Copying
	}
	lag := max(0, s.readTime().Sub(cmp.Or(reported.Watermark, described.CreatedAt)))
	if reported.Failure.State == Promoted || reported.Failure.State == Switched {
		lag = 0
	}
	return Info{
		Name: described.Name, SourceCluster: sourceCluster, StandbyCluster: standbyCluster,
		State: State(sanitizeText(string(cmp.Or(reported.Failure.State, state)))), Problem: sanitizeText(reported.Failure.Cause),
		Watermark: reported.Watermark, Lag: lag,
		GuardCount: reported.GuardCount, GuardTime: reported.GuardTime, GuardReason: sanitizeText(reported.GuardReason),
	}
}

// sanitizeText returns one printable line of at most maxCauseLength bytes.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}, strings.ToValidUTF8(text[:min(len(text), maxCauseLength)], ""))
}

// List returns the standbys in this cluster and those of its volumes, by name. It asks the peers for the latter.
func (s *Service) List(ctx context.Context, selector string) ([]Info, error) {
	parsed, err := labels.ParseSelector(selector)
	if err != nil {
		return nil, err
	}
	grants, err := s.listGrants(ctx, selector != "", parsed)
	if err != nil {
		return nil, err
	}
	infos, err := s.describeGrants(ctx, grants)
	err = errors.Join(err, s.visitStandbys(ctx, func(standby feed, current progress) {
		if parsed.Matches(current.Head.Labels) {
			infos = append(infos, s.describeFeed(standby, standby.Peer, s.Cluster, current.newReport()))
		}
	}))
	slices.SortStableFunc(infos, func(a, b Info) int { return cmp.Compare(a.Name, b.Name) })
	return infos, err
}

func (s *Service) listGrants(ctx context.Context, hasSelector bool, selector labels.Selector) ([]catalog.Record[feed], error) {
	grants, err := s.Records.grants.List(ctx, "")
	if err != nil || !hasSelector {
		return grants, err
	}
	volumes, err := s.Catalog.ListVolumes(ctx)
	isSelected := map[id.Volume]bool{}
	for _, record := range volumes {
		isSelected[record.ID] = selector.Matches(record.Labels)
	}
	return slices.DeleteFunc(grants, func(grant catalog.Record[feed]) bool { return !isSelected[grant.Value.Volume] }), err
}

func (s *Service) describeGrants(ctx context.Context, grants []catalog.Record[feed]) (infos []Info, _ error) {
	if len(grants) == 0 {
		return nil, nil
	}
	type answer struct {
		reports map[id.Move]report
		err     error
	}
	var calls sync.WaitGroup
	answers := map[string]*answer{}
	for _, grant := range grants {
		if peer, result := grant.Value.Peer, new(answer); answers[peer] == nil {
			answers[peer] = result
			calls.Go(func() {
				result.reports, result.err = callPeer[map[id.Move]report](ctx, s, peer, optionalPeerTimeout, listMethod, struct{}{})
			})
		}
	}
	calls.Wait()
	watermarks, err := listValues(ctx, s.Records.watermarks)
	for _, record := range grants {
		grant := record.Value
		reports, callErr := answers[grant.Peer].reports, answers[grant.Peer].err
		reported, exists := reports[grant.ID]
		if callErr != nil {
			reported = report{Watermark: watermarks[grant.Name], Failure: failure{Interrupted, callErr.Error()}}
		} else if !exists {
			reported.Failure = failure{Stopped, fmt.Sprintf("cluster %q has no such standby; run `varve standby create %s --to %[1]s` or `varve standby delete %[2]s`", grant.Peer, grant.Name)}
		}
		infos = append(infos, s.describeFeed(grant, s.Cluster, grant.Peer, reported))
	}
	return infos, err
}

func (s *Service) handleList(ctx context.Context, peer string, _ struct{}) (map[id.Move]report, error) {
	reports := map[id.Move]report{}
	return reports, s.visitStandbys(ctx, func(standby feed, current progress) {
		if standby.Peer == peer {
			reports[standby.ID] = current.newReport()
		}
	})
}

func (s *Service) visitStandbys(ctx context.Context, visit func(feed, progress)) error {
	standbys, err := s.Records.standbys.List(ctx, "")
	if len(standbys) == 0 {
		return err
	}
	progressByName, err := listValues(ctx, s.Records.progress)
	for _, standby := range standbys {
		visit(standby.Value, progressByName[standby.Key])
	}
	return err
}

func listValues[T any](ctx context.Context, collection *catalog.Collection[T]) (map[string]T, error) {
	records, err := collection.List(ctx, "")
	values := make(map[string]T, len(records))
	for _, record := range records {
		values[record.Key] = record.Value
	}
	return values, err
}
