package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newScheduleCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "schedule", Short: "Take snapshots at regular instants, for history beyond the retention"}
	command.AddCommand(newScheduleSetCommand(app), newScheduleListCommand(app), newScheduleDeleteCommand(app))
	return command
}

func newScheduleSetCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME --every DURATION (--keep-count COUNT | --keep-for DURATION)",
		Short: "Create or change a schedule",
		Long: `Create or change a schedule. Its instants are multiples of --every in UTC, counted from
Thursday, 1 January 1970, plus --offset. A snapshot is called NAME-YYYYMMDD-HHMMSS.
A change applies to later snapshots only, so it never destroys one early.`,
		Example: "  varve schedule set nightly --every 1d --offset 2h --keep-for 90d --selector tier=gold\n" +
			"  varve schedule set weekly --every 7d --offset 3d --keep-count 52",
		Args: acceptNames(cobra.ExactArgs(1)),
	}
	request := &varvev1.Schedule{}
	var interval, offset, keepAge time.Duration
	command.Flags().StringVarP(&request.Selector, "selector", "l", "", "`SELECTOR` of the volumes' labels (default: all volumes)")
	addRetentionFlag(command, &interval, "every", "", "time between two snapshots")
	addDurationFlag(command, &offset, "offset", "", "time from a multiple of --every to the snapshot")
	command.Flags().Uint32Var(&request.KeepCount, "keep-count", 0, "`COUNT` of snapshots to keep of each volume")
	addRetentionFlag(command, &keepAge, "keep-for", "", "age up to which a snapshot is kept")
	requireFlags(command, "every")
	command.MarkFlagsOneRequired("keep-count", "keep-for")
	command.MarkFlagsMutuallyExclusive("keep-count", "keep-for")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		request.Name, request.Interval, request.Offset, request.KeepAge = arguments[0], durationpb.New(interval), durationpb.New(offset), durationpb.New(keepAge)
		schedule, err := cluster.SetSchedule(ctx, request)
		if err != nil {
			return err
		}
		return app.printResult(schedule, func(w io.Writer) { printSchedules(w, schedule) })
	})
	return command
}

func newScheduleListCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the schedules", Example: "  varve schedule list", Args: cobra.NoArgs}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		response, err := cluster.ListSchedules(ctx, &emptypb.Empty{})
		if err != nil {
			return err
		}
		return app.printResult(convertMessages(response.Schedules), func(w io.Writer) { printSchedules(w, response.Schedules...) })
	})
	return command
}

func newScheduleDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "delete NAME", Short: "End a schedule, and keep its snapshots", Example: "  varve schedule delete nightly", Args: acceptNames(cobra.ExactArgs(1)),
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		request := &varvev1.DeleteScheduleRequest{Name: arguments[0]}
		if _, err := cluster.DeleteSchedule(ctx, request); err != nil {
			return err
		}
		return app.printResult(request, func(w io.Writer) { fmt.Fprintf(w, "Deleted schedule %s.\n", request.Name) })
	})
	return command
}

func printSchedules(w io.Writer, schedules ...*varvev1.Schedule) {
	fmt.Fprintln(w, "NAME\tSELECTOR\tEVERY\tKEEP\tNEXT\tSTATE")
	for _, schedule := range schedules {
		keep, state := units.FormatDuration(schedule.KeepAge.AsDuration()), "ok"
		if schedule.KeepCount > 0 {
			keep = strconv.Itoa(int(schedule.KeepCount))
		}
		if schedule.Failure != "" {
			state = "failed; see `varve cluster status`"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", schedule.Name, cmp.Or(schedule.Selector, "-"),
			units.FormatDuration(schedule.Interval.AsDuration()), keep, formatTime(schedule.NextTime), state)
	}
}
