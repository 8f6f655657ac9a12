package main

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/tools/bench"
)

func newHTTPHandler(n *node) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for name, getValue := range map[string]func() int64{
		bench.MetricBacklogBytes: func() int64 { return n.backlogBlocks.Load() * block.Size },
		bench.MetricPoolBytes:    n.segments.usedBytes.Load,
	} {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name}, func() float64 { return float64(getValue()) }))
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	for pattern, handle := range map[string]func(*http.Request) ([]byte, error){"POST /volumes/{size}": n.exportVolume, "GET /blocks/{hash}": n.serveBlock} {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			body, err := handle(request)
			if err != nil {
				http.Error(response, err.Error(), http.StatusInternalServerError)
				return
			}
			response.Header().Set("Content-Type", "application/octet-stream")
			_, _ = response.Write(body) // The client sees a failure.
		})
	}
	return mux
}

func (n *node) exportVolume(request *http.Request) (uri []byte, err error) {
	size, err := strconv.ParseUint(request.PathValue("size"), 10, 64)
	if err != nil {
		return nil, err
	}
	created, err := n.createVolume(request.Context(), size)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(n.path, fmt.Sprintf("%d.socket", created.number))
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	go func() { _ = nbd.NewServer(created, nbd.Options{}).Serve(listener) }() // A client sees a failure.
	return []byte(nbd.FormatURI(path, "") + "\n"), nil
}

func (n *node) serveBlock(request *http.Request) ([]byte, error) {
	hash, err := block.ParseHash(request.PathValue("hash"))
	if err != nil {
		return nil, err
	}
	return n.getBlock(request.Context(), hash)
}
