package api

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/voter"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// errorCodes maps errors to status codes. The first match counts.
var errorCodes = []struct {
	code    codes.Code
	targets []error
}{
	{codes.InvalidArgument, []error{volume.ErrInvalidArgument, id.ErrInvalidName, labels.ErrInvalid}},
	{codes.NotFound, []error{volume.ErrNotFound, volume.ErrDeleted, catalog.ErrNotFound, registry.ErrUnknownMove}},
	{codes.AlreadyExists, []error{volume.ErrExists, catalog.ErrExists}},
	{codes.OutOfRange, []error{volume.ErrTimeOutOfRange}},
	{codes.Aborted, []error{volume.ErrPreconditionFailed, catalog.ErrSuperseded, catalog.ErrGroupAborted}},
	{codes.PermissionDenied, []error{volume.ErrShortensRetention, volume.ErrDestroysInstant}},
	{codes.FailedPrecondition, []error{
		volume.ErrAttached, volume.ErrMoving, volume.ErrHeld, volume.ErrNodeUnavailable, membership.ErrStillVoter, membership.ErrHasAttachments, voter.ErrRunning,
		voter.ErrCreationRefused,
		volume.ErrDeviceInUse, volume.ErrDeviceUnavailable, volume.ErrRestoreUnfinished, catalog.ErrOwnershipUnconfirmed,
		registry.ErrNotPaired, registry.ErrTooManyRefusals, migration.ErrRefused, migration.ErrPeerUnavailable, migration.ErrWrongState,
		volume.ErrBackupIncomplete, standby.ErrRefused, standby.ErrPeerUnavailable, standby.ErrSourceNotFenced,
		volume.ErrRestoreSuperseded, volume.ErrLocked, volume.ErrLockUnsupported,
	}},
	{codes.DataLoss, []error{volume.ErrDataLost}},
	{codes.ResourceExhausted, []error{volume.ErrPoolFull, pool.ErrFull}},
	{codes.DataLoss, []error{pool.ErrNotFound}},
	{codes.Unimplemented, []error{volume.ErrGroupsUnsupported, volume.ErrSchedulesUnsupported}},
	{codes.Unavailable, []error{catalog.ErrUnavailable, transport.ErrUnreachable}},
}

// convertError gives the error of a handler its status code.
func convertError(ctx context.Context, err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	if ctx.Err() != nil {
		return status.Error(status.FromContextError(ctx.Err()).Code(), err.Error())
	}
	for _, mapping := range errorCodes {
		for _, target := range mapping.targets {
			if errors.Is(err, target) {
				return status.Error(mapping.code, err.Error())
			}
		}
	}
	return status.Error(codes.Internal, err.Error())
}

// NewUnknownNodeError returns the status for a request that names no member of the cluster.
func NewUnknownNodeError(code codes.Code, name id.Node) error {
	return status.Errorf(code, "the cluster has no node %q; `varve cluster status` lists the nodes", name)
}
