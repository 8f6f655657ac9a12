package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestUIServesClusterUntilInterrupted(t *testing.T) {
	cluster := harness.StartCluster(t)
	cluster.CreateAndAttachVolume(t, "orders", 1<<20).WriteBytes(t, 0, harness.GenerateBytes(8192))
	require.Contains(t, cluster.RequireFailure(t, 2, "ui", "--listen", ":0"), "not a loopback address")

	command := cluster.NewCommand(harness.NewContext(t), t, "ui", "--json")
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var server struct{ URL string }
	require.NoError(t, json.NewDecoder(stdout).Decode(&server))
	for path, expected := range map[string]string{
		"":            "<title>Varve</title>",
		"api/status":  `"name":"a-4"`,
		"api/volumes": `"name":"orders"`,
		"api/moves":   `"moves":[]`,
		"api/history?request=" + url.QueryEscape(`{"name": "orders"}`): `"incompressible_bytes":"8192"`,
	} {
		response, err := http.Get(server.URL + path)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(body), expected)
	}
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
}
