// Package csi is the Container Storage Interface driver.
//
// Invariants:
//   - The driver is not on the I/O path. Each call derives its work from the cluster and
//     the mount table, so the process may be killed at any instruction.
//   - A volume is recorded in Config.StateDirectory before it is attached, and is detached
//     once it has no target, whether or not the orchestrator unstages it.
//   - A volume is formatted only if the cluster proves that it holds no user data. Nothing
//     that is read from the device takes part in that decision.
//   - A volume is taken from another node only if the cluster finds that node down.
//   - No annotation names a volume, so a claim reaches only what Kubernetes has authorized
//     or what an operator has moved or labeled for its namespace and name.
//   - A claim gets no new volume while one has arrived for it or is on its way, unless an annotation asks for that.
//   - An annotation reaches no instant before its claim was bound to the volume.
package csi

import (
	"context"
	"log/slog"
	"net"
	"path"
	"sync"
	"sync/atomic"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"k8s.io/mount-utils"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

// DriverName identifies the driver in StorageClasses and PersistentVolumes.
const DriverName = "csi.varve.io"

// Config configures Serve.
type Config struct {
	Cluster     *client.Client
	ClusterName string
	// Credential is the one that Cluster starts with, and LoadCredential returns the present one.
	Credential     pki.Credential
	LoadCredential func() (pki.Credential, error)
	// StateDirectory holds a file for each staged volume.
	StateDirectory string
	// Node is the Varve node on this machine. If it is empty, there is no node service.
	Node id.Node
	// ServesController enables the controller service and the rollback of claims.
	ServesController bool
	// Kubernetes is nil under another orchestrator.
	Kubernetes *kubernetes.Client
	// DaemonPods selects the pods that the controller deletes from dead machines. It needs both fields.
	DaemonPods kubernetes.Scope
	// GuardedDaemonSet, if set, runs the nodes in the namespace of DaemonPods. See package stopguard.
	GuardedDaemonSet string
	// DefaultFilesystem applies to a volume capability that names none.
	DefaultFilesystem Filesystem
	// TakeoverDelay is how long a writer's node must be down before its volume is taken.
	TakeoverDelay time.Duration
	// RestartTimeout replaces TakeoverDelay while the kubelet beside that node is alive.
	RestartTimeout time.Duration
	Logger         *slog.Logger
}

// driver holds what the services share.
type driver struct {
	Config
	// busyKeys has an entry for each volume or name with a call in progress.
	busyKeys sync.Map
	// destinations has the cluster to which each volume has moved, by name. Only a controller in Kubernetes sets it.
	destinations atomic.Pointer[map[string]string]
}

// Serve runs the driver on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	d := &driver{Config: config}
	tasks.Go(func() { d.maintainCredential(ctx) })
	server := grpc.NewServer(grpc.UnaryInterceptor(d.logCall))
	spec.RegisterIdentityServer(server, &identityService{driver: d})
	if d.Node != "" {
		service := &nodeService{driver: d, mounter: mount.NewWithoutSystemd(""), lifetime: ctx, trimLimiter: rate.NewLimiter(maxTrimBatchRate, 1)}
		service.resumeTrimming()
		spec.RegisterNodeServer(server, service)
		tasks.Go(func() { service.releaseUnusedVolumes(ctx) })
	}
	if d.ServesController {
		spec.RegisterControllerServer(server, &controllerService{driver: d})
		spec.RegisterGroupControllerServer(server, &groupService{driver: d})
		if d.Kubernetes != nil {
			tasks.Go(func() { d.runRollbacks(ctx) })
			tasks.Go(func() { d.trackBindings(ctx) })
			tasks.Go(func() { d.trackDepartures(ctx) })
			tasks.Go(func() { d.deleteDeadPods(ctx) })
			tasks.Go(func() { d.guardStops(ctx) })
		}
	}
	context.AfterFunc(ctx, server.GracefulStop)
	return server.Serve(listener)
}

// logCall logs no request field but the volume ID, because others may hold secrets.
func (d *driver) logCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	start := time.Now()
	response, err := handler(ctx, request)
	logger := d.Logger.With("method", path.Base(info.FullMethod), "duration", time.Since(start))
	if volumeRequest, hasVolume := request.(interface{ GetVolumeId() string }); hasVolume {
		logger = logger.With("volume", volumeRequest.GetVolumeId())
	}
	if err == nil {
		logger.Debug("call succeeded")
		return response, nil
	}
	logger.Warn("call failed", "error", err)
	if status.Code(err) == codes.Unknown {
		err = status.Error(codes.Internal, err.Error())
	}
	return nil, client.AddClusterToStatus(err, d.ClusterName)
}

// lockKey fails if another call for key is in progress, as after a timeout of the caller.
func (d *driver) lockKey(key string) (unlock func(), err error) { return d.lockKeyAs(key, false) }

// lockKeyAs is lockKey for a holder with isAwaited.
func (d *driver) lockKeyAs(key string, isAwaited bool) (unlock func(), err error) {
	if holder, isBusy := d.busyKeys.Load(key); isBusy && holder.(keyHolder).isAwaited {
		select {
		case <-holder.(keyHolder).done:
		case <-time.After(cleanupTimeout):
		}
	}
	return d.tryLockKey(key, isAwaited)
}

// keyHolder is a value of driver.busyKeys.
type keyHolder struct {
	// isAwaited makes lockKey wait, because its caller does not expect this holder: a release, or an attempt to grow.
	isAwaited bool
	done      chan struct{}
}

func (d *driver) tryLockKey(key string, isAwaited bool) (unlock func(), err error) {
	holder := keyHolder{isAwaited: isAwaited, done: make(chan struct{})}
	if _, isBusy := d.busyKeys.LoadOrStore(key, holder); isBusy {
		return nil, status.Errorf(codes.Aborted, "another operation on %q is in progress", key)
	}
	return func() {
		d.busyKeys.Delete(key)
		close(holder.done)
	}, nil
}
