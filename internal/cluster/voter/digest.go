package voter

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	digestPageRecordCount = 1000
	// comparisonTimeout, plus a multiple of its own time for a digest, bounds a member's wait for those of the others.
	comparisonTimeout = peerSilenceTimeout
)

var errUnconfirmed = errors.New("no other voter has confirmed the records of this replica yet")

// stateDigest describes the records of one member.
type stateDigest struct {
	// Revision is the member's revision after a linearizable read.
	Revision int64
	// Hash covers all records at the requested revision. It is empty if the member does not have that revision.
	Hash string
}

// computeStateDigest hashes the records at revision or, if that is zero, at the newest one.
// etcd's own hash blocks commits while it runs, and depends on the progress of compaction.
func (s *server) computeStateDigest(ctx context.Context, revision int64) (stateDigest, error) {
	current, err := s.readRevision(ctx)
	if err != nil {
		return stateDigest{}, err
	}
	if revision == 0 {
		revision = current
	}
	hash := sha256.New()
	err = s.readDatabase(func(store mvcc.KV) error {
		for start := "\x00"; ; {
			page, err := store.Range(ctx, []byte(start), []byte{}, mvcc.RangeOptions{Rev: revision, Limit: digestPageRecordCount})
			if err != nil || len(page.KVs) == 0 {
				return err
			}
			for _, pair := range page.KVs {
				if _, err := catalog.ConvertKeyValue(pair); err != nil {
					return err
				}
				_, _ = fmt.Fprintf(hash, "%q %d %d %s", pair.Key, pair.ModRevision, len(pair.Value), pair.Value)
				start = string(pair.Key) + "\x00"
			}
		}
	})
	if errors.Is(err, mvcc.ErrCompacted) || errors.Is(err, mvcc.ErrFutureRev) {
		return stateDigest{Revision: current}, nil
	}
	if err != nil {
		return stateDigest{}, err
	}
	return stateDigest{Revision: current, Hash: hex.EncodeToString(hash.Sum(nil))}, nil
}

// readRevision returns a revision that includes every earlier commit.
func (s *server) readRevision(ctx context.Context) (int64, error) {
	if err := s.etcd.LinearizableReadNotify(ctx); err != nil {
		return 0, err
	}
	if revision := useDatabase(s, mvcc.KV.Rev); revision != 0 {
		return revision, nil
	}
	return 0, errStopping
}

// serveDigest answers a member's digest with this member's at the same revision.
func (s *server) serveDigest(writer http.ResponseWriter, request *http.Request) {
	var other stateDigest
	if err := decodeMessage(request.Body, &other); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	own, err := s.computeStateDigest(request.Context(), other.Revision)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if own.Hash != other.Hash {
		notify.Send(s.verificationRequests)
	}
	_ = json.NewEncoder(writer).Encode(own) // The requester detects a truncated reply.
}

// digestTally counts the replies to one member's digest.
type digestTally struct {
	// matchCount includes the member itself. unsupportedCount counts members of releases that compute no digest.
	matchCount, unsupportedCount int
	// mismatchCounts groups the other replies by their hash.
	mismatchCounts map[string]int
}

// evaluate returns nil if the member belongs to the largest group of equal replicas, and errDamagedReplica if another is larger.
func (t digestTally) evaluate(quorum int) error {
	mismatchCount := 0
	for _, count := range t.mismatchCounts {
		mismatchCount = max(mismatchCount, count)
	}
	switch supportCount := t.matchCount + t.unsupportedCount; {
	case mismatchCount > t.matchCount:
		return fmt.Errorf("%w: its records differ from those of %d other voters", errDamagedReplica, mismatchCount)
	case supportCount > mismatchCount && supportCount >= min(2, quorum):
		return nil
	default:
		return errUnconfirmed
	}
}

type digestReply struct {
	digest stateDigest
	err    error
}

// compareWithVoters returns the evaluation of the other voters' digests.
func (s *Service) compareWithVoters(ctx context.Context, running *server) error {
	start := time.Now()
	own, err := running.computeStateDigest(ctx, 0)
	if err != nil || own.Hash == "" {
		return errors.Join(errUnconfirmed, err)
	}
	requestContext, cancel := context.WithTimeout(ctx, comparisonTimeout+10*time.Since(start))
	defer cancel()
	voters := running.getConfiguration().listVoters()
	replies, pendingCount := make(chan digestReply, len(voters)), 0
	for _, voter := range voters {
		if voter.ID != running.etcd.MemberID() {
			pendingCount++
			go func() { replies <- s.fetchDigest(requestContext, voter, own) }()
		}
	}
	tally, quorum := digestTally{matchCount: 1, mismatchCounts: map[string]int{}}, computeQuorum(len(voters))
	for range pendingCount {
		if reply := <-replies; errors.Is(reply.err, errUnsupportedRequest) {
			tally.unsupportedCount++
		} else if reply.err == nil {
			revision, readErr := running.readRevision(ctx)
			err = errors.Join(err, readErr)
			switch {
			case reply.digest.Revision > revision: // This member has skipped commits.
				tally.mismatchCounts["newer"]++
			case reply.digest.Revision < own.Revision:
				tally.mismatchCounts["older"]++
			case reply.digest.Hash == own.Hash:
				tally.matchCount++
			case reply.digest.Hash != "":
				tally.mismatchCounts[reply.digest.Hash]++
			}
		}
		if tally.matchCount+tally.unsupportedCount >= quorum {
			cancel()
		}
	}
	if err != nil {
		return err
	}
	return tally.evaluate(quorum)
}

func (s *Service) fetchDigest(ctx context.Context, voter member, own stateDigest) (reply digestReply) {
	body, _ := json.Marshal(own) // The fields are a number and a string.
	reply.err = s.callPeer(ctx, http.MethodPost, s.addresses.getEndpoint(voter), digestPath, body, func(body io.Reader) error { return decodeMessage(body, &reply.digest) })
	return reply
}
