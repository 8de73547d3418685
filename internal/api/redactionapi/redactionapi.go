// Package redactionapi serves the redaction rules of tenants.
package redactionapi

import (
	"context"
	"net/http"
	"strconv"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// Catalog is *control.Client.
type Catalog interface {
	SetRedactionRules(ctx context.Context, tenant string, rules []redact.Rule, expectedRevision *uint64) error
	ReadRedaction(ctx context.Context, tenant string) (*catalog.Redaction, error)
}

type handlers struct{ catalog Catalog }

// Register adds the routes to router.
func Register(router *api.Router, rules Catalog) {
	h := handlers{rules}
	router.Handle("PUT /api/v1/admin/tenants/{tenant}/redaction", api.ScopeAdmin, api.WriteError, h.putRules)
	router.Handle("GET /api/v1/admin/tenants/{tenant}/redaction", api.ScopeAdmin, api.WriteError, h.getRules)
	router.Handle("GET /api/v1/redaction", api.ScopeIngest, api.WriteError, h.getOwnRules)
}

func (h handlers) putRules(writer http.ResponseWriter, request *http.Request) error {
	tenant := request.PathValue("tenant")
	if err := auth.ValidateTenant(tenant); err != nil {
		return err
	}
	var body client.Redaction
	if err := api.DecodeJSON(request, &body); err != nil {
		return err
	}
	if body.Rules == nil {
		return model.Errorf(model.CodeInvalidArgument, `the body has no "rules"; send {"rules": []} to remove all`)
	}
	rules := redact.ConvertRules(body.Rules)
	if _, err := redact.Compile(rules, nil); err != nil {
		return err
	}
	var expectedRevision *uint64
	if parameters := request.URL.Query(); parameters.Has("expected_revision") {
		text := parameters.Get("expected_revision")
		revision, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return model.Errorf(model.CodeInvalidArgument, "expected_revision=%.40q is not an unsigned integer", text)
		}
		expectedRevision = &revision
	}
	if err := h.catalog.SetRedactionRules(request.Context(), tenant, rules, expectedRevision); err != nil {
		return err
	}
	return h.getRules(writer, request)
}

func (h handlers) getRules(writer http.ResponseWriter, request *http.Request) error {
	tenant := request.PathValue("tenant")
	if err := auth.ValidateTenant(tenant); err != nil {
		return err
	}
	response, err := h.readRules(request.Context(), tenant)
	if err != nil {
		return err
	}
	response.Key = nil
	return api.WriteJSON(writer, http.StatusOK, response)
}

func (h handlers) getOwnRules(writer http.ResponseWriter, request *http.Request) error {
	response, err := h.readRules(request.Context(), api.GetTenant(request))
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, response)
}

func (h handlers) readRules(ctx context.Context, tenant string) (client.Redaction, error) {
	response := client.Redaction{Rules: []client.RedactionRule{}}
	redaction, err := h.catalog.ReadRedaction(ctx, tenant)
	if redaction == nil {
		return response, err
	}
	response.Revision, response.Key = redaction.Revision, redaction.Key
	for _, rule := range redaction.Rules {
		response.Rules = append(response.Rules,
			client.RedactionRule{Name: rule.Name, Pattern: rule.Pattern, Luhn: rule.Luhn, Attribute: rule.Attribute})
	}
	return response, nil
}
