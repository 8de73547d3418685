package api

import (
	_ "embed"
	"net/http"
)

//go:embed openapi.yaml
var description []byte

// RegisterDescription adds the route of the OpenAPI description of the native API.
func RegisterDescription(router *Router) {
	router.Handle("GET /api/v1/openapi.yaml",
		ScopePublic, WriteError, func(writer http.ResponseWriter, _ *http.Request) error {
			writer.Header().Set("Content-Type", "application/yaml")
			_, _ = writer.Write(description) // An error means that the client has disconnected.
			return nil
		})
}
