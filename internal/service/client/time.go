package client

import (
	"context"
	"errors"

	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
)

// ReadClusterTime returns a lower bound of the present cluster time. It waits while that is unknown.
func (c *Client) ReadClusterTime(ctx context.Context) (now *timestamppb.Timestamp, err error) {
	err = retry.UntilSuccess(ctx, func() error {
		response, err := c.Ping(ctx, &varvev1.PingRequest{})
		if now = response.GetTime(); err == nil && now == nil {
			return errors.New("cluster time is unknown until a majority of the voters runs; see `varve cluster status`")
		}
		return retry.Permanent(err)
	})
	return now, err
}
