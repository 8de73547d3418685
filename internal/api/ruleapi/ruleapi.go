// Package ruleapi serves rule files, and the state of rules and alerts in the form of Prometheus's API.
package ruleapi

import (
	"net/http"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/promapi"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler"
)

type handlers struct {
	router  *api.Router
	service *ruler.Service
	parser  parser.Parser
}

// Register adds the routes to router.
func Register(router *api.Router, service *ruler.Service, promQL parser.Parser) {
	h := handlers{router, service, promQL}
	router.Handle("GET /api/v1/rule-files", api.ScopeRead, api.WriteError, h.listFiles)
	router.Handle("GET /api/v1/rule-files/{name}", api.ScopeRead, api.WriteError, h.getFile)
	router.Handle("PUT /api/v1/rule-files/{name}", api.ScopeRead, api.WriteError, h.putFile)
	router.Handle("DELETE /api/v1/rule-files/{name}", api.ScopeRead, api.WriteError, h.deleteFile)
	router.Handle("GET /prometheus/api/v1/rules", api.ScopeRead, promapi.WriteError, h.listRules)
	router.Handle("GET /prometheus/api/v1/alerts", api.ScopeRead, promapi.WriteError, h.listAlerts)
}

// checkIngestScope keeps both the keys of dashboards and those of senders from changing rules, which read and write.
func (h handlers) checkIngestScope(request *http.Request) error {
	if !h.router.HasScope(request, api.ScopeIngest) {
		return model.Errorf(model.CodePermissionDenied, "a change of rules needs an API key with the scopes read and ingest")
	}
	return nil
}

func (h handlers) putFile(writer http.ResponseWriter, request *http.Request) error {
	if err := h.checkIngestScope(request); err != nil {
		return err
	}
	content, err := api.ReadBody(request)
	if err != nil {
		return err
	}
	language := strings.ToLower(strings.TrimSpace(request.URL.Query().Get("language")))
	file, err := h.service.PutFile(request.Context(), api.GetTenant(request), request.PathValue("name"), language, content)
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, file)
}

func (h handlers) deleteFile(writer http.ResponseWriter, request *http.Request) error {
	if err := h.checkIngestScope(request); err != nil {
		return err
	}
	if err := h.service.DeleteFile(request.Context(), api.GetTenant(request), request.PathValue("name")); err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, struct{}{})
}

func (h handlers) getFile(writer http.ResponseWriter, request *http.Request) error {
	content, err := h.service.GetFile(request.Context(), api.GetTenant(request), request.PathValue("name"))
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/yaml")
	_, _ = writer.Write(content) // A failure means that the client is gone.
	return nil
}

func (h handlers) listFiles(writer http.ResponseWriter, request *http.Request) error {
	files, err := h.service.ListFiles(request.Context(), api.GetTenant(request))
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, map[string]any{"files": files})
}
