// Package ui serves the web UI: static files that call the HTTP API with the user's own key, and the endpoints under
// /ui/, which are private to those files.
package ui

import (
	"embed"
	"net/http"
	"time"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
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
	router.Handle("GET /ui/session", api.ScopePublic, api.WriteError, newSessionHandler(router))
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

// newSessionHandler returns a handler that names the tenant of the request's credentials, or the one that is invalid.
func newSessionHandler(router *api.Router) api.Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		authorization, invalidField := request.Header.Get("Authorization"), "key"
		var tenant string
		var err error
		for _, scope := range []auth.Scope{auth.ScopeAdmin, auth.ScopeRead} {
			_, err = router.Authenticate(authorization, "", scope)
			if err == nil {
				invalidField = "tenant"
				tenant, err = router.Authenticate(authorization, request.Header.Get("X-Scope-Orgid"), scope)
				break
			}
		}
		messages := map[string]string{}
		if err != nil {
			tenant, messages[invalidField] = "", model.AsError(err).Message
		}
		return api.WriteJSON(writer, http.StatusOK, map[string]any{"tenant": tenant, "errors": messages})
	}
}
