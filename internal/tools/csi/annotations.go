package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

// Annotations that a user sets on a claim.
const (
	sourceTimeAnnotation = "varve.io/source-time"
	adoptAnnotation      = "varve.io/adopt"
	rollbackAnnotation   = "varve.io/rollback-to"
)

// Annotations in which the driver reports on a rollback.
const (
	rollbackStatusAnnotation = "varve.io/rollback-status"
	rolledBackAnnotation     = "varve.io/rolled-back-to"
	undoTimeAnnotation       = "varve.io/undo-time"
	// rollbackDeadlineAnnotation is the time by which a running rollback has ended, unless its controller has died.
	// It also identifies that rollback, and no other starts before it.
	rollbackDeadlineAnnotation = "varve.io/rollback-deadline"
)

// movedAnnotation names the cluster to which the volume of a claim or PersistentVolume has moved.
const movedAnnotation = "varve.io/moved-to"

// adoptionPolicy is the meaning of adoptAnnotation.
type adoptionPolicy int

const (
	adoptIfMoved adoptionPolicy = iota
	adoptAlways
	adoptNever
)

var uidSuffixPattern = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)

// claimOptions are the properties of a claim that affect provisioning.
type claimOptions struct {
	// sourceTime is nil for the present.
	sourceTime *varvev1.Instant
	adoption   adoptionPolicy
	// claimObject is nil under another orchestrator.
	claimObject *kubernetes.Claim
	// tenant is the claim as a value of tenantLabel.
	tenant string
	// sourceNamespace and sourceClaim are those of the claim's dataSourceRef, where it has them.
	sourceNamespace, sourceClaim string
}

// readClaimOptions fails if it cannot read the claim, since ignoring an annotation would provision the wrong content.
func (d *driver) readClaimOptions(ctx context.Context, parameters volumeParameters, claimUID string, source *spec.VolumeContentSource) (claimOptions, error) {
	if d.Kubernetes == nil {
		return claimOptions{}, nil
	}
	if parameters.namespace == "" || parameters.claim == "" {
		return claimOptions{}, status.Errorf(codes.InvalidArgument,
			"parameters %s and %s are required; run csi-provisioner with --extra-create-metadata", namespaceParameter, claimParameter)
	}
	claim, err := d.Kubernetes.GetClaim(ctx, parameters.namespace, parameters.claim)
	if err != nil {
		return claimOptions{}, fmt.Errorf("read claim %s/%s: %w", parameters.namespace, parameters.claim, err)
	}
	if claimUID != "" && claimUID != string(claim.UID) {
		return claimOptions{}, status.Errorf(codes.NotFound, "claim %s/%s with UID %s was deleted; the present claim of that name has UID %s",
			claim.Namespace, claim.Name, claimUID, claim.UID)
	}
	options, err := parseClaimOptions(claim.Annotations, source)
	if err != nil {
		return claimOptions{}, status.Error(codes.InvalidArgument, err.Error())
	}
	options.claimObject, options.tenant = claim, formatTenant(kubernetes.GetClaimID(claim))
	if reference := claim.Spec.DataSourceRef; reference != nil {
		options.sourceNamespace, options.sourceClaim = *cmp.Or(reference.Namespace, &claim.Namespace), reference.Name
	}
	return options, nil
}

func parseClaimOptions(annotations map[string]string, source *spec.VolumeContentSource) (options claimOptions, err error) {
	if text, isSet := annotations[sourceTimeAnnotation]; isSet {
		if source.GetVolume() == nil {
			return options, fmt.Errorf("annotation %s requires a dataSource of kind PersistentVolumeClaim", sourceTimeAnnotation)
		}
		if options.sourceTime, err = parseFixedInstant(text); err != nil {
			return options, fmt.Errorf("annotation %s: %w", sourceTimeAnnotation, err)
		}
	}
	if text, isSet := annotations[adoptAnnotation]; isSet {
		adoptsVolume, err := strconv.ParseBool(text)
		if err != nil {
			return options, fmt.Errorf(`annotation %s is %.100q, expected "true" or "false"`, adoptAnnotation, text)
		}
		if options.adoption = adoptNever; adoptsVolume {
			options.adoption = adoptAlways
		}
	}
	return options, nil
}

// parseFixedInstant accepts a time whose meaning depends on neither when nor where it is read.
func parseFixedInstant(text string) (*varvev1.Instant, error) {
	instant, err := units.ParseInstant(text, func() (*time.Location, error) { return nil, errors.New("an annotation has none") })
	if err != nil {
		return nil, err
	}
	if instant.Kind == units.InstantSnapshot {
		return &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: instant.Snapshot}}, nil
	}
	if instant.Kind != units.InstantAbsolute {
		return nil, fmt.Errorf("time %q is relative; write it like 2026-01-01T12:00:00Z", text)
	}
	return &varvev1.Instant{Kind: &varvev1.Instant_Time{Time: timestamppb.New(instant.Time)}}, nil
}
