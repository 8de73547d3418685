// Package lokiapi serves Loki's HTTP query API under /loki/api/v1/.
package lokiapi

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	pathPrefix = "/loki/api/v1/"

	defaultLimit      = 100
	defaultQueryRange = time.Hour
	defaultLabelRange = 6 * time.Hour
	defaultStepCount  = 250
	maxStepCount      = 11_000
	maxDuration       = 10 * 365 * 24 * time.Hour
)

type handler struct {
	router    *api.Router
	engine    *logql.Engine
	tailSlots chan struct{}
}

// Register adds the Loki query routes to router.
func Register(router *api.Router, engine *logql.Engine) {
	h := &handler{router: router, engine: engine, tailSlots: make(chan struct{}, maxTailCount)}
	for path, serve := range map[string]func(*queryapi.Read) ([]byte, error){
		"query": h.serveInstantQuery, "query_range": h.serveRangeQuery, "index/stats": h.serveStatistics,
		"labels": h.serveLabelNames, "label/{name}/values": h.serveLabelValues, "series": h.serveSeries,
		"detected_fields": h.serveFields, "detected_field/{name}/values": h.serveFieldValues,
	} {
		for _, method := range []string{"GET ", "POST "} {
			router.Handle(method+pathPrefix+path, api.ScopeRead, writeError, queryapi.NewReadHandler(router, serve))
		}
	}
	router.Handle("GET "+pathPrefix+"tail", api.ScopeRead, writeError, h.serveTail)
	for _, method := range []string{"GET ", "POST "} {
		router.Handle(method+pathPrefix+"{name...}", api.ScopeRead, writeError,
			func(_ http.ResponseWriter, request *http.Request) error {
				return model.Errorf(model.CodeNotFound, "the Loki endpoint with path=%.200q is not supported",
					request.URL.Path)
			})
	}
}

// writeError writes plain text, as Loki does.
func writeError(writer http.ResponseWriter, _ *http.Request, err error) {
	api.SetErrorHeaders(writer.Header(), err)
	http.Error(writer, err.Error(), api.GetHTTPStatus(err))
}

// parseDuration also accepts a number of seconds.
func parseDuration(read *queryapi.Read, name string, defaultDuration time.Duration) time.Duration {
	text := read.Form.Get(name)
	if text == "" {
		return defaultDuration
	}
	if strings.Trim(text, "0123456789.") == "" {
		text += "s"
	}
	duration, err := model.ParseDuration(text)
	if err != nil || duration <= 0 || duration > maxDuration {
		read.Fail(name, "it is not a positive duration of at most 10 years, such as 15s")
		return defaultDuration
	}
	return duration
}

func parseTimes(read *queryapi.Read, defaultRange time.Duration) model.TimeRange {
	times := model.TimeRange{End: read.ParseTime("end", read.NowNanos)}
	times.Start = read.ParseTime("start",
		min(times.End, read.NowNanos)-int64(parseDuration(read, "since", defaultRange)))
	if times.End < times.Start {
		read.Fail("end", "it is before start")
	}
	return times
}

// parseQuery returns nil if any parameter is invalid.
func parseQuery(read *queryapi.Read) *syntax.Query {
	text := read.GetRequired("query")
	if read.Err != nil {
		return nil
	}
	parsedQuery, err := syntax.Parse(text)
	read.Err = err
	if err != nil {
		return nil
	}
	return parsedQuery
}

func (h *handler) serveInstantQuery(read *queryapi.Read) ([]byte, error) {
	steps := logql.Steps{StartNanos: read.ParseTime("time", read.NowNanos), IntervalNanos: int64(time.Second), Count: 1}
	parsedQuery := parseQuery(read)
	if parsedQuery != nil && parsedQuery.Log != nil {
		read.Fail("query", "a log query needs the query_range endpoint")
	}
	return h.evaluate(read, parsedQuery, steps, true)
}

func (h *handler) serveRangeQuery(read *queryapi.Read) ([]byte, error) {
	times := parseTimes(read, defaultQueryRange)
	parsedQuery := parseQuery(read)
	if parsedQuery != nil && parsedQuery.Log != nil {
		return h.listEntries(read, times)
	}
	length := time.Duration(times.End - times.Start)
	interval := parseDuration(read, "step", max((length/defaultStepCount).Truncate(time.Second), time.Second))
	if length/interval > maxStepCount {
		read.Fail("step", "the range has more than 11,000 steps")
	}
	return h.evaluate(read, parsedQuery,
		logql.Steps{StartNanos: times.Start, IntervalNanos: int64(interval), Count: int(length/interval) + 1}, false)
}

func (h *handler) evaluate(
	read *queryapi.Read, parsedQuery *syntax.Query, steps logql.Steps, isInstant bool,
) (body []byte, err error) {
	if read.Err != nil {
		return nil, read.Err
	}
	err = h.engine.Evaluate(read.Context(), read.Snapshot, parsedQuery, steps, isInstant, func(value parser.Value) {
		body = encodeValue(value, steps)
	})
	startNanos := int64(math.MaxInt64)
	for _, aggregation := range parsedQuery.Ranges {
		startNanos = min(startNanos, steps.StartNanos-int64(aggregation.Offset+aggregation.Range))
	}
	return addExpiryWarning(body, read, startNanos), err
}

// addExpiryWarning adds Loki's field "warnings" to the JSON object body, if logs from startNanos on have expired.
func addExpiryWarning(body []byte, read *queryapi.Read, startNanos int64) []byte {
	if warning := read.Snapshot.DescribeExpiry(model.Logs, startNanos); warning != "" && len(body) > 0 {
		return fmt.Appendf(body[:len(body)-1], `,"warnings":[%q]}`, warning)
	}
	return body
}

func (h *handler) listEntries(read *queryapi.Read, times model.TimeRange) ([]byte, error) {
	direction := strings.ToLower(read.Form.Get("direction"))
	if direction != "" && direction != "forward" && direction != "backward" {
		read.Fail("direction", "it is neither forward nor backward")
	}
	if read.Form.Get("interval") != "" {
		read.Fail("interval", "it is not supported")
	}
	request := logql.EntryRequest{
		Query: read.Form.Get("query"), Times: times, Limit: read.ParseLimit("limit", defaultLimit, query.MaxLimit),
		IsBackward: direction != "forward",
	}
	if read.Err != nil {
		return nil, read.Err
	}
	entries, err := h.engine.ListEntries(read.Context(), read.Snapshot, request)
	memory := admission.NewAccount(read.Context())
	defer memory.Close()
	if err := cmp.Or(err, memory.Reserve(logql.MeasureEntries(entries))); err != nil {
		return nil, err
	}
	body := []byte(successPrefix + `{"resultType":"streams",`)
	body = append(appendStreams(body, "result", entries, isCategorized(read.Request)), resultSuffix...)
	return addExpiryWarning(body, read, times.Start), nil
}
