package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
)

func (app *application) beginRestorePlan(ctx context.Context, cluster *client.Client, request *varvev1.BeginRestorePlanRequest) (*varvev1.BeginRestorePlanResponse, error) {
	response, err := cluster.BeginRestorePlan(ctx, request)
	if err != nil {
		return nil, err
	}
	app.reportPlanInstant(response)
	return response, nil
}

// previewRestorePlan is beginRestorePlan for --dry-run: it records nothing.
func (app *application) previewRestorePlan(ctx context.Context, cluster *client.Client, request *varvev1.BeginRestorePlanRequest) (*varvev1.BeginRestorePlanResponse, error) {
	response, err := cluster.ListRestorePlans(ctx, &varvev1.ListRestorePlansRequest{DryRun: request})
	if err != nil {
		return nil, err
	}
	preview := cmp.Or(response.GetResumption(), &varvev1.BeginRestorePlanResponse{Plan: &varvev1.RestorePlan{To: request.To}})
	app.reportPlanInstant(preview)
	return preview, nil
}

func (app *application) reportPlanInstant(response *varvev1.BeginRestorePlanResponse) {
	if response.Resumed {
		fmt.Fprintf(app.stderr, "Using the instant %s of the unfinished restore of these volumes; --abort discards it\n", formatTime(response.Plan.To))
	} else {
		app.reportInstant(response.Plan.To)
	}
}

func listRestorePlans(ctx context.Context, cluster *client.Client) ([]*varvev1.RestorePlan, error) {
	response, err := cluster.ListRestorePlans(ctx, &varvev1.ListRestorePlansRequest{})
	return response.GetPlans(), err
}

// endRestorePlans ends and returns the plans that isSelected accepts.
func endRestorePlans(ctx context.Context, cluster *client.Client, isSelected func(*varvev1.RestorePlan) bool) ([]*varvev1.RestorePlan, error) {
	plans, err := listRestorePlans(ctx, cluster)
	plans = slices.DeleteFunc(plans, func(plan *varvev1.RestorePlan) bool { return !isSelected(plan) })
	for _, plan := range plans {
		if _, err := cluster.EndRestorePlan(ctx, &varvev1.EndRestorePlanRequest{Id: plan.Id}); err != nil {
			return nil, err
		}
	}
	return plans, err
}

// endUnusedRestorePlan ends a plan that this command has recorded, unless another command has resumed it.
func endUnusedRestorePlan(ctx context.Context, cluster *client.Client, begun *varvev1.BeginRestorePlanResponse) (err error) {
	if begun.Plan.Id != "" && !begun.Resumed {
		_, err = cluster.EndRestorePlan(ctx, &varvev1.EndRestorePlanRequest{Id: begun.Plan.Id, Revision: begun.Plan.Revision})
	}
	return err
}

// endFinishedRestorePlans ends the plan of a finished command, and those of earlierPlans whose volumes it
// has all restored, or whose last pending ones. It keeps one of those that a later command has resumed.
func endFinishedRestorePlans(ctx context.Context, cluster *client.Client, planID string, earlierPlans []*varvev1.RestorePlan, sortedNames []string) error {
	earlierPlans = slices.DeleteFunc(slices.Clone(earlierPlans), func(plan *varvev1.RestorePlan) bool {
		return plan.Id == planID || len(plan.Names) > 0 && countPlannedVolumes(plan, sortedNames) == 0
	})
	isCompleted := map[string]bool{}
	if len(earlierPlans) > 0 {
		currentPlans, err := listRestorePlans(ctx, cluster)
		if err != nil {
			return err
		}
		for _, plan := range currentPlans {
			isCompleted[plan.Id] = plan.Completed
		}
	}
	var requests []*varvev1.EndRestorePlanRequest
	for _, plan := range earlierPlans {
		if countPlannedVolumes(plan, sortedNames) == len(plan.Names) || !plan.Completed && isCompleted[plan.Id] {
			requests = append(requests, &varvev1.EndRestorePlanRequest{Id: plan.Id, Revision: plan.Revision})
		}
	}
	if planID != "" {
		requests = append(requests, &varvev1.EndRestorePlanRequest{Id: planID})
	}
	for _, request := range requests {
		if _, err := cluster.EndRestorePlan(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func countPlannedVolumes(plan *varvev1.RestorePlan, sortedNames []string) (count int) {
	for _, name := range plan.Names {
		if _, isFound := slices.BinarySearch(sortedNames, name); isFound {
			count++
		}
	}
	return count
}

// abortRestores ends the unfinished restores that include any of sortedNames.
func (app *application) abortRestores(ctx context.Context, cluster *client.Client, sortedNames []string) error {
	plans, err := endRestorePlans(ctx, cluster, func(plan *varvev1.RestorePlan) bool { return countPlannedVolumes(plan, sortedNames) > 0 })
	if err != nil {
		return err
	}
	return app.printResult(convertMessages(plans), func(w io.Writer) {
		for _, plan := range plans {
			fmt.Fprintf(w, "Ended the restore of %d volumes to %s. Those that it has restored stay restored.\n", len(plan.Names), formatTime(plan.To))
		}
		if len(plans) == 0 {
			fmt.Fprintln(w, "No restore of these volumes is unfinished.")
		}
	})
}
