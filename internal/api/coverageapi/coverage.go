// Package coverageapi serves the per-source coverage of a snapshot.
package coverageapi

import (
	"context"
	"encoding/base64"
	"net/http"
	"net/url"
	"strconv"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	defaultLimit = 10_000
	maxLimit     = 100_000
)

// StreamLister is the part of coverage.Service that the endpoint uses.
type StreamLister interface {
	ListStreams(ctx context.Context, snapshot catalog.Snapshot, filter coverage.Filter) ([]coverage.Stream, error)
}

// Response is one page of streams.
type Response struct {
	Streams    []coverage.Stream `json:"streams"`
	NextCursor string            `json:"next_cursor"`
}

// Register adds the endpoint to router.
func Register(router *api.Router, lister StreamLister) {
	router.Handle("GET /api/v1/snapshots/{id}/coverage", api.ScopeRead, api.WriteError, func(writer http.ResponseWriter, request *http.Request) error {
		filter, err := parseFilter(request.URL.Query())
		if err != nil {
			return err
		}
		snapshot, err := router.ResolveSnapshot(request, request.PathValue("id"))
		if err != nil {
			return err
		}
		pageSize := filter.Limit
		filter.Limit++ // One more stream shows whether another page exists.
		streams, err := lister.ListStreams(request.Context(), snapshot, filter)
		if err != nil {
			return err
		}
		response := Response{Streams: streams}
		if len(streams) > pageSize {
			last := streams[pageSize-1]
			cursor := wire.Marshal(model.StreamKey{Source: last.Source, Session: last.Session, Signal: last.Signal})
			response = Response{Streams: streams[:pageSize], NextCursor: base64.RawURLEncoding.EncodeToString(cursor)}
		}
		return api.WriteJSON(writer, http.StatusOK, response)
	})
}

func parseFilter(parameters url.Values) (coverage.Filter, error) {
	filter := coverage.Filter{Service: parameters.Get("service"), Source: parameters.Get("source"), Limit: defaultLimit}
	if name := parameters.Get("signal"); name != "" {
		signal, err := model.ParseSignal(name)
		if err != nil {
			return filter, err
		}
		filter.Signals = []model.Signal{signal}
	}
	if text := parameters.Get("limit"); text != "" {
		var err error
		if filter.Limit, err = strconv.Atoi(text); err != nil || filter.Limit < 1 || filter.Limit > maxLimit {
			return filter, model.Errorf(model.CodeInvalidArgument, "limit=%q is not an integer from 1 to %d", text, maxLimit)
		}
	}
	if cursor := parameters.Get("cursor"); cursor != "" {
		filter.After = &model.StreamKey{}
		if encoded, err := base64.RawURLEncoding.DecodeString(cursor); err != nil || wire.Unmarshal(encoded, filter.After) != nil {
			return filter, model.Errorf(model.CodeInvalidArgument, "cursor=%q is not the next_cursor of a coverage response", cursor)
		}
	}
	return filter, nil
}
