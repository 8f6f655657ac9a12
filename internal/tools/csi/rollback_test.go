package csi

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

const kubeconfigFormat = `{current-context: test, contexts: [{name: test, context: {cluster: test}}], clusters: [{name: test, cluster: {server: %q}}]}`

func TestBlockedRollbacksDoNotStopOthers(t *testing.T) {
	claims := make([]string, maxConcurrentRollbacks+1)
	for index := range claims {
		claims[index] = fmt.Sprintf(`{"metadata": {"namespace": "shop", "name": "claim-%d", "annotations": {%q: ""}}}`, index, rollbackAnnotation)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var startedCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPatch:
			startedCount.Add(1)
			<-ctx.Done()
		case request.URL.Query().Has("watch"):
			writer.WriteHeader(http.StatusBadRequest)
		default:
			writer.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(writer, `{"apiVersion": "v1", "kind": "PersistentVolumeClaimList", "items": [%s]}`, strings.Join(claims, ","))
		}
	}))
	defer server.Close()
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	kubeconfigPath := filepath.Join(t.TempDir(), "kubeconfig")
	require.NoError(t, os.WriteFile(kubeconfigPath, fmt.Appendf(nil, kubeconfigFormat, server.URL), 0o600))
	client, err := kubernetes.NewClient(kubeconfigPath)
	require.NoError(t, err)
	d := &driver{Config: Config{Kubernetes: client, Logger: slog.New(slog.DiscardHandler)}}
	running.Go(func() { d.runRollbacks(ctx) })
	require.Eventually(t, func() bool { return startedCount.Load() > maxConcurrentRollbacks }, time.Minute, 10*time.Millisecond)
}
