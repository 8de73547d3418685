package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	backfillAge     = 20 * 24 * time.Hour
	warmBackfillAge = 8 * time.Hour
	// Values of event.API that the checker distinguishes.
	apiCoverage           = "coverage"
	apiInvestigation      = "investigation"
	apiFleetInvestigation = "fleet_investigation"
	apiJaegerTrace        = "jaeger_trace"
	apiTotals             = "totals"
)

type (
	object = map[string]any
	sender func(request) *event
)

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode value=%v: %v", value, err))
	}
	return data
}

// listReads returns the reads that are repeated. Each one's requests depend only on the snapshot.
func (w *workload) listReads() []func(sender, *snapshot) {
	reads := []func(sender, *snapshot){
		w.readCoverage, w.readInvestigation, w.readOverviews, w.readPromQL, w.readLoki, w.readJaeger, w.readExport,
		w.readLookup, w.readAnalyses,
	}
	for _, signal := range signals {
		reads = append(reads,
			func(send sender, pinnedSnapshot *snapshot) { w.readTotals(send, pinnedSnapshot, signal) },
			func(send sender, pinnedSnapshot *snapshot) { w.readPages(send, pinnedSnapshot, signal) },
			func(send sender, pinnedSnapshot *snapshot) { w.readSteps(send, pinnedSnapshot, signal) })
	}
	return reads
}

func buildRead(pinnedSnapshot *snapshot, api, method, path string, body []byte) request {
	header := map[string]string{}
	if pinnedSnapshot.ID != "" {
		header["X-Snapshot-Id"] = pinnedSnapshot.ID
	}
	if pinnedSnapshot.tenant != "" {
		header["X-Scope-OrgID"] = pinnedSnapshot.tenant
	}
	return request{
		event:  event{Kind: kindRead, Snapshot: pinnedSnapshot.ID, API: api, Request: path + " " + string(body)},
		method: method, path: path, header: header, body: body,
		parse: func(_ *event, _ http.Header, body []byte) error { return json.Unmarshal(body, new(json.RawMessage)) },
	}
}

func buildQuery(pinnedSnapshot *snapshot, api string, query object) request {
	return buildRead(pinnedSnapshot, api, http.MethodPost, "/api/v1/query", encodeJSON(query))
}

// withParser returns sentRequest with a parser that gets the decoded JSON response.
func withParser[Response any](sentRequest request, parse func(*event, Response) error) request {
	sentRequest.parse = func(historyEvent *event, _ http.Header, body []byte) error {
		var response Response
		if err := json.Unmarshal(body, &response); err != nil {
			return err
		}
		return parse(historyEvent, response)
	}
	return sentRequest
}

func getSerialField(signal string) string {
	if signal == "metrics" {
		return "value"
	}
	return "attr.serial"
}

func (w *workload) readCoverage(send sender, pinnedSnapshot *snapshot) {
	type response struct {
		Streams []struct {
			Source, Signal   string
			Sequence         int64
			Watermark        time.Time
			WatermarkKind    string    `json:"watermark_kind"`
			NewestRecordTime time.Time `json:"newest_record_time"`
			LateRecords      int64     `json:"late_records"`
		}
	}
	sentRequest := buildRead(pinnedSnapshot, apiCoverage, http.MethodGet,
		"/api/v1/snapshots/"+pinnedSnapshot.ID+"/coverage", nil)
	send(withParser(sentRequest, func(historyEvent *event, decodedResponse response) error {
		historyEvent.Coverage = map[string]streamCoverage{}
		for _, listedStream := range decodedResponse.Streams {
			historyEvent.Coverage[listedStream.Source+"/"+listedStream.Signal] = streamCoverage{
				listedStream.Sequence, listedStream.Watermark.UnixNano(), listedStream.WatermarkKind == "declared",
				listedStream.NewestRecordTime.UnixNano(), listedStream.LateRecords,
			}
		}
		if len(historyEvent.Coverage) != len(decodedResponse.Streams) {
			return fmt.Errorf("coverage has entries=%d for streams=%d",
				len(decodedResponse.Streams), len(historyEvent.Coverage))
		}
		return nil
	}))
}

// readTotals reads the count and the sum of serials of every stream of a signal.
func (w *workload) readTotals(send sender, pinnedSnapshot *snapshot, signal string) {
	type response struct {
		Rows []struct {
			Group  struct{ Source string }
			Values [2]float64
		}
	}
	sentRequest := buildQuery(pinnedSnapshot, apiTotals, object{
		"signal": signal, "group_by": []string{"source"}, "limit": 100_000,
		"start":      formatTime(w.startTime.Add(-backfillAge - time.Hour).UnixNano()),
		"end":        formatTime(w.settleDeadline.Add(time.Hour).UnixNano()),
		"aggregates": []object{{"op": "count"}, {"op": "sum", "field": getSerialField(signal)}},
	})
	send(withParser(sentRequest, func(historyEvent *event, decodedResponse response) error {
		historyEvent.Observation = &observation{Suffix: "/" + signal, Totals: map[string]totals{}}
		for _, row := range decodedResponse.Rows {
			historyEvent.Observation.Totals[row.Group.Source+"/"+signal] = totals{
				int64(row.Values[0]), int64(row.Values[1]),
			}
		}
		return nil
	}))
}

// readSteps uses the aggregates whose result could depend on the order of evaluation, and a count that summaries can
// answer.
func (w *workload) readSteps(send sender, pinnedSnapshot *snapshot, signal string) {
	field := getSerialField(signal)
	send(buildQuery(pinnedSnapshot, "steps", object{
		"signal": signal, "group_by": []string{"service", "version"}, "step": "10s",
		"aggregates": []object{
			{"op": "avg", "field": field}, {"op": "min", "field": field}, {"op": "quantile", "field": field, "q": 0.9},
		},
	}))
	send(buildQuery(pinnedSnapshot, "steps", object{
		"signal": signal, "group_by": []string{"service"}, "step": "1m", "aggregates": []object{{"op": "count"}},
	}))
}

// readPages lists the last 15 s of one stream, each page from another node. The last page's event has the totals.
func (w *workload) readPages(send sender, pinnedSnapshot *snapshot, signal string) {
	type response struct {
		Rows       []object
		NextCursor string `json:"next_cursor"`
	}
	streamName, from := pinnedSnapshot.sampledSource+"/"+signal, pinnedSnapshot.SealedAt.Add(-15*time.Second).UnixNano()
	var listedTotals totals
	var previousSerial int64
	for cursor, hasMore := "", true; hasMore; {
		hasMore = false
		sentRequest := buildQuery(pinnedSnapshot, "pages", object{
			"signal": signal, "start": formatTime(from), "limit": 10 * w.maximumRecords, "cursor": cursor,
			"filter": []object{{"field": "source", "op": "=", "value": pinnedSnapshot.sampledSource}},
		})
		send(withParser(sentRequest, func(historyEvent *event, decodedResponse response) error {
			for _, row := range decodedResponse.Rows {
				number, _ := row[getSerialField(signal)].(float64)
				serial := int64(number)
				if serial <= previousSerial || signal == "logs" && row["body"] != getLogBody(streamName, serial) {
					return fmt.Errorf("row=%v is corrupt or out of order after serial=%d", row, previousSerial)
				}
				previousSerial, listedTotals = serial, totals{listedTotals.Count + 1, listedTotals.SerialSum + serial}
			}
			cursor, hasMore = decodedResponse.NextCursor, decodedResponse.NextCursor != ""
			if !hasMore {
				historyEvent.Observation = &observation{
					Suffix: streamName, From: from, Totals: map[string]totals{streamName: listedTotals},
				}
			}
			return nil
		}))
	}
}

// readVectorTotals evaluates countQuery and sumQuery, which group by host over 1 h, as one PromQL or LogQL query.
func (w *workload) readVectorTotals(
	send sender, pinnedSnapshot *snapshot, api, path, signal, countQuery, sumQuery string,
) {
	type response struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	// The time follows every record of the snapshot, and the range starts between two milliseconds' records.
	end := pinnedSnapshot.SealedAt.Add(10 * time.Minute).Truncate(time.Second)
	parameters := url.Values{
		"query": {
			fmt.Sprintf(`label_replace(%s, "total", "count", "", "") or label_replace(%s, "total", "sum", "", "")`,
				countQuery, sumQuery),
		},
		"time": {formatTime(end.UnixNano())},
	}
	from := end.Add(-time.Hour).UnixNano()
	if signal == "metrics" { // PromQL rounds times down to milliseconds and excludes the start.
		from += int64(time.Millisecond)
	}
	send(withParser(buildRead(pinnedSnapshot, api, http.MethodGet, path+"?"+parameters.Encode(), nil),
		func(historyEvent *event, decodedResponse response) error {
			historyEvent.Observation = &observation{Suffix: "/" + signal, From: from, Totals: map[string]totals{}}
			for _, series := range decodedResponse.Data.Result {
				value, err := strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64)
				if err != nil {
					return err
				}
				streamName := series.Metric["host_name"] + "/" + signal
				observedTotals := historyEvent.Observation.Totals[streamName]
				if series.Metric["total"] == "count" {
					observedTotals.Count = int64(value)
				} else {
					observedTotals.SerialSum = int64(value)
				}
				historyEvent.Observation.Totals[streamName] = observedTotals
			}
			return nil
		}))
}

func (w *workload) readPromQL(send sender, pinnedSnapshot *snapshot) {
	w.readVectorTotals(send, pinnedSnapshot, "promql", "/prometheus/api/v1/query", "metrics",
		"sum by (host_name) (count_over_time("+metricName+"[1h]))",
		"sum by (host_name) (sum_over_time("+metricName+"[1h]))")
	parameters := url.Values{
		"query": {"avg by (job) (rate(" + metricName + "[20s]))"}, "step": {"5"},
		"start": {formatTime(pinnedSnapshot.SealedAt.Add(-5 * time.Minute).UnixNano())},
		"end":   {formatTime(pinnedSnapshot.SealedAt.UnixNano())},
	}
	send(
		buildRead(pinnedSnapshot, "promql", http.MethodGet, "/prometheus/api/v1/query_range?"+parameters.Encode(), nil))
}

func (w *workload) readLoki(send sender, pinnedSnapshot *snapshot) {
	w.readVectorTotals(send, pinnedSnapshot, "loki", "/loki/api/v1/query", "logs",
		`sum by (host_name) (count_over_time({service_name=~".+"}[1h]))`,
		`sum by (host_name) (sum_over_time({service_name=~".+"} | unwrap serial [1h]))`)
	parameters := url.Values{"query": {`{service_name="ledger"} |= "7 settled"`}, "limit": {"200"}}
	send(buildRead(pinnedSnapshot, "loki", http.MethodGet, "/loki/api/v1/query_range?"+parameters.Encode(), nil))
}

func (w *workload) readJaeger(send sender, pinnedSnapshot *snapshot) {
	type response struct {
		Data []struct{ Spans []struct{ SpanID string } }
	}
	sampledBatch := pinnedSnapshot.sampledBatch
	sentRequest := buildRead(pinnedSnapshot, apiJaegerTrace, http.MethodGet,
		"/jaeger/api/traces/"+getTraceID(sampledBatch).String(), nil)
	// What a 404 states.
	sentRequest.Observation = &observation{Suffix: sampledBatch.Stream, BatchIndex: sampledBatch.Index}
	send(withParser(sentRequest, func(historyEvent *event, decodedResponse response) error {
		var observedTotals totals
		for _, trace := range decodedResponse.Data {
			for _, span := range trace.Spans {
				serial, err := strconv.ParseInt(strings.TrimPrefix(span.SpanID, "01"), 16, 64)
				if err != nil {
					return err
				}
				observedTotals = totals{observedTotals.Count + 1, observedTotals.SerialSum + serial}
			}
		}
		historyEvent.Observation = &observation{Suffix: sampledBatch.Stream, BatchIndex: sampledBatch.Index,
			Totals: map[string]totals{sampledBatch.Stream: observedTotals}}
		return nil
	}))
	send(buildRead(pinnedSnapshot, "jaeger_search", http.MethodGet, "/jaeger/api/traces?service=gateway&limit=5", nil))
}
