package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

// acceptNamesOrGroup accepts count names, or --selector with --at and no name.
func acceptNamesOrGroup(count int, selector *string) cobra.PositionalArgs {
	return acceptNames(func(command *cobra.Command, arguments []string) error {
		switch {
		case *selector == "":
			return cobra.ExactArgs(count)(command, arguments)
		case !command.Flags().Changed("at"):
			return errors.New("--selector needs --at, the instant of all volumes")
		default:
			return cobra.ExactArgs(0)(command, arguments)
		}
	})
}

func listSelectedVolumes(ctx context.Context, cluster *client.Client, selector string) ([]*varvev1.Volume, error) {
	volumes, err := cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: selector})
	if err == nil && len(volumes) == 0 {
		err = newNoMatchError(selector)
	}
	return volumes, err
}

// mapVolumesAt calls operation for each of volumes that existed at instant, and stops at the first failure.
// If instant is a snapshot that only some have, the others get its time.
func mapVolumesAt[Result any](
	ctx context.Context, app *application, cluster *client.Client, volumes []*varvev1.Volume, instant *varvev1.Instant,
	operation func(ctx context.Context, name string, at *varvev1.Instant) (Result, error),
) (_ []Result, err error) {
	timed, hasSnapshot := instant, map[string]bool{}
	if snapshot := instant.GetSnapshot(); snapshot != "" {
		var names []string
		for _, volume := range volumes {
			names = append(names, volume.Name)
		}
		time, owners, err := findSnapshotTime(ctx, cluster, names, snapshot)
		if err != nil {
			return nil, err
		}
		timed, hasSnapshot = newTimeInstant(time), owners
	}
	volumes = slices.DeleteFunc(slices.Clone(volumes), func(volume *varvev1.Volume) bool {
		isNewer := !hasSnapshot[volume.Name] && volume.CreatedTime.AsTime().After(timed.GetTime().AsTime())
		if isNewer {
			fmt.Fprintf(app.stderr, "Skipping volume %s, which was created after the instant\n", volume.Name)
		}
		return isNewer
	})
	if len(volumes) == 0 {
		return nil, fmt.Errorf("no selected volume existed at %s; choose a later instant", formatTime(timed.GetTime()))
	}
	results := make([]Result, len(volumes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(snapshotConcurrency)
	for index, volume := range volumes {
		at := timed
		if hasSnapshot[volume.Name] {
			at = instant
		}
		group.Go(func() (err error) {
			results[index], err = operation(ctx, volume.Name, at)
			return err
		})
	}
	return results, group.Wait()
}

// cloneSelectedVolumes gives the missing clones the instant of those that an interrupted command has created.
func (app *application) cloneSelectedVolumes(ctx context.Context, cluster *client.Client, selector, suffix string, at units.Instant, template *varvev1.CloneVolumeRequest) error {
	selected, err := listSelectedVolumes(ctx, cluster, selector)
	if err != nil {
		return err
	}
	isClone := map[string]bool{}
	for _, volume := range selected {
		isClone[volume.Name+suffix] = true
	}
	sources := slices.DeleteFunc(selected, func(volume *varvev1.Volume) bool { return isClone[volume.Name] })
	var existing *varvev1.Instant
	var copies []existingCopy
	for _, source := range sources {
		if err := id.ValidateName(source.Name + suffix); err != nil {
			return usageError{err}
		}
		clone, err := cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: source.Name + suffix})
		if status.Code(err) == codes.NotFound {
			continue
		} else if err != nil {
			return err
		}
		existing = clone.SourceInstant
		copies = append(copies, existingCopy{source: source.Name, subject: fmt.Sprintf("clone %q", clone.Name), time: existing.GetTime()})
	}
	if len(copies) == len(sources) {
		if err := checkCopiesCurrent(ctx, cluster, at, copies...); err != nil {
			return err
		}
	}
	instant, err := app.resolveCopyInstant(ctx, cluster, at, fmt.Sprintf("a clone with the suffix %q", suffix), existing)
	if err != nil {
		return err
	}
	clones, err := mapVolumesAt(ctx, app, cluster, sources, instant, func(ctx context.Context, name string, at *varvev1.Instant) (*varvev1.Volume, error) {
		request := proto.CloneOf(template)
		request.Source, request.Name, request.At = name, name+suffix, at
		return cluster.CloneVolume(ctx, request)
	})
	if err != nil {
		return err
	}
	return app.printResult(convertMessages(clones), func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tSIZE")
		for _, clone := range clones {
			fmt.Fprintf(w, "%s\t%s\n", clone.Name, units.FormatBytes(clone.SizeBytes))
		}
	})
}

func (app *application) attachSelectedViews(ctx context.Context, cluster *client.Client, selector string, template *varvev1.AttachVolumeRequest) error {
	volumes, err := listSelectedVolumes(ctx, cluster, selector)
	if err != nil {
		return err
	}
	views, err := mapVolumesAt(ctx, app, cluster, volumes, template.At, func(ctx context.Context, name string, at *varvev1.Instant) (*varvev1.Attachment, error) {
		request := proto.CloneOf(template)
		request.Name, request.At = name, at
		return cluster.AttachVolume(ctx, request)
	})
	if err != nil {
		return fmt.Errorf("%w; `varve volume detach NAME --views` ends the views that were created", err)
	}
	return app.printResult(convertMessages(views), func(w io.Writer) {
		fmt.Fprintln(w, "VOLUME\tNODE\tNBD URI\tDEVICE")
		for _, view := range views {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", view.Volume, view.Node, view.NbdUri, cmp.Or(view.GetDevice(), "-"))
		}
	})
}
