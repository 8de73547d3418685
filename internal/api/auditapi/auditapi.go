// Package auditapi serves the audit records to administrators.
package auditapi

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/audit"
	"github.com/epochstore/epochstore/internal/model"
)

// Register adds the route to router.
func Register(router *api.Router, store *audit.Store) {
	router.HandleInClass("GET /api/v1/admin/audit", api.ScopeAdmin, admission.Read, api.WriteError,
		func(writer http.ResponseWriter, request *http.Request) error {
			selection, err := parseRequest(request, router.GetTime().UTC())
			if err != nil {
				return err
			}
			page, err := store.List(request.Context(), selection)
			if err != nil {
				return err
			}
			return api.WriteJSON(writer, http.StatusOK, page)
		})
}

// parseRequest rejects an unknown parameter, because a misspelled one would silently select other records.
func parseRequest(request *http.Request, now time.Time) (result client.AuditRequest, _ error) {
	if err := api.ParseForm(request); err != nil {
		return result, err
	}
	texts := map[string]*string{"principal": &result.Principal, "tenant": &result.Tenant, "route": &result.Route, "search": &result.Search}
	times := map[string]*time.Time{"start": &result.Start, "end": &result.End}
	for name := range request.Form {
		var err error
		switch text := request.Form.Get(name); {
		case texts[name] != nil:
			*texts[name] = text
		case times[name] != nil:
			var parsedTime model.Time
			parsedTime, err = model.ParseTimeAt(text, now)
			*times[name] = parsedTime.UTC()
		case name == "limit":
			result.Limit, err = strconv.Atoi(text)
		case name == "min_status":
			result.MinStatus, err = strconv.Atoi(text)
		case name == "min_response_bytes":
			result.MinResponseBytes, err = strconv.ParseInt(text, 10, 64)
		default:
			err = errors.New("expected start, end, principal, tenant, route, search, min_status, min_response_bytes or limit")
		}
		if err != nil {
			return result, model.Errorf(model.CodeInvalidArgument, "parameter=%.80q: %.200v", name, err)
		}
	}
	return result, nil
}
