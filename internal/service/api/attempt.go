package api

import (
	"context"
	"regexp"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

var attemptPattern = regexp.MustCompile(`^([[:alnum:]]{16,64})/(\d{1,18})$`)

// ParseAttempt returns the attempt in the request's metadata, or the zero value if there is none.
func ParseAttempt(ctx context.Context) (catalog.Attempt, error) {
	values := metadata.ValueFromIncomingContext(ctx, varvev1.AttemptKey)
	if len(values) == 0 {
		return catalog.Attempt{}, nil
	}
	fields := attemptPattern.FindStringSubmatch(values[0])
	if fields == nil {
		return catalog.Attempt{}, status.Errorf(codes.InvalidArgument, "metadata %s does not match %s", varvev1.AttemptKey, attemptPattern)
	}
	number, _ := strconv.ParseUint(fields[2], 10, 64) // Any 18 digits fit.
	return catalog.Attempt{Request: fields[1], Number: number}, nil
}

// startAttempt applies catalog.StartAttempt to the attempt in the request's metadata, if there is one.
func (s *Server) startAttempt(ctx context.Context, method string) (context.Context, error) {
	if !policy[method].ordersAttempts {
		return ctx, nil
	}
	attempt, err := ParseAttempt(ctx)
	if err != nil || attempt.Request == "" {
		return ctx, err
	}
	return s.config.Catalog.StartAttempt(ctx, attempt)
}
