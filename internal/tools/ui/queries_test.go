package ui

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
)

type slowCluster struct {
	*fakeCluster
	delay time.Duration
}

func (c slowCluster) GetHistory(ctx context.Context, request *varvev1.GetHistoryRequest, _ ...grpc.CallOption) (*varvev1.History, error) {
	if err := retry.Sleep(ctx, c.delay); err != nil {
		return nil, err
	}
	return c.fakeCluster.GetHistory(ctx, request)
}

func TestTimelineLoadsWhileEachCallIsAnsweredInTime(t *testing.T) {
	for delay, expected := range map[time.Duration]int{queryTimeout / 2: http.StatusOK, 2 * queryTimeout: http.StatusBadGateway} {
		synctest.Test(t, func(t *testing.T) {
			handler, path := NewHandler(slowCluster{newFakeCluster(), delay})
			address, response := "http://localhost"+path+"api/history?request="+url.QueryEscape(`{"name":"orders"}`), httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))
			require.Equal(t, expected, response.Code, response.Body.String())
		})
	}
}
