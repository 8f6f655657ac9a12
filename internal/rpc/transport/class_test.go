package transport_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func TestHandlerReceivesClassOfRequest(t *testing.T) {
	method := transport.Method{Code: 1, Name: "test.class"}
	client, server := transporttest.NewPort(t).NewEndpointPair(t)
	server.Handle(method, func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) {
		return []byte(transport.GetClass(ctx).String()), nil
	})
	for _, caller := range []*transport.Endpoint{client, server} {
		for _, class := range []scheduling.Class{scheduling.ClassRepair, scheduling.ClassForeground} {
			reply, err := caller.Call(t.Context(), server.GetSelf(), method.WithClass(class))
			require.NoError(t, err)
			require.Equal(t, class.String(), string(reply))
		}
	}
}
