// Package incidentapi serves incidents and the webhook of Alertmanager.
package incidentapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/investigateapi"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/incident"
	"github.com/epochstore/epochstore/internal/model"
)

const defaultListLimit = 50

type handlers struct {
	service *incident.Service
	router  *api.Router
}

// Register adds the routes to router.
func Register(router *api.Router, service *incident.Service) {
	h := handlers{service, router}
	for pattern, serve := range map[string]func(*http.Request) (any, error){
		"GET /api/v1/incidents": h.listIncidents, "POST /api/v1/incidents": h.createIncident,
		"GET /api/v1/incidents/{id}":   func(request *http.Request) (any, error) { return h.getIncident(request) },
		"PATCH /api/v1/incidents/{id}": h.updateIncident, "POST /api/v1/alertmanager": h.receiveAlerts,
	} {
		router.HandleInClass(pattern, api.ScopeRead, admission.Investigation, api.WriteError,
			func(writer http.ResponseWriter, request *http.Request) error {
				result, err := serve(request)
				if err != nil {
					return err
				}
				if request.Method == http.MethodGet { // The response to a stored change is never refused.
					return api.WriteReservedJSON(writer, request, result)
				}
				return api.WriteJSON(writer, http.StatusOK, result)
			})
	}
	router.HandleInClass("GET /api/v1/incidents/{id}/markdown", api.ScopeRead, admission.Investigation, api.WriteError, h.exportMarkdown)
}

func parseID(request *http.Request) (int, error) {
	id, err := strconv.Atoi(request.PathValue("id"))
	if err != nil || id < 1 {
		return 0, model.Errorf(model.CodeNotFound, "incident id=%.80q is not a positive number", request.PathValue("id"))
	}
	return id, nil
}

func (h handlers) listIncidents(request *http.Request) (any, error) {
	beforeID, beforeErr := investigateapi.ParseIntegerParameter(request, "before", 0)
	limit, limitErr := investigateapi.ParseIntegerParameter(request, "limit", defaultListLimit)
	if err := cmp.Or(beforeErr, limitErr); err != nil {
		return nil, err
	}
	incidents, err := h.service.List(request.Context(), api.GetTenant(request), beforeID, limit)
	return map[string]any{"incidents": incidents}, err
}

func (h handlers) getIncident(request *http.Request) (client.Incident, error) {
	id, err := parseID(request)
	if err != nil {
		return client.Incident{}, err
	}
	return h.service.Get(request.Context(), api.GetTenant(request), id)
}

// decodeUpdate makes a signed-in user the author, whatever the body states. If there are users, it marks the author
// that an API key states.
func (h handlers) decodeUpdate(request *http.Request, update *client.IncidentUpdate) error {
	err := api.DecodeJSON(request, update)
	if principal := auth.GetPrincipal(request.Context()); principal.Kind == auth.KindUser {
		update.Author = fmt.Sprintf("%.200s", principal.Name)
	} else if h.router.GetUsers() != nil && strings.TrimSpace(update.Author) != "" {
		update.Author = fmt.Sprintf("%.190s (API key)", update.Author)
	}
	return err
}

func (h handlers) createIncident(request *http.Request) (any, error) {
	var update client.IncidentUpdate
	if err := h.decodeUpdate(request, &update); err != nil {
		return nil, err
	}
	return h.service.Create(request.Context(), api.GetTenant(request), update)
}

func (h handlers) updateIncident(request *http.Request) (any, error) {
	var update client.IncidentUpdate
	id, err := parseID(request)
	if err := cmp.Or(err, h.decodeUpdate(request, &update)); err != nil {
		return nil, err
	}
	_, adminErr := h.router.Authenticate(request.Context(), h.router.GetSecret(request), "", auth.ScopeAdmin)
	return h.service.Update(request.Context(), api.GetTenant(request), id, update, adminErr == nil)
}

func (h handlers) exportMarkdown(writer http.ResponseWriter, request *http.Request) error {
	result, err := h.getIncident(request)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/markdown; charset=utf-8")
	_, _ = writer.Write(h.service.FormatMarkdown(api.GetTenant(request), &result)) // A failure means that the client is gone.
	return nil
}
