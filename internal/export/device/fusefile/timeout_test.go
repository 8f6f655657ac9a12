package fusefile

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestRequestTimeoutIsOverriddenOrRefused(t *testing.T) {
	selectFor := func(defaultSeconds, maxSeconds string) (uint16, error) {
		return selectRequestTimeout(fstest.MapFS{"default_request_timeout": {Data: []byte(defaultSeconds)}, "max_request_timeout": {Data: []byte(maxSeconds)}})
	}
	for settings, expected := range map[[2]string]uint16{{"0\n", "0\n"}: 0, {"30\n", "0\n"}: 65535, {"30\n", "65535\n"}: 65535} {
		seconds, err := selectFor(settings[0], settings[1])
		require.NoError(t, err)
		require.Equal(t, expected, seconds, settings)
	}
	_, err := selectFor("0\n", "600\n")
	require.ErrorContains(t, err, "fs.fuse.max_request_timeout is 600")
	seconds, err := selectRequestTimeout(fstest.MapFS{})
	require.NoError(t, err)
	require.Zero(t, seconds, "an earlier kernel has no timeout")
}
