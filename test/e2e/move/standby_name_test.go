package move_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoVolumeTakesTheNameOfAStandby(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b")
	_, content := createFilledVolume(t, f.a, "orders", mebibyte)
	f.a.Run(t, "standby", "create", "orders", "--to", "b", "--wait")
	f.b.Run(t, "standby", "clone", "orders", "drill")
	for _, command := range []string{"volume create orders --size 1Mi", "volume clone drill orders", "standby clone orders orders"} {
		require.Contains(t, f.b.RequireFailure(t, 1, strings.Fields(command)...), "for its promotion")
	}
	f.b.Run(t, "standby", "promote", "orders", "--accept-loss")
	f.b.AttachVolume(t, "orders").RequireContent(t, 0, content)
}
