package voter

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestReinstalledVotersCreateACatalogOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.createVolume("original")
	c.stopObserver()
	c.killNodes(0, 1, 2)
	c.clearDisks(0, 1, 2, 3)
	for index := range c.settings {
		c.settings[index].InitTime = time.Now().Add(-CreationWindow)
	}
	c.startObserver()
	c.startNodes(0, 1, 2)
	c.waitUntil("the start markers refuse the request", func() bool { return errors.Is(c.service.AuthorizeCreation(c.ctx), ErrCreationRefused) })

	c.stopObserver()
	c.killNodes(0, 1, 2)
	c.reinstallMachines(0, 1, 2, 3)
	c.startObserver()
	c.startNodes(0, 1, 2)
	c.waitUntil("the status names the command", func() bool { return strings.Contains(c.service.GetStatus(c.ctx).Message, "varve cluster create") })
	time.Sleep(creationDelay)
	c.requireUnavailable()
	require.ErrorIs(t, c.service.AuthorizeCreation(c.ctx), catalog.ErrUnavailable)
	c.waitUntil("the catalog exists", func() bool { return c.service.AuthorizeCreation(c.ctx) == nil })
	c.requireVolumes()
}

func TestJoinFileIsFreshOnlyNearItsCreation(t *testing.T) {
	for age, expected := range map[time.Duration]bool{0: true, -time.Minute: true, CreationWindow: false, -time.Hour: false} {
		require.Equal(t, expected, (&creationGate{initTime: time.Now().Add(-age)}).hasFreshJoinFile(), age)
	}
	require.False(t, new(creationGate).hasFreshJoinFile())
}
