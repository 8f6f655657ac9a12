package writelog

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/fileio/fileiotest"
)

func TestBlockedSubmissionDoesNotDelayConfirmations(t *testing.T) {
	for _, path := range []string{"socket", "loopback"} {
		t.Run(path, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			disk, start := fileiotest.NewFS(t), position{segment: 1}
			store, err := logstore.Open(logstore.Config{FS: disk, Directory: disk.Directory, Boot: 1})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, store.Close()) })
			require.NoError(t, store.OpenSegment(ctx, 1, start.segment))
			client, server := transporttest.NewPort(t).NewEndpointPair(t)
			NewServer(ServerConfig{Endpoint: server, Store: store, Boot: 1})
			if path == "loopback" {
				client = server
			}

			stalled, resumed, appended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
			resume := sync.OnceFunc(func() { close(resumed) })
			defer resume()
			disk.SetHook(func(descriptor uintptr) uintptr {
				close(stalled)
				<-resumed
				return descriptor
			})
			header := appendBatchHeader(nil, start, logstore.Batch{First: 1, Count: 1})
			require.NoError(t, client.Send("server", appendMethod, func(_ []byte, err error) { appended <- err }, header, []byte("body")))
			require.NoError(t, notify.Wait(ctx, stalled))
			_, err = client.Call(ctx, "server", confirmMethod, appendPosition(nil, start))
			require.NoError(t, err)
			require.Empty(t, appended)
			resume()
			require.NoError(t, <-appended)
		})
	}
}
