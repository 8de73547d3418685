// Package ui serves the web UI: static files that call the HTTP API with the user's own key.
package ui

import (
	"embed"
	"net/http"

	"github.com/epochstore/epochstore/internal/api"
)

//go:embed static
var files embed.FS

// Register adds the UI's routes. They need no key, because the files contain no data.
func Register(router *api.Router) {
	serveFile := func(writer http.ResponseWriter, request *http.Request) error {
		name := "index.html"
		if request.URL.Path != "/" {
			name = request.PathValue("name")
		}
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		writer.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, files, "static/"+name)
		return nil
	}
	router.Handle("GET /{$}", api.ScopePublic, api.WriteError, serveFile)
	router.Handle("GET /static/{name}", api.ScopePublic, api.WriteError, serveFile)
}
