package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/config"
)

// fakeNode serves one volume, whose epoch it shares with the other nodes.
type fakeNode struct {
	varvev1.UnimplementedClusterServiceServer
	varvev1.UnimplementedVolumeServiceServer
	server              *grpc.Server
	address             string
	isPaused, isUnready atomic.Bool
	hasJoined           atomic.Bool
	cluster             *fakeCluster
}

type fakeCluster struct {
	*Client
	configuration config.Cluster
	ctx           context.Context
	nodes         []*fakeNode
	epoch         atomic.Uint64
	isDetached    atomic.Bool
	attachmentID  atomic.Pointer[string]
	// beforeAttach, if set, runs once, when the first attach request arrives.
	beforeAttach atomic.Pointer[func(*fakeNode)]
	attachErrors chan error
	// lastCatalogIDs is the metadata of the last GetVolume request.
	lastCatalogIDs atomic.Pointer[[]string]
}

func (n *fakeNode) Ping(ctx context.Context, _ *varvev1.PingRequest) (*varvev1.PingResponse, error) {
	if n.isPaused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	response := &varvev1.PingResponse{Node: n.address, Ready: !n.isUnready.Load()}
	if n.hasJoined.Load() {
		response.CatalogId = "catalog"
	}
	return response, nil
}

func (n *fakeNode) GetVolume(ctx context.Context, _ *varvev1.GetVolumeRequest) (*varvev1.Volume, error) {
	n.cluster.lastCatalogIDs.Store(new(metadata.ValueFromIncomingContext(ctx, varvev1.CatalogKey)))
	return &varvev1.Volume{Id: "1", Epoch: n.cluster.epoch.Load(), AttachedNode: n.getAttachedNode(), AttachmentId: n.cluster.attachmentID.Load()}, nil
}

func (n *fakeNode) getAttachedNode() string {
	if n.cluster.isDetached.Load() {
		return ""
	}
	return n.address
}

func (n *fakeNode) RestoreVolume(ctx context.Context, request *varvev1.RestoreVolumeRequest) (*varvev1.RestoreVolumeResponse, error) {
	_, err := n.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Precondition: request.Precondition})
	return &varvev1.RestoreVolumeResponse{}, err
}

// DetachVolume fences the writer, and fails because another client attaches before the log is published.
func (n *fakeNode) DetachVolume(context.Context, *varvev1.DetachVolumeRequest) (*varvev1.Volume, error) {
	if n.cluster.epoch.Add(2) == 2 {
		return nil, status.Error(codes.Aborted, "epoch has changed")
	}
	return &varvev1.Volume{}, nil
}

func (n *fakeNode) DeleteVolume(ctx context.Context, _ *varvev1.DeleteVolumeRequest) (*varvev1.Volume, error) {
	return n.DetachVolume(ctx, nil)
}

func (n *fakeNode) ListVolumes(context.Context, *varvev1.ListVolumesRequest) (*varvev1.ListVolumesResponse, error) {
	return nil, status.Error(codes.Unavailable, "the listing is unavailable")
}

func (n *fakeNode) AttachVolume(_ context.Context, request *varvev1.AttachVolumeRequest) (_ *varvev1.Attachment, err error) {
	defer func() { n.cluster.attachErrors <- err }()
	if hook := n.cluster.beforeAttach.Swap(nil); hook != nil {
		(*hook)(n)
	}
	epoch := request.Precondition.Epoch
	if !n.cluster.epoch.CompareAndSwap(epoch, epoch+1) {
		return nil, status.Error(codes.Aborted, "epoch has changed")
	}
	return &varvev1.Attachment{Node: n.address, Epoch: epoch + 1}, nil
}

func startFakeCluster(t *testing.T) *fakeCluster {
	var listeners []net.Listener
	var addresses []string
	for range config.VoterCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	join, configuration, err := config.NewCluster(config.InitOptions{Name: "test", Voters: addresses})
	require.NoError(t, err)
	tlsConfig, err := join.Credential.NewServerConfig()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)

	cluster := &fakeCluster{configuration: configuration, ctx: ctx, attachErrors: make(chan error, 16)}
	for index, listener := range listeners {
		node := &fakeNode{server: grpc.NewServer(grpc.Creds(credentials.NewTLS(tlsConfig))), address: addresses[index], cluster: cluster}
		varvev1.RegisterClusterServiceServer(node.server, node)
		varvev1.RegisterVolumeServiceServer(node.server, node)
		go func() { _ = node.server.Serve(listener) }()
		t.Cleanup(node.server.Stop)
		cluster.nodes = append(cluster.nodes, node)
	}
	cluster.Client, err = New(configuration)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

func (c *fakeCluster) requireServedBy(t *testing.T, expected *fakeNode) {
	c.lastReady.Store(nil)
	response, err := c.Ping(c.ctx, &varvev1.PingRequest{})
	require.NoError(t, err)
	require.Equal(t, expected.address, response.Node)
}

func TestClientSelectsTheOnlyReadyNode(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.nodes[0].server.Stop()
	cluster.nodes[1].isPaused.Store(true)
	cluster.nodes[2].isPaused.Store(true)
	cluster.nodes[3].isUnready.Store(true)
	require.NoError(t, cluster.pingEndpoint(cluster.ctx, cluster.members.configured[4]).err)
	for range 10 {
		cluster.requireServedBy(t, cluster.nodes[4])
	}
	cluster.nodes[4].server.Stop()
	cluster.requireServedBy(t, cluster.nodes[3])
}

func TestRequestNamesTheKnownCatalogToANodeWhosePingNamedNone(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.members.learned.CatalogID = "first"
	_, err := cluster.GetVolume(cluster.ctx, &varvev1.GetVolumeRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"first"}, *cluster.lastCatalogIDs.Load())
}

func TestRequestOnPausedNodeMovesAndItsDuplicateChangesNothing(t *testing.T) {
	cluster := startFakeCluster(t)
	resume := make(chan struct{})
	cluster.beforeAttach.Store(new(func(node *fakeNode) {
		node.isPaused.Store(true)
		<-resume
	}))
	attachment, err := cluster.AttachVolume(cluster.ctx, &varvev1.AttachVolumeRequest{Force: true})
	require.NoError(t, err)
	require.NoError(t, <-cluster.attachErrors)

	close(resume)
	require.Equal(t, codes.Aborted, status.Code(<-cluster.attachErrors))
	require.Equal(t, attachment.Epoch, cluster.epoch.Load())
}

func TestOnlyAnAutomaticPreconditionIsRenewed(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.beforeAttach.Store(new(func(*fakeNode) { cluster.epoch.Add(1) }))
	attachment, err := cluster.AttachVolume(cluster.ctx, &varvev1.AttachVolumeRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 2, attachment.Epoch)

	_, err = cluster.AttachVolume(cluster.ctx, &varvev1.AttachVolumeRequest{Precondition: &varvev1.Precondition{Epoch: 1}})
	require.Equal(t, codes.Aborted, status.Code(err))
}

func TestPreconditionIsNotRenewedAgainstAWriterThatFollowsAnUnknownOutcome(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.beforeAttach.Store(new(func(node *fakeNode) {
		cluster.epoch.Add(2) // The attempt commits, and then another client attaches.
		node.isUnready.Store(true)
		<-cluster.ctx.Done()
	}))
	_, err := cluster.AttachVolume(cluster.ctx, &varvev1.AttachVolumeRequest{Force: true})
	require.Equal(t, codes.Aborted, status.Code(err))
	require.ErrorContains(t, err, "may have taken effect")
	require.EqualValues(t, 2, cluster.epoch.Load())
}

func TestRestoreKeepsItsPreconditionAfterAnUnknownOutcome(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.isDetached.Store(true)
	cluster.beforeAttach.Store(new(func(node *fakeNode) {
		cluster.epoch.Add(1) // Another client restores the volume.
		node.isUnready.Store(true)
		<-cluster.ctx.Done()
	}))
	_, err := cluster.RestoreVolume(cluster.ctx, &varvev1.RestoreVolumeRequest{Precondition: &varvev1.Precondition{VolumeId: "1"}})
	require.Equal(t, codes.Aborted, status.Code(err))
	require.EqualValues(t, 1, cluster.epoch.Load())
}

func TestPreconditionIsRenewedAfterAnUnknownOutcomeOnlyWithinOneAttachment(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*fakeCluster) (any, error){
		"attach": func(c *fakeCluster) (any, error) {
			return c.AttachVolume(c.ctx, &varvev1.AttachVolumeRequest{Force: true})
		},
		"restore": func(c *fakeCluster) (any, error) {
			return c.RestoreVolume(c.ctx, &varvev1.RestoreVolumeRequest{Force: true})
		},
	} {
		for attachmentID, expected := range map[string]codes.Code{"first": codes.OK, "second": codes.Aborted} {
			t.Run(name+"/"+attachmentID, func(t *testing.T) {
				t.Parallel()
				cluster := startFakeCluster(t)
				cluster.attachmentID.Store(new("first"))
				cluster.beforeAttach.Store(new(func(node *fakeNode) {
					cluster.epoch.Add(2)
					cluster.attachmentID.Store(&attachmentID)
					node.isUnready.Store(true)
					<-cluster.ctx.Done()
				}))
				_, err := call(cluster)
				require.Equal(t, expected, status.Code(err))
			})
		}
	}
}

func TestDetachAndDeleteDoNotFenceTheWriterThatFollowsTheirOwnFence(t *testing.T) {
	cluster := startFakeCluster(t)
	_, err := cluster.DetachVolume(cluster.ctx, &varvev1.DetachVolumeRequest{})
	require.Equal(t, codes.Aborted, status.Code(err))
	require.EqualValues(t, 2, cluster.epoch.Swap(0))
	_, err = cluster.DeleteVolume(cluster.ctx, &varvev1.DeleteVolumeRequest{Force: true})
	require.Equal(t, codes.Aborted, status.Code(err))
	require.EqualValues(t, 2, cluster.epoch.Load())
}

func TestUnavailableClusterIsReportedAndRetriedUntilTheContextEnds(t *testing.T) {
	cluster := startFakeCluster(t)
	for _, node := range cluster.nodes {
		node.server.Stop()
	}
	ctx, cancel := context.WithCancel(cluster.ctx)
	defer cancel()
	retryCount := 0
	cluster.OnRetry = func(error) {
		if retryCount++; retryCount == 3 {
			cancel()
		}
	}
	_, err := cluster.Ping(ctx, &varvev1.PingRequest{})
	require.Equal(t, codes.Canceled, status.Code(err))
	require.ErrorContains(t, err, `cluster "test" is unavailable`)
}

func TestSlowRequestFinishesWhenEveryNodeIsIntermittentlyUnready(t *testing.T) {
	cluster := startFakeCluster(t)
	var stallNode func(*fakeNode)
	stallNode = func(node *fakeNode) {
		cluster.beforeAttach.Store(&stallNode)
		node.isUnready.Store(true)
		time.Sleep(3 * pingInterval)
		node.isUnready.Store(false)
		cluster.epoch.Store(0) // A real node applies no canceled attempt.
	}
	cluster.beforeAttach.Store(&stallNode)
	_, err := cluster.AttachVolume(cluster.ctx, &varvev1.AttachVolumeRequest{Force: true})
	require.NoError(t, err)
}

func TestTimeoutIsNotAttributedToAnOutageThatHasEnded(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t)
	for _, node := range cluster.nodes {
		node.isUnready.Store(true)
	}
	cluster.beforeAttach.Store(new(func(node *fakeNode) {
		node.isUnready.Store(false)
		<-cluster.ctx.Done()
	}))
	ctx, cancel := context.WithTimeout(cluster.ctx, 15*time.Second)
	defer cancel()
	_, err := cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Precondition: &varvev1.Precondition{}})
	require.ErrorContains(t, err, "did not finish the request before the timeout")
}

func TestTimeoutOfSilentNodeIsNotAttributedToTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t)
	cluster.beforeAttach.Store(new(func(*fakeNode) {
		for _, node := range cluster.nodes {
			node.isPaused.Store(true)
		}
		<-cluster.ctx.Done()
	}))
	ctx, cancel := context.WithTimeout(cluster.ctx, 15*time.Second)
	defer cancel()
	_, err := cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Precondition: &varvev1.Precondition{}})
	require.ErrorContains(t, err, "stopped answering")
}

// lateTimerContext reports a deadline that does not cancel it.
type lateTimerContext struct {
	context.Context
	isExpired atomic.Bool
}

func (c *lateTimerContext) Deadline() (time.Time, bool) { return time.Unix(1, 0), c.isExpired.Load() }

func TestAttemptAfterTheDeadlineDoesNotReplaceTheCause(t *testing.T) {
	cluster := startFakeCluster(t)
	parent, cancel := context.WithCancel(cluster.ctx)
	defer cancel()
	ctx := &lateTimerContext{Context: parent}
	cluster.OnRetry = func(error) {
		ctx.isExpired.Store(true)
		time.AfterFunc(3*retryDelay, cancel)
	}
	_, err := cluster.ListVolumes(ctx, &varvev1.ListVolumesRequest{})
	require.ErrorContains(t, err, "the listing is unavailable")
}

func TestPingAfterTheDeadlineIsNoSilence(t *testing.T) {
	cluster := startFakeCluster(t)
	selected, err := cluster.selectEndpoint(cluster.ctx)
	require.NoError(t, err)
	parent, cancel := context.WithCancel(cluster.ctx)
	defer cancel()
	time.AfterFunc(4*pingInterval, cancel)
	ctx, state := &lateTimerContext{Context: parent}, &attemptState{requestStart: time.Now()}
	ctx.isExpired.Store(true)
	require.NoError(t, cluster.waitForFailover(ctx, selected, state))
	require.Nil(t, state.lastPing.Load())
	require.Error(t, ctx.Err())
}

func TestEndpointOfAnotherClusterIsNeverUsed(t *testing.T) {
	cluster, other := startFakeCluster(t), startFakeCluster(t)
	configuration := cluster.configuration
	configuration.Endpoints = append([]string{cluster.nodes[0].address}, other.configuration.Endpoints...)
	require.NoError(t, cluster.Close())
	var err error
	cluster.Client, err = New(configuration)
	require.NoError(t, err)
	cluster.nodes[0].isUnready.Store(true)
	cluster.requireServedBy(t, cluster.nodes[0])
}

func TestClientPrefersAnUnreadyNodeThatHasJoinedTheCatalog(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t)
	cluster.nodes[2].hasJoined.Store(true)
	for _, node := range cluster.nodes {
		node.isUnready.Store(true)
		require.NoError(t, cluster.pingEndpoint(cluster.ctx, node.address).err) // No handshake then delays a reply.
	}
	for range 10 {
		cluster.requireServedBy(t, cluster.nodes[2])
	}
}

func TestRetriesSlowDownDuringALongOutage(t *testing.T) {
	configuration := startFakeCluster(t).configuration
	synctest.Test(t, func(t *testing.T) {
		unreachable, err := NewWithDialer(configuration, func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed })
		require.NoError(t, err)
		defer func() { require.NoError(t, unreachable.Close()) }()
		retryCount := 0
		unreachable.OnRetry = func(error) { retryCount++ }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = unreachable.GetVolume(ctx, &varvev1.GetVolumeRequest{})
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
		require.InDelta(t, 85, retryCount, 15)
	})
}
