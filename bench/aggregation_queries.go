package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const exampleLogCount = 5

// investigationPlan is the parameters of the queries of one investigation.
type investigationPlan struct {
	service string             // Its outliers and error logs are listed.
	scope   []string           // Empty for the whole fleet.
	windows [2]model.TimeRange // The baseline, then the current one.
	traceID string
}

// checkedQuery is a request to one of the stores, and its expected answer.
type checkedQuery struct {
	name          string
	send          func(context.Context) ([]byte, error)
	parse         func(body []byte) (answer, error)
	computeAnswer func() answer
	tolerances    []float64
}

// aggregationStore is a store under test.
type aggregationStore interface {
	listQueries(plan investigationPlan) []checkedQuery
	newMerchantQuery(times model.TimeRange) checkedQuery
	emptyCaches(ctx context.Context) error
	readCPUSeconds(ctx context.Context) (float64, error)
}

// ownAggregations is the aggregationStore of epochstore.
type ownAggregations struct {
	*localCluster
	*reference
}

func (s ownAggregations) readCPUSeconds(context.Context) (float64, error) {
	return s.getCPUSeconds(), nil
}

func (s ownAggregations) emptyCaches(ctx context.Context) error {
	return forEachNode(client.Options{URLs: s.ListURLs()}, func(_ int, connection *client.Client) error {
		_, err := connection.Call(ctx, http.MethodDelete, "/api/v1/admin/caches", nil, nil)
		return err
	})
}

func (s ownAggregations) newSender(method, path string, body any) func(context.Context) ([]byte, error) {
	return func(ctx context.Context) ([]byte, error) {
		response, err := s.client.Call(ctx, method, path, body, nil)
		return response.Body, err
	}
}

// newQuery restricts request to services and times. Its answer is that of reduce on the reference's table.
func (s ownAggregations) newQuery(
	table string, services []string, times model.TimeRange, reduce func(string, []referencePoint) answer,
	request query.Request,
) checkedQuery {
	request.Start, request.End = model.Time(times.Start), model.Time(times.End)
	request.Limit = cmp.Or(request.Limit, query.MaxLimit)
	if len(services) > 0 {
		request.Filter = append(request.Filter, query.Filter{Field: "service", Op: query.OpIn, Value: services})
	}
	return checkedQuery{
		name: table, send: s.newSender(http.MethodPost, "/api/v1/query", request),
		parse:         func(body []byte) (answer, error) { return parseGroups(body, request.GroupBy) },
		computeAnswer: func() answer { return s.computeAnswer(table, services, times, reduce) },
	}
}

func filterEqual(field, value string) []query.Filter {
	return []query.Filter{{Field: field, Op: query.OpEqual, Value: value}}
}

var countAggregate = query.Aggregate{Op: query.OpCount}

func (s ownAggregations) listQueries(plan investigationPlan) (queries []checkedQuery) {
	for _, times := range plan.windows {
		spans := s.newQuery("spans", plan.scope, times, reduceSpans, query.Request{
			Signal: model.Traces, GroupBy: []string{"service", "name", "version"},
			Aggregates: []query.Aggregate{
				countAggregate, {Op: query.OpCount, Filter: filterEqual("status", "error")},
				{Op: query.OpQuantile, Field: "duration_ns", Q: new(0.5)},
				{Op: query.OpQuantile, Field: "duration_ns", Q: new(0.99)},
			},
		})
		spans.tolerances = []float64{0, 0, 0.008, 0.008}
		queries = append(queries, spans, s.newQuery("logs", plan.scope, times, reduceToCount, query.Request{
			Signal: model.Logs, GroupBy: []string{"service", "severity", "attr.logger.name", "attr.code.line.number"},
			Aggregates: []query.Aggregate{countAggregate},
		}), s.newQuery("gauge", plan.scope, times, reduceToMean, query.Request{
			Signal: model.Metrics, Filter: filterEqual("type", "gauge"), GroupBy: []string{"service", "name"},
			Aggregates: []query.Aggregate{countAggregate, {Op: query.OpAvg, Field: "value"}},
		}), s.newQuery("sum", plan.scope, times, reduceByMinute, query.Request{
			Signal: model.Metrics, Filter: filterEqual("type", "sum"), GroupBy: []string{"service", "name"}, Step: "1m",
			Aggregates: []query.Aggregate{countAggregate, {Op: query.OpSum, Field: "value"}},
		}))
		for _, name := range s.bucketNames {
			queries = append(queries, s.newBucketQuery(name, plan.scope, times))
		}
	}
	logs := s.newQuery("error logs", []string{plan.service}, plan.windows[1], reduceToExampleCount, query.Request{
		Signal: model.Logs, Filter: filterEqual("severity", "error"), Limit: exampleLogCount,
	})
	trace := s.newQuery("trace", nil, model.AllTime, nil, query.Request{
		Signal: model.Traces, Filter: filterEqual("trace_id", plan.traceID),
	})
	logs.parse, trace.parse = parseRowCount, parseRowCount
	trace.computeAnswer = func() answer { return newRowCount(s.spanCounts[plan.traceID]) }
	return append(queries, logs, trace, s.newFacetQuery("failed spans", plan, filterEqual("status", "error")),
		s.newFacetQuery("slow spans", plan, []query.Filter{
			{Field: "duration_ns", Op: query.OpGreater, Value: slowSpanNanos},
			{Field: "status", Op: query.OpNotEqual, Value: "error"},
		}))
}

// newFacetQuery counts spans by each value of each attribute. Only the counts by host are checked.
func (s ownAggregations) newFacetQuery(table string, plan investigationPlan, filters []query.Filter) checkedQuery {
	facets := s.newQuery(table, []string{plan.service}, plan.windows[1], reduceToCount, query.Request{
		Signal: model.Traces, Filter: filters, GroupBy: []string{"attr.*", "resource.*"},
		Aggregates: []query.Aggregate{countAggregate},
	})
	facets.parse = func(body []byte) (answer, error) {
		byHost, err := parseGroups(body, []string{"resource.host.name"})
		result := answer{}
		for host, values := range byHost {
			if host != "" {
				result[joinKey(plan.service, host)] = values
			}
		}
		return result, err
	}
	return facets
}

func (s ownAggregations) newBucketQuery(name string, services []string, times model.TimeRange) checkedQuery {
	selector := name
	if len(services) > 0 {
		selector = fmt.Sprintf("%s{service_name=~%q}", name, strings.Join(services, "|"))
	}
	const milli = int64(time.Millisecond)
	parameters := url.Values{
		"query": {fmt.Sprintf("sum by (service_name, le) (rate(%s[%dms]))", selector, (times.End-times.Start)/milli)},
		"time":  {model.Time(times.End - milli).String()}, // PromQL's ranges include their end.
	}
	reduceToRate := func(key string, points []referencePoint) answer {
		return answer{key: {computeRate(points, times)}}
	}
	return checkedQuery{
		name: "buckets", send: s.newSender(http.MethodGet, "/prometheus/api/v1/query?"+parameters.Encode(), nil),
		parse:         func(body []byte) (answer, error) { return parseBucketRates(body, name) },
		computeAnswer: func() answer { return s.computeAnswer(name, services, times, reduceToRate) },
		tolerances:    []float64{1e-5}, // PromQL truncates times to milliseconds.
	}
}

func (s ownAggregations) newMerchantQuery(times model.TimeRange) checkedQuery {
	return s.newQuery("merchants", nil, times, reduceToCount, query.Request{
		Signal: model.Logs, GroupBy: []string{"attr." + s.merchantKey}, Aggregates: []query.Aggregate{countAggregate},
	})
}

func parseGroups(body []byte, fields []string) (answer, error) {
	var response struct {
		Rows []struct {
			Time   time.Time
			Group  map[string]any
			Values []json.Number
		}
	}
	err := json.Unmarshal(body, &response)
	result := answer{}
	for _, row := range response.Rows {
		var texts []string
		for _, field := range fields {
			texts = append(texts, fmt.Sprint(cmp.Or(row.Group[field], "")))
		}
		if !row.Time.IsZero() {
			texts = append(texts, fmt.Sprint(row.Time.Unix()))
		}
		key := joinKey(texts...)
		for _, text := range row.Values {
			value, parseErr := text.Float64()
			result[key], err = append(result[key], value), cmp.Or(err, parseErr)
		}
	}
	return result, err
}

func parseBucketRates(body []byte, name string) (answer, error) {
	var response struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]json.Number
			}
		}
	}
	err := json.Unmarshal(body, &response)
	result := answer{}
	for _, series := range response.Data.Result {
		value, parseErr := series.Value[1].Float64()
		result[joinKey(series.Metric["service_name"], name, series.Metric["le"])] = []float64{value}
		err = cmp.Or(err, parseErr)
	}
	return result, err
}

// newRowCount returns the answer of a listing with rowCount rows.
func newRowCount(rowCount int) answer {
	if rowCount == 0 {
		return nil
	}
	return answer{"rows": {float64(rowCount)}}
}

func parseRowCount(body []byte) (answer, error) {
	rowCount, err := countRows(body)
	return newRowCount(rowCount), err
}

func reduceToExampleCount(_ string, points []referencePoint) answer {
	return newRowCount(min(len(points), exampleLogCount))
}
