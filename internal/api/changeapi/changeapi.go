// Package changeapi records changes as log records, and lists the changes that the records of a snapshot show.
package changeapi

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/investigateapi"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

const defaultLimit = 200

type handlers struct {
	router      *api.Router
	ingester    *ingest.Service
	engine      *investigate.Engine
	getCoverage queryapi.CoverageReader
}

// Register adds the routes to router.
func Register(
	router *api.Router, ingester *ingest.Service, engine *investigate.Engine, getCoverage queryapi.CoverageReader,
) {
	h := handlers{router, ingester, engine, getCoverage}
	router.Handle("POST /api/v1/changes", api.ScopeIngest, api.WriteError, h.recordChange)
	router.Handle("GET /api/v1/changes", api.ScopeRead, api.WriteError, h.listChanges)
}

func (h handlers) listChanges(writer http.ResponseWriter, request *http.Request) error {
	snapshot, err := h.router.ResolveSnapshot(request, "")
	if err != nil {
		return err
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	times, timesErr := investigateapi.ParseRangeParameters(request, model.Time(snapshot.Epoch.SealedAt))
	limit, limitErr := investigateapi.ParseIntegerParameter(request, "limit", defaultLimit)
	if err := cmp.Or(timesErr, limitErr); err != nil {
		return err
	}
	filter := investigate.ChangeFilter{Times: times, Services: request.URL.Query()["service"], Limit: limit}
	for text := range strings.FieldsFuncSeq(strings.Join(request.URL.Query()["kind"], ","), func(c rune) bool { return c == ',' }) {
		kind, err := parseKind(text, semconv.ChangeMessage)
		if err != nil {
			return err
		}
		filter.Kinds = append(filter.Kinds, kind)
	}
	list, err := h.engine.ListChanges(request.Context(), snapshot, filter)
	if err != nil {
		return err
	}
	// Any service can log the change of another.
	h.getCoverage.SetHeaders(request.Context(), writer.Header(), snapshot,
		&query.Request{Signal: model.Logs, Start: model.Time(times.Start), End: model.Time(times.End)})
	return api.WriteJSON(writer, http.StatusOK, list)
}
