package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// read is one request, and a function that reduces its response to a figure that both stores must agree on.
type read struct {
	method, path string
	body         any
	// If nil, the figure is the number of lines, and the body is not retained.
	summarize func(body []byte) (int, error)
}

func (r read) execute(ctx context.Context, target *readTarget) (answer int, elapsedTime time.Duration, err error) {
	startTime := time.Now()
	if r.summarize == nil {
		answer, err = r.countStreamedLines(ctx, target.url)
		return answer, time.Since(startTime), err
	}
	response, err := target.client.Call(ctx, r.method, r.path, r.body, nil)
	elapsedTime = time.Since(startTime)
	if err == nil {
		answer, err = r.summarize(response.Body)
	}
	return answer, elapsedTime, err
}

// countStreamedLines does not buffer the response, because that takes longer than producing a large one.
func (r read) countStreamedLines(ctx context.Context, baseURL string) (int, error) {
	body, err := json.Marshal(r.body)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("path=%s returned status=%d", r.path, response.StatusCode)
	}
	var counter lineCounter
	_, err = io.CopyBuffer(&counter, response.Body, make([]byte, 1<<20))
	return int(counter), err
}

type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

// readCase is one question in the API of each store. peer.path is empty if the peers have no equivalent.
type readCase struct {
	name      string
	own, peer read
}

func countLines(body []byte) (int, error) { return bytes.Count(body, []byte("\n")), nil }

// newSummarizer returns a summarize function that decodes a JSON response.
func newSummarizer[Response any](getAnswer func(Response) int) func([]byte) (int, error) {
	return func(body []byte) (int, error) {
		var response Response
		if err := json.Unmarshal(body, &response); err != nil {
			return 0, fmt.Errorf("response=%.200q: %w", body, err)
		}
		return getAnswer(response), nil
	}
}

type emptyObject = struct{}

var (
	countRows     = newSummarizer(func(r struct{ Rows []emptyObject }) int { return len(r.Rows) })
	countStreams  = newSummarizer(func(r struct{ Streams []emptyObject }) int { return len(r.Streams) })
	countElements = newSummarizer(func(r struct{ Data []any }) int { return len(r.Data) })
	countSeries   = newSummarizer(func(r struct {
		Data struct{ Result []emptyObject }
	}) int {
		return len(r.Data.Result)
	})
	countSpans = newSummarizer(func(r struct {
		Data [1]struct{ Spans []emptyObject }
	}) int {
		return len(r.Data[0].Spans)
	})
	getOwnCount  = newSummarizer(func(r struct{ Rows [1]struct{ Values [1]int } }) int { return r.Rows[0].Values[0] })
	getPeerCount = newSummarizer(func(r struct {
		Count int `json:"count,string"`
	},
	) int {
		return r.Count
	})
)

// readCaseBuilder derives cases from the stored data, because the fleet's names depend on its seed.
type readCaseBuilder struct {
	client     *client.Client
	start, end time.Time
	service    string // The busiest one.
}

func (b *readCaseBuilder) listCases(ctx context.Context, signal model.Signal) ([]readCase, error) {
	if signal == model.Metrics {
		return b.listMetricCases(ctx)
	}
	sample, err := b.client.Query(ctx, client.QueryRequest{
		Signal: client.Signal(signal.String()), Start: b.start.Add(b.end.Sub(b.start) / 2),
	})
	if err != nil {
		return nil, err
	}
	if signal == model.Traces {
		cases, err := b.listTraceCases(sample.Body)
		return append(cases, b.listComparisonCases("Traces", client.Traces, "status")...), err
	}
	cases, err := b.listLogCases(sample.Body)
	return slices.Concat(cases, b.listLogQLCases(), b.listComparisonCases("Logs", client.Logs, "severity")), err
}

// findSubmatches returns the first group of the first match of each pattern.
func findSubmatches(text []byte, patterns ...string) ([]string, error) {
	var submatches []string
	for _, pattern := range patterns {
		match := regexp.MustCompile(pattern).FindSubmatch(text)
		if match == nil {
			return nil, fmt.Errorf("the sampled data has no match of pattern=%s", pattern)
		}
		submatches = append(submatches, string(match[1]))
	}
	return submatches, nil
}

func (b *readCaseBuilder) listLogCases(sample []byte) ([]readCase, error) {
	submatches, err := findSubmatches(sample, `(pay_[0-9a-f]{14})`, `"attr\.([a-z.]+)":"m_[0-9a-f]{8}"`)
	if err != nil {
		return nil, err
	}
	const substring = "regional cache"
	token, merchantKey, count := submatches[0], submatches[1], []client.Aggregate{{Op: "count"}}
	newOwn := func(path string, request client.QueryRequest, summarize func([]byte) (int, error)) read {
		request.Signal, request.Start, request.End = client.Logs, b.start, b.end
		return read{http.MethodPost, path, request, summarize}
	}
	newQuery := func(request client.QueryRequest, summarize func([]byte) (int, error)) read {
		return newOwn("/api/v1/query", request, summarize)
	}
	newPeer := func(query string, summarize func([]byte) (int, error)) read {
		parameters := url.Values{
			"query": {query}, "start": {b.start.Format(time.RFC3339)}, "end": {b.end.Format(time.RFC3339)},
		}
		return read{http.MethodGet, "/select/logsql/query?" + parameters.Encode(), nil, summarize}
	}
	peerNewest := newPeer("*", countLines)
	peerNewest.path += "&limit=100" // Selects the newest records.
	filterBody := func(operator, value string) []client.Filter {
		return []client.Filter{{Field: "body", Op: operator, Value: value}}
	}
	serviceFilter := []client.Filter{{Field: "service", Op: "=", Value: b.service}}
	peerServiceFilter := fmt.Sprintf("{service.name=%q}", b.service)
	newRegexCase := func(name, pattern string, filters []client.Filter, peerFilter string) readCase {
		own := newQuery(client.QueryRequest{Filter: append(filterBody("regex", pattern), filters...),
			Aggregates: count}, getOwnCount)
		return readCase{
			name, own, newPeer(peerFilter+" ~"+strconv.Quote(pattern)+" | stats count() as count", getPeerCount),
		}
	}
	return []readCase{
		{"Logs: rare token", newQuery(client.QueryRequest{Filter: filterBody("contains", token)}, countRows),
			newPeer(strconv.Quote(token), countLines)},
		{
			"Logs: count of a common substring",
			newQuery(client.QueryRequest{Filter: filterBody("contains", substring), Aggregates: count}, getOwnCount),
			newPeer(strconv.Quote(substring)+" | stats count() as count", getPeerCount),
		},
		newRegexCase("Logs: count of a regular expression", `elapsed_ms\W+[1-9]\d\d\.`, nil, ""),
		newRegexCase("Logs: regular expression without a literal, one service", `(?i)timeout|refused|\b5\d\d\b`,
			serviceFilter, peerServiceFilter),
		{"Logs: newest 100", newQuery(client.QueryRequest{Order: "desc", Limit: 100}, countRows), peerNewest},
		{
			"Logs: count by merchant",
			newQuery(client.QueryRequest{GroupBy: []string{"attr." + merchantKey}, Aggregates: count, Limit: 100_000},
				countRows),
			newPeer(fmt.Sprintf("* | stats by (%q) count()", merchantKey), countLines),
		},
		{
			"Logs: export one service",
			newOwn("/api/v1/export?format=jsonl", client.QueryRequest{Filter: serviceFilter}, nil),
			newPeer(peerServiceFilter, nil),
		},
	}, nil
}

func newSharedCase(name, ownPrefix, peerPrefix, path string, summarize func([]byte) (int, error)) readCase {
	return readCase{name, read{http.MethodGet, ownPrefix + path, nil, summarize}, read{
		http.MethodGet, peerPrefix + path, nil, summarize,
	}}
}

func (b *readCaseBuilder) listTraceCases(sample []byte) ([]readCase, error) {
	submatches, err := findSubmatches(sample, `"trace_id":"([0-9a-f]{32})"`)
	if err != nil {
		return nil, err
	}
	search := url.Values{
		"service": {b.service}, "minDuration": {"20ms"}, "limit": {"20"},
		"start": {fmt.Sprint(b.start.UnixMicro())}, "end": {fmt.Sprint(b.end.UnixMicro())},
	}
	return []readCase{
		newSharedCase("Trace by ID", "", "/select", "/jaeger/api/traces/"+submatches[0], countSpans),
		newSharedCase("Trace search, 20 slow traces",
			"", "/select", "/jaeger/api/traces?"+search.Encode(), countElements),
	}, nil
}

func (b *readCaseBuilder) listMetricCases(ctx context.Context) ([]readCase, error) {
	timeRange := fmt.Sprintf("start=%d&end=%d", b.start.Unix(), b.end.Unix())
	names, err := b.client.Call(ctx, http.MethodGet, "/prometheus/api/v1/label/__name__/values?"+timeRange, nil, nil)
	if err != nil {
		return nil, err
	}
	submatches, err := findSubmatches(names.Body, `"(\w*disk_operations_total)"`, `"(\w*request_\w+_bucket)"`)
	if err != nil {
		return nil, err
	}
	newRangeCase := func(name, format string, arguments ...any) readCase {
		path := "/api/v1/query_range?step=15s&" + timeRange + "&query=" +
			url.QueryEscape(fmt.Sprintf(format, arguments...))
		return newSharedCase(name, "/prometheus", "", path, countSeries)
	}
	counter, buckets := submatches[0], submatches[1]
	return []readCase{
		newRangeCase("PromQL rate, one service", `sum by (host_name) (rate(%s{service_name=%q}[1m]))`,
			counter, b.service),
		newRangeCase("PromQL rate, all services", `sum by (service_name) (rate(%s[1m]))`, counter),
		newRangeCase("PromQL quantile, one service",
			`histogram_quantile(0.99, sum by (le) (rate(%s{service_name=%q}[1m])))`, buckets, b.service),
		newRangeCase("PromQL quantile, all services",
			`histogram_quantile(0.99, sum by (service_name, le) (rate(%s[1m])))`, buckets),
		newRangeCase("PromQL rate, every series of one service", `rate(%s{service_name=%q}[1m])`, counter, b.service),
		newRangeCase("PromQL maximum, all services", `max by (service_name) (%s)`, counter),
		newSharedCase("Label values of a point attribute",
			"/prometheus", "", "/api/v1/label/system_device/values?"+timeRange, countElements),
		newSharedCase("Label values of host_name",
			"/prometheus", "", "/api/v1/label/host_name/values?"+timeRange, countElements),
	}, nil
}

// listSnapshotCases returns the cases that have no peer.
func (b *readCaseBuilder) listSnapshotCases(ctx context.Context) ([]readCase, error) {
	snapshot, err := b.client.CreateSnapshot(ctx)
	hasID := newSummarizer(func(r client.Snapshot) int { return min(1, len(r.ID)) })
	return []readCase{
		{name: "Snapshot creation", own: read{http.MethodPost, "/api/v1/snapshots", emptyObject{}, hasID}},
		{name: "Coverage of one service", own: read{
			http.MethodGet, "/api/v1/snapshots/" + snapshot.ID + "/coverage?service=" + b.service, nil, countStreams,
		}},
	}, err
}
