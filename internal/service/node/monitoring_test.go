package node

import (
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestMonitoringServesProfilesOnLoopbackOnly(t *testing.T) {
	for address, profileStatus := range map[string]int{
		"127.0.0.1:9740": http.StatusOK, "[::1]:9740": http.StatusOK, ":9740": http.StatusNotFound, "n1:9740": http.StatusNotFound,
	} {
		p := &process{options: Options{MetricsAddress: address}, registry: prometheus.NewRegistry()}
		p.credential.Store(&loadedCredential{})
		p.registerProcessMetrics()
		handler := p.newMonitoringHandler().ServeHTTP
		require.HTTPStatusCode(t, handler, http.MethodGet, "/debug/pprof/", nil, profileStatus, address)
		require.HTTPBodyContains(t, handler, http.MethodGet, "/metrics", nil, "varve_node_credential_expiry_timestamp_seconds")
		require.HTTPSuccess(t, handler, http.MethodGet, "/healthz", nil)
		require.HTTPStatusCode(t, handler, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable)
		p.isStarted.Store(true)
		require.HTTPSuccess(t, handler, http.MethodGet, "/readyz", nil)
	}
}
