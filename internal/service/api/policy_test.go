package api_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/node/nodetest"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	readOnlyMethods = "Ping GetStatus CheckStop GetVolume ListVolumes GetHistory DiffVolume ListSnapshots ListSchedules ListMoves ListPeers ListRestorePlans ListFindings ListViews ListStandbys "
	csiMethods      = readOnlyMethods +
		"CreateVolume AttachVolume DetachVolume CloneVolume ResizeVolume SetWriteLimits DeleteVolume UpdateLabels CreateSnapshot CreateGroupSnapshot DeleteSnapshot " +
		"BeginFormat FinishFormat RestoreVolume BeginRestorePlan EndRestorePlan CreateStandby "
	operatorMethods = csiMethods +
		"UndeleteVolume MapOffset SetRetention SetHold SetClusterHold CollectGarbage Scrub SetMaintenance ListAuditRecords ListRevocations " +
		"CheckPeer GetLastAborts PrepareMove CommitMove AbortMove UndeleteSnapshot SetSchedule DeleteSchedule CloneStandby DeleteStandby "
)

func listMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("varve.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			serviceMethods := file.Services().Get(serviceIndex).Methods()
			for methodIndex := range serviceMethods.Len() {
				methods = append(methods, serviceMethods.Get(methodIndex))
			}
		}
		return true
	})
	return methods
}

func newTLSConfig(t *testing.T, cluster *nodetest.Cluster, role pki.Role, service pki.Service) *tls.Config {
	credential, err := cluster.Config.Authority.Issue(role, "test", time.Hour)
	require.NoError(t, err)
	tlsConfig, err := credential.NewClientConfig(service)
	require.NoError(t, err)
	return tlsConfig
}

// callWithEmptyRequest works for unary and streaming methods alike.
func callWithEmptyRequest(t *testing.T, conn *grpc.ClientConn, method protoreflect.MethodDescriptor) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(&emptypb.Empty{}))
	return stream.RecvMsg(&emptypb.Empty{})
}

func TestEveryMethodAgainstEveryRole(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	methods := listMethods()
	require.Greater(t, len(methods), len(strings.Fields(operatorMethods)))
	for role, allowedMethods := range map[pki.Role]string{
		pki.RoleAdministrator: "", pki.RoleOperator: operatorMethods, pki.RolePaired: operatorMethods, pki.RoleCSI: csiMethods, pki.RoleReadOnly: readOnlyMethods,
		pki.RoleNode: "", pki.RolePeer: "", "unknown": "",
	} {
		tlsConfig := newTLSConfig(t, cluster, role, pki.ServiceAPI)
		conn, err := grpc.NewClient("passthrough:///"+cluster.Config.Endpoints[0],
			grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)), grpc.WithNoProxy())
		require.NoError(t, err)
		for _, method := range methods {
			err := callWithEmptyRequest(t, conn, method)
			isAllowed := role == pki.RoleAdministrator || slices.Contains(strings.Fields(allowedMethods), string(method.Name()))
			require.Equal(t, isAllowed, status.Code(err) != codes.PermissionDenied, "role %s, method %s: %v", role, method.Name(), err)
			require.NotContains(t, []codes.Code{codes.Internal, codes.Unknown, codes.Unimplemented, codes.Unavailable}, status.Code(err),
				"role %s, method %s: %v", role, method.Name(), err)
		}
		require.NoError(t, conn.Close())
	}
}

func TestOnlyAdministratorsDropAStandby(t *testing.T) {
	t.Parallel()
	cluster, request := nodetest.StartCluster(t, 5), &varvev1.DeleteStandbyRequest{Name: "data", DropHistory: true}
	_, err := cluster.NewClient(t, pki.RoleOperator).DeleteStandby(t.Context(), request)
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = cluster.DeleteStandby(t.Context(), request)
	require.NoError(t, err)
}

func TestOnlyNodesReachInternalServices(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	for _, role := range []pki.Role{pki.RoleAdministrator, pki.RoleOperator, pki.RoleCSI, pki.RoleReadOnly, pki.RolePeer, pki.RolePaired} {
		for _, service := range []pki.Service{pki.ServiceData, pki.ServiceCatalogPeer, pki.ServiceCatalogClient} {
			conn, err := transport.DialTLS(t.Context(), cluster.Config.Endpoints[0], newTLSConfig(t, cluster, role, service))
			require.NoError(t, err)
			require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err = conn.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF, "role %s, service %s", role, service)
			_ = conn.Close() // The close alert may fail, because the node has closed its end.
		}
	}
}

func TestOnlyAdministratorsDestroyHistory(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	ctx, operator, csi := t.Context(), cluster.NewClient(t, pki.RoleOperator), cluster.NewClient(t, pki.RoleCSI)
	requireAllowed := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	requireDenied := func(_ any, err error) {
		t.Helper()
		require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)
	}

	requireAllowed(csi.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: "data", SizeBytes: 4096, Retention: durationpb.New(volume.MinRetention)}))
	requireAllowed(csi.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "csi-old"}))
	old, err := operator.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "old"})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		shown, err := csi.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: "data"})
		return err == nil && shown.EarliestTime.AsTime().After(old.Time.AsTime())
	}, 2*time.Minute, 100*time.Millisecond)
	requireDenied(csi.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: "data", Name: "old"}))
	requireDenied(operator.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: "data", Name: "old"}))
	requireAllowed(csi.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: "data", Name: "csi-old"}))
	requireAllowed(cluster.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: "data", Name: "old"}))

	requireAllowed(operator.SetRetention(ctx, &varvev1.SetRetentionRequest{Name: "data", Retention: durationpb.New(time.Hour)}))
	requireAllowed(operator.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: "data", Name: "new"}))
	requireAllowed(operator.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: "data", Name: "new"}))
	requireDenied(operator.SetRetention(ctx, &varvev1.SetRetentionRequest{Name: "data", Retention: durationpb.New(time.Minute)}))
	requireAllowed(cluster.SetRetention(ctx, &varvev1.SetRetentionRequest{Name: "data", Retention: durationpb.New(time.Minute)}))

	requireAllowed(operator.SetHold(ctx, &varvev1.SetHoldRequest{Name: "data"}))
	requireDenied(operator.SetHold(ctx, &varvev1.SetHoldRequest{Name: "data", Release: true}))
	requireAllowed(operator.SetClusterHold(ctx, &varvev1.SetClusterHoldRequest{}))
	requireDenied(operator.SetClusterHold(ctx, &varvev1.SetClusterHoldRequest{Release: true}))
	requireAllowed(cluster.SetClusterHold(ctx, &varvev1.SetClusterHoldRequest{Release: true}))
}

func TestCredentialExpiresOnAnOpenConnection(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5)
	credential, err := cluster.Config.Authority.Issue(pki.RoleOperator, "test", 3*time.Second)
	require.NoError(t, err)
	operator := cluster.NewClient(t, pki.RoleOperator)
	require.NoError(t, operator.SetCredential(credential))
	require.Eventually(t, func() bool {
		_, err := operator.ListVolumes(t.Context(), &varvev1.ListVolumesRequest{})
		return status.Code(err) == codes.Unauthenticated
	}, time.Minute, 50*time.Millisecond)
}
