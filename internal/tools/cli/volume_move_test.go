package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
)

// blockingMoveService answers the aborts of blockedNames only once released is closed.
type blockingMoveService struct {
	varvev1.MoveServiceClient
	blockedNames  []string
	released      chan struct{}
	receivedNames sync.Map
}

func (s *blockingMoveService) AbortMove(_ context.Context, request *varvev1.AbortMoveRequest, _ ...grpc.CallOption) (*varvev1.Volume, error) {
	s.receivedNames.Store(request.Name, true)
	if slices.Contains(s.blockedNames, request.Name) {
		<-s.released
	}
	return &varvev1.Volume{Name: request.Name}, nil
}

func TestGroupAbortDoesNotWaitBehindTheCutOver(t *testing.T) {
	var names []string
	for index := range 1000 {
		names = append(names, fmt.Sprintf("v%03d", index))
	}
	for name, test := range map[string]struct{ blockedNames, expectedNames []string }{
		"link fails while 32 volumes are leaving": {names[:32], names},
		"cut-over has reached the last volumes":   {names[:990], names[990:]},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				service := &blockingMoveService{blockedNames: test.blockedNames, released: make(chan struct{})}
				go func() {
					defer close(service.released)
					synctest.Wait()
					missingNames := slices.DeleteFunc(slices.Clone(test.expectedNames), func(name string) bool {
						_, isReceived := service.receivedNames.Load(name)
						return isReceived
					})
					assert.Zero(t, len(missingNames), "count of volumes without an abort request")
				}()
				volumes, err := abortMoves(t.Context(), &client.Client{MoveServiceClient: service}, names)
				require.NoError(t, err)
				for index, name := range names {
					require.Equal(t, name, volumes[index].Name)
				}
			})
		})
	}
}
