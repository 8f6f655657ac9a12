package guest

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var useGuest = flag.Bool("guest", false, "run the test, which downloads a kernel from Debian")

func TestWaitReportsExitStatusOfScript(t *testing.T) {
	if !*useGuest {
		t.Skip("needs the flag -guest")
	}
	require.ErrorContains(t, Start(t, Config{Script: "exit 3", SharedDirectory: t.TempDir()}).Wait(t.Context()), "status 3")
}
