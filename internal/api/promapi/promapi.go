// Package promapi serves the Prometheus HTTP query API under /prometheus/api/v1/.
package promapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

const (
	pathPrefix = "/prometheus/api/v1/"
	// prometheusVersion is the release whose engine is linked. Grafana selects features by it.
	prometheusVersion = "3.16.0"
	// maxStepCount is Prometheus's limit on the steps of a range query.
	maxStepCount = 11_000
	// defaultMetadataAge is the default range of /metadata.
	defaultMetadataAge = 24 * time.Hour
)

// PendingSeriesCheck is ruler.Service.DescribePendingSeries.
type PendingSeriesCheck func(
	ctx context.Context, reader *promquery.Reader, tenant, text string, queryTime time.Time, lookback time.Duration,
) (string, error)

type handler struct {
	checkPending PendingSeriesCheck
	router       *api.Router
	engine       *promquery.Engine
}

// Register adds the Prometheus query routes to router. checkPending is optional.
func Register(router *api.Router, engine *promquery.Engine, checkPending PendingSeriesCheck) {
	h := &handler{router: router, engine: engine, checkPending: checkPending}
	for path, serve := range map[string]func(*call) error{
		"query": serveInstantQuery, "query_range": serveRangeQuery, "query_exemplars": serveExemplars,
		"series": serveSeries,
		"labels": serveLabelNames, "label/{name}/values": serveLabelValues, "metadata": serveMetadata,
	} {
		for _, method := range []string{"GET ", "POST "} {
			router.Handle(method+pathPrefix+path, api.ScopeRead, WriteError,
				func(writer http.ResponseWriter, request *http.Request) error {
					return h.serveCall(writer, request, serve)
				})
		}
	}
	router.Handle("GET "+pathPrefix+"status/buildinfo", api.ScopeRead, WriteError,
		func(writer http.ResponseWriter, _ *http.Request) error {
			const data = `{"application":"epochstore","version":"` + prometheusVersion + `"}`
			api.WriteEncodedJSON(writer, http.StatusOK, []byte(successPrefix+data+"}\n"))
			return nil
		})
}

func (h *handler) serveCall(writer http.ResponseWriter, request *http.Request, serve func(*call) error) error {
	startedAt := time.Now()
	if err := api.ParseForm(request); err != nil {
		return err
	}
	snapshot, err := h.router.ResolveSnapshot(request, "")
	if err != nil {
		return err
	}
	var statistics dispatch.Statistics
	c := &call{
		request: request, parser: h.engine.GetParser(), nowMillis: h.router.GetTime().UnixMilli(),
	}
	if id, _ := api.GetSnapshotID(request, ""); id != "" { // ResolveSnapshot has checked it.
		c.nowMillis = time.Unix(0, snapshot.Epoch.SealedAt).UnixMilli()
	} else { // Its result depends on the present.
		c.checkPending = h.checkPending
	}
	ctx, cancel := c.withTimeout(dispatch.WithStatistics(request.Context(), &statistics))
	defer cancel()
	c.request, c.limit = request.WithContext(ctx), c.parseLimit("limit")
	c.reader, err = h.engine.NewReader(ctx, snapshot)
	if err != nil {
		return err
	}
	err = func() error {
		defer c.reader.Close() // Before the write, which a slow client can delay.
		release, err := promquery.ReserveRegexMemory(ctx, slices.Concat(request.Form["query"], request.Form["match[]"]))
		defer release()
		if err != nil {
			return err
		}
		return c.reader.Run(func() error {
			c.body, c.warnings, c.infos = []byte(successPrefix), nil, nil
			return serve(c)
		})
	}()
	if err != nil {
		return err
	}
	if warning := snapshot.DescribeDelay(); warning != "" {
		c.warnings = append(c.warnings, warning)
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	writer.Header().Set("X-Conflicting-Samples", strconv.FormatInt(c.reader.GetConflictCount(), 10))
	queryapi.SetStatisticsHeaders(writer.Header(), &statistics, time.Since(startedAt))
	api.WriteEncodedJSON(writer, http.StatusOK, c.finishBody())
	return nil
}

// WriteError is the api.ErrorWriter of Prometheus's API.
func WriteError(writer http.ResponseWriter, _ *http.Request, err error) {
	statusCode, errorType := api.GetHTTPStatus(err), "bad_data"
	switch _, isExecutionError := errors.AsType[promquery.ExecutionError](err); {
	case isExecutionError || statusCode == http.StatusRequestEntityTooLarge:
		statusCode, errorType = http.StatusUnprocessableEntity, "execution"
	case statusCode == http.StatusNotFound || statusCode == http.StatusGone:
		errorType = "not_found"
	case statusCode == http.StatusServiceUnavailable || statusCode == http.StatusTooManyRequests:
		errorType = "unavailable"
		fallthrough
	default:
		api.SetErrorHeaders(writer.Header(), err)
	}
	// The body has only strings, so its encoding cannot fail.
	_ = api.WriteJSON(writer, statusCode, map[string]string{
		"status": "error", "errorType": errorType, "error": err.Error(),
	})
}

func serveInstantQuery(c *call) error {
	timeMillis := c.parseTime("time", c.nowMillis)
	return c.evaluate(promquery.Steps{Start: timeMillis, End: timeMillis})
}

func serveRangeQuery(c *call) error {
	for _, name := range []string{"start", "end", "step"} {
		if c.request.Form.Get(name) == "" {
			c.fail(name, "it is required")
		}
	}
	steps := promquery.Steps{
		Start: c.parseTime("start", 0), End: c.parseTime("end", 0), Interval: c.parseDuration("step").Milliseconds(),
	}
	switch {
	case steps.End < steps.Start:
		c.fail("end", "it is before start")
	case steps.Interval <= 0:
		c.fail("step", "it is below one millisecond")
	case (steps.End-steps.Start)/steps.Interval > maxStepCount:
		c.fail("step", "the range has more than 11,000 steps")
	}
	return c.evaluate(steps)
}

func (c *call) evaluate(steps promquery.Steps) error {
	text, lookbackDelta := c.request.Form.Get("query"), c.parseDuration("lookback_delta")
	if c.err != nil {
		return c.err
	}
	result, err := c.reader.EvaluateCached(c.request.Context(), text, steps, lookbackDelta)
	if err != nil {
		return err
	}
	value := result.Value
	c.warnings, c.infos = result.Warnings, result.Infos
	c.body = append(append(append(c.body, `{"resultType":"`...), value.Type()...), `","result":`...)
	switch typedValue := value.(type) {
	case promql.Vector:
		typedValue = applyLimit(c, typedValue)
		err = appendLargeArray(c, typedValue, estimateSampleBytes, appendVectorSample)
	case promql.Matrix:
		typedValue = applyLimit(c, typedValue)
		err = appendLargeArray(c, typedValue, estimateSeriesBytes, appendMatrixSeries)
	case promql.Scalar:
		c.body = appendFloatPoint(c.body, promql.FPoint{T: typedValue.T, F: typedValue.V})
	case promql.String:
		c.body = append(appendString(append(appendTime(append(c.body, '['), typedValue.T), ','), typedValue.V), ']')
	}
	if c.body = append(c.body, '}'); err != nil || c.checkPending == nil {
		return err
	}
	warning, err := c.checkPending(c.request.Context(), c.reader, api.GetTenant(c.request), text,
		time.UnixMilli(steps.End), lookbackDelta)
	if warning != "" {
		c.warnings = append(c.warnings, warning)
	}
	return err
}

func serveSeries(c *call) error {
	selection := c.parseSelection()
	if len(selection.Selectors) == 0 {
		c.fail("match[]", "it is required")
	}
	if c.err != nil {
		return c.err
	}
	series, err := c.reader.ListSeries(c.request.Context(), selection)
	if err != nil {
		return err
	}
	return appendLargeArray(c, applyLimit(c, series), estimateLabelsBytes, appendLabels)
}

func serveLabelNames(c *call) error {
	selection := c.parseSelection()
	if c.err != nil {
		return c.err
	}
	names, err := c.reader.ListLabelNames(c.request.Context(), selection)
	c.body = appendArray(c.body, applyLimit(c, names), appendString)
	return err
}

func serveLabelValues(c *call) error {
	selection, name := c.parseSelection(), c.request.PathValue("name")
	if c.err != nil {
		return c.err
	}
	if strings.HasPrefix(name, "U__") {
		name = commonmodel.UnescapeName(name, commonmodel.ValueEncodingEscaping)
	}
	values, err := c.reader.ListLabelValues(c.request.Context(), selection, name)
	c.body = appendArray(c.body, applyLimit(c, values), appendString)
	return err
}

func serveExemplars(c *call) error {
	selection := c.parseSelection()
	expression, err := c.parser.ParseExpr(c.request.Form.Get("query"))
	if err != nil {
		c.fail("query", err.Error())
	}
	if selection.End < selection.Start {
		c.fail("end", "it is before start")
	}
	if c.err != nil {
		return c.err
	}
	selection.Selectors = parser.ExtractSelectors(expression)
	results, err := c.reader.ListExemplars(c.request.Context(), selection)
	c.body = appendArray(c.body, results, appendExemplarResult)
	if notice := c.reader.DescribeExemplarOmissions(selection); notice != "" {
		c.infos = append(c.infos, notice)
	}
	return err
}

func serveMetadata(c *call) error {
	startMillis := c.parseTime("start", c.nowMillis-defaultMetadataAge.Milliseconds())
	endMillis := c.parseTime("end", maxTimeMillis)
	selectedName, limitPerMetric := c.request.Form.Get("metric"), c.parseLimit("limit_per_metric")
	if c.err != nil {
		return c.err
	}
	families, err := c.reader.ListMetadata(c.request.Context(), startMillis, endMillis)
	var names []string
	for name := range families {
		if selectedName == "" || name == selectedName {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	c.body = appendList(c.body, '{', truncate(names, c.limit), func(buffer []byte, name string) []byte {
		return appendArray(append(appendString(buffer, name), ':'), truncate(families[name], limitPerMetric),
			appendMetadata)
	}, '}')
	return err
}
