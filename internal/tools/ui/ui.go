// Package ui serves the read-only web page of one or more clusters.
//
// Invariants:
//   - Only GET and HEAD are served, and Cluster has no method that changes a volume.
//   - A request needs a loopback Host header, which excludes DNS rebinding, and
//     the secret path prefix, which excludes other sites and other local users.
//   - The page loads nothing from another origin, and never parses a string as HTML.
package ui

import (
	"crypto/rand"
	"embed"
	"net/http"
	"strings"

	"github.com/varve-storage/varve/internal/service/config"
)

const contentSecurityPolicy = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; " +
	"frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// NewHandler returns the handler of the page, and the random path under which it serves it. The page opens with the first of clusters.
func NewHandler(clusters ...Cluster) (handler http.Handler, path string) {
	path = "/" + rand.Text() + "/"
	queries := queryServer{clusters}
	mux := http.NewServeMux()
	mux.Handle("GET "+path+"api/clusters", queries.newHandler(queries.listClusters))
	mux.Handle("GET "+path+"api/status", queries.newHandler(getStatus))
	mux.Handle("GET "+path+"api/volumes", queries.newHandler(listVolumes))
	mux.Handle("GET "+path+"api/moves", queries.newHandler(listMoves))
	mux.Handle("GET "+path+"api/history", queries.newHandler(getHistory))
	mux.HandleFunc("GET "+path+"{file...}", func(w http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(w, request, assets, strings.TrimSuffix("assets/"+request.PathValue("file"), "/"))
	})
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !config.IsLoopback(request.Host) {
			http.Error(w, "the Host header must be localhost or a loopback address", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, request)
	}), path
}
