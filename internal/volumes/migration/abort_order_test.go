package migration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestAbortEndsExactlyTheCommandsThatStartedBeforeIt(t *testing.T) {
	const abortAge = 5 * time.Second
	for name, test := range map[string]struct {
		readsBeforeAbort bool
		commandAge       time.Duration
		attemptNumber    uint64
		expected         error
	}{
		"delayed first attempt":          {readsBeforeAbort: true, expected: ErrWrongState},
		"delayed read of the abort time": {commandAge: 2 * abortAge, expected: ErrWrongState},
		"later command with slow clock":  {commandAge: abortAge, attemptNumber: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(time.Unix(1800000000, 0))) // A request timestamp has 10 digits.
				f := newFleet(t)
				a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
				f.pairClusters(a, b)
				f.createVolume(a)
				request := PrepareRequest{Names: []string{volumeName}, Peer: "b", CommandAge: test.commandAge}
				require.NoError(t, a.Commands.Abort(f.ctx, volumeName))
				var err error
				request.AbortTimes, err = a.Commands.GetAbortTimes(f.ctx, request.Names)
				require.NoError(t, err)
				if test.readsBeforeAbort {
					require.NoError(t, a.Commands.Abort(f.ctx, volumeName))
				}
				time.Sleep(abortAge)

				requestID := fmt.Sprintf("time%dREQUEST", time.Now().Add(-time.Hour).Unix())
				ctx, err := a.Catalog.StartAttempt(f.ctx, catalog.Attempt{Request: requestID, Number: test.attemptNumber})
				require.NoError(t, err)
				_, err = a.Commands.Prepare(ctx, request)
				require.ErrorIs(t, err, test.expected)
			})
		})
	}
}
