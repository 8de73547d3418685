// Package coverageapi lists the streams and origins of a snapshot, and takes the facts that end them.
package coverageapi

import (
	"cmp"
	"encoding/base64"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	defaultStreamLimit = 10_000
	defaultOriginLimit = 100
	maxLimit           = 100_000
)

// stateAliases has further names that the state filter accepts.
var stateAliases = map[string]string{"silent": "unaccounted", "idle": "current", "ending": "ended", "retired": "ended"}

type handlers struct {
	router  *api.Router
	service *coverage.Service
}

// Register adds the endpoints to router.
func Register(router *api.Router, service *coverage.Service) {
	h := handlers{router, service}
	router.Handle("GET /api/v1/snapshots/{id}/coverage", api.ScopeRead, api.WriteError, h.listStreams)
	router.Handle("GET /api/v1/origins", api.ScopeRead, api.WriteError, h.listOrigins)
	router.Handle("POST /api/v1/lifecycle", api.ScopeIngest, api.WriteError, h.storeFacts)
	router.WithAuditedText().Handle("POST /api/v1/admin/retire", api.ScopeAdmin, api.WriteError, h.retire)
}

func (h handlers) listStreams(writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	page, err := parsePage[model.StreamKey](parameters, defaultStreamLimit)
	if err != nil {
		return err
	}
	snapshot, err := h.router.ResolveSnapshot(request, request.PathValue("id"))
	if err != nil {
		return err
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	streams, err := h.service.ListStreams(request.Context(), snapshot, coverage.Filter{
		Service: parameters.Get("service"), Source: parameters.Get("source"),
		Signals: page.signals, After: page.after, Limit: page.limit + 1, // One more shows whether another page exists.
	})
	if err != nil {
		return err
	}
	var response client.CoveragePage
	if len(streams) > page.limit {
		streams, response.NextCursor = streams[:page.limit], encodeCursor(streams[page.limit-1].GetKey())
	}
	response.Streams = make([]client.StreamCoverage, len(streams))
	for index := range streams {
		response.Streams[index] = convertStream(&streams[index])
	}
	return api.WriteJSON(writer, http.StatusOK, response)
}

func convertStream(stream *coverage.Stream) client.StreamCoverage {
	result := client.StreamCoverage{
		Source: stream.Source, Session: stream.Session, Signal: client.Signal(stream.Signal.String()),
		Services: stream.Services, Sequence: stream.Sequence, WatermarkKind: stream.WatermarkKind,
		State: string(stream.State), LateRecords: int64(stream.LateRecords),
	}
	if stream.Watermark != nil {
		result.Watermark = stream.Watermark.UTC()
	}
	if stream.NewestRecordTime != nil {
		result.NewestRecordTime = stream.NewestRecordTime.UTC()
	}
	return result
}

// originCursor names the snapshot of the first page, because the order of the origins differs between epochs.
type originCursor struct {
	Snapshot string           `cbor:"1,keyasint"`
	After    *coverage.Origin `cbor:"2,keyasint"`
}

func (h handlers) listOrigins(writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	page, err := parsePage[originCursor](parameters, defaultOriginLimit)
	if err != nil {
		return err
	}
	states := strings.Fields(strings.ToLower(strings.ReplaceAll(strings.Join(parameters["state"], " "), ",", " ")))
	for index, state := range states {
		if states[index] = cmp.Or(stateAliases[state], state); !slices.Contains(coverage.OriginStates, states[index]) {
			return model.Errorf(model.CodeInvalidArgument,
				"state=%q is not one of %s", state, strings.Join(coverage.OriginStates, ", "))
		}
	}
	cursor := cmp.Or(page.after, &originCursor{})
	snapshot, err := h.router.ResolveSnapshot(request, cursor.Snapshot)
	if err != nil {
		return err
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	listed, err := h.service.ListOrigins(request.Context(), snapshot, coverage.OriginFilter{
		Service: parameters.Get("service"), Search: strings.TrimSpace(parameters.Get("search")), States: states,
		Signals: page.signals, After: cursor.After, Limit: page.limit + 1,
	})
	if err != nil {
		return err
	}
	origins, response := listed.Origins, client.OriginPage{Counts: listed.Counts}
	if len(origins) > page.limit {
		origins = origins[:page.limit]
		response.NextCursor = encodeCursor(originCursor{snapshot.ID, &origins[page.limit-1]})
	}
	response.Origins = make([]client.Origin, len(origins))
	for index := range origins {
		response.Origins[index] = convertOrigin(&origins[index])
	}
	return api.WriteJSON(writer, http.StatusOK, response)
}

func convertOrigin(origin *coverage.Origin) client.Origin {
	result := client.Origin{
		Service: origin.Service, Instance: origin.Instance, Host: origin.Host,
		Signal: client.Signal(origin.Signal.String()), State: origin.State, Watermark: origin.Watermark.UTC(),
		WatermarkKind: origin.WatermarkKind, DelaySeconds: origin.DelaySeconds,
	}
	if origin.CoveredThrough != nil {
		result.CoveredThrough = new(origin.CoveredThrough.UTC())
	}
	return result
}

func (h handlers) retire(writer http.ResponseWriter, request *http.Request) error {
	body := client.RetireRequest{Tenant: api.GetTenant(request)}
	if err := api.DecodeJSON(request, &body); err != nil {
		return err
	}
	api.SetAuditedTenant(request, body.Tenant)
	if body.Name == "" {
		return model.Errorf(model.CodeInvalidArgument, "name is empty; expected a source, a host or an instance")
	}
	retirement, err := h.service.Retire(request.Context(), body.Tenant, body.Name)
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, retirement)
}

// pageParameters are the parameters that both listings have.
type pageParameters[Key any] struct {
	signals []model.Signal
	limit   int
	after   *Key
}

func encodeCursor(key any) string { return base64.RawURLEncoding.EncodeToString(wire.Marshal(key)) }

func parsePage[Key any](parameters url.Values, defaultLimit int) (page pageParameters[Key], err error) {
	page.limit = defaultLimit
	if name := parameters.Get("signal"); name != "" {
		signal, err := model.ParseSignal(name)
		if err != nil {
			return page, err
		}
		page.signals = []model.Signal{signal}
	}
	if text := parameters.Get("limit"); text != "" {
		page.limit, err = strconv.Atoi(text)
		if err != nil || page.limit < 1 || page.limit > maxLimit {
			return page, model.Errorf(
				model.CodeInvalidArgument,
				"limit=%q is not an integer from 1 to %d",
				text,
				maxLimit,
			)
		}
	}
	if cursor := parameters.Get("cursor"); cursor != "" {
		page.after = new(Key)
		encoded, err := base64.RawURLEncoding.DecodeString(cursor)
		if err != nil || wire.UnmarshalStrictly(encoded, page.after) != nil {
			return page, model.Errorf(
				model.CodeInvalidArgument,
				"cursor=%q is not the next_cursor of this listing",
				cursor,
			)
		}
	}
	return page, nil
}
