// Package ui serves the web UI: static files that call the HTTP API with the user's own credentials, and the endpoints under
// /ui/, which are private to those files.
package ui

import (
	"embed"
	"net/http"
	"time"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/model"
)

const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed static
var files embed.FS

// Register adds the UI's routes. They need no scope, because they return no stored data.
func Register(router *api.Router) {
	router.Handle("GET /{$}", api.ScopePublic, api.WriteError, serveFile)
	router.Handle("GET /static/{name}", api.ScopePublic, api.WriteError, serveFile)
	router.Handle("GET /ui/times", api.ScopePublic, api.WriteError,
		func(writer http.ResponseWriter, request *http.Request) error {
			return parseTimes(writer, request, router.GetTime().UTC().Truncate(time.Second))
		})
	registerSessions(router)
}

func serveFile(writer http.ResponseWriter, request *http.Request) error {
	name := "index.html"
	if request.URL.Path != "/" {
		name = request.PathValue("name")
	}
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, files, "static/"+name)
	return nil
}

// parseTimes parses each URL parameter as a time, so that forms accept the syntax and use the clock of the API.
func parseTimes(writer http.ResponseWriter, request *http.Request, now time.Time) error {
	times, messages := map[string]model.Time{}, map[string]string{}
	for name, texts := range request.URL.Query() {
		if parsedTime, err := model.ParseTimeAt(texts[0], now); err != nil {
			messages[name] = model.AsError(err).Message
		} else {
			times[name] = parsedTime
		}
	}
	return api.WriteJSON(writer, http.StatusOK, map[string]any{"times": times, "errors": messages})
}
