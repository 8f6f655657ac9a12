package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestExpiredNodeCredentialMakesTheStatusUnhealthy(t *testing.T) {
	t.Parallel()
	observed := observation{nodes: []membership.Node{{Name: "n1", Up: true}}, volumes: &volume.Health{}}
	observed.reports = map[id.Node]report{"n1": {IsStarted: true, CredentialExpiry: clock.FromTime(time.Now().Add(time.Hour))}}
	require.True(t, observed.computeStatus().Healthy)

	observed.reports["n1"] = report{IsStarted: true, CredentialExpiry: clock.FromTime(time.Now().Add(-time.Second))}
	status := observed.computeStatus()
	require.False(t, status.Healthy)
	require.Contains(t, status.Problems[0], "node n1: its credential expired")
}
