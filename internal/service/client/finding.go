package client

import (
	"context"
	"maps"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// ListAllFindings returns the sum of all pages of ListFindings.
func (c *Client) ListAllFindings(ctx context.Context, selector string) (all *varvev1.ListFindingsResponse, err error) {
	all = &varvev1.ListFindingsResponse{Errors: map[string]string{}}
	all.Findings, err = collectPages(func(token string) ([]*varvev1.Finding, string, error) {
		page, err := varvev1.NewFindingServiceClient(c).ListFindings(ctx, &varvev1.ListFindingsRequest{Selector: selector, PageToken: token})
		all.VolumeCount += page.GetVolumeCount()
		all.OmittedFindingCount += page.GetOmittedFindingCount()
		maps.Copy(all.Errors, page.GetErrors())
		return page.GetFindings(), page.GetNextPageToken(), err
	})
	return all, err
}
