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
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode value=%v: %v", value, err))
	}
	return encoded
}

// listReads returns the reads that are repeated. Each one's requests depend only on the snapshot.
func (w *workload) listReads() []func(sender, *snapshot) {
	reads := []func(sender, *snapshot){w.readCoverage, w.readInvestigation, w.readOverviews, w.readPromQL, w.readLoki, w.readJaeger}
	for _, signal := range signals {
		reads = append(reads,
			func(send sender, pinned *snapshot) { w.readTotals(send, pinned, signal) },
			func(send sender, pinned *snapshot) { w.readPages(send, pinned, signal) },
			func(send sender, pinned *snapshot) { w.readSteps(send, pinned, signal) })
	}
	return reads
}

func buildRead(pinned *snapshot, api, method, path string, body []byte) request {
	header := map[string]string{}
	if pinned.ID != "" {
		header["X-Snapshot-Id"] = pinned.ID
	}
	if pinned.tenant != "" {
		header["X-Scope-OrgID"] = pinned.tenant
	}
	return request{
		event:  event{Kind: kindRead, Snapshot: pinned.ID, API: api, Request: path + " " + string(body)},
		method: method, path: path, header: header, body: body,
		parse: func(_ *event, _ http.Header, body []byte) error { return json.Unmarshal(body, new(json.RawMessage)) },
	}
}

func buildQuery(pinned *snapshot, api string, query object) request {
	return buildRead(pinned, api, http.MethodPost, "/api/v1/query", encodeJSON(query))
}

// withParser returns sent with a parser that gets the decoded JSON response.
func withParser[Response any](sent request, parse func(*event, Response) error) request {
	sent.parse = func(recorded *event, _ http.Header, body []byte) error {
		var response Response
		if err := json.Unmarshal(body, &response); err != nil {
			return err
		}
		return parse(recorded, response)
	}
	return sent
}

func getSerialField(signal string) string {
	if signal == "metrics" {
		return "value"
	}
	return "attr.serial"
}

func (w *workload) readCoverage(send sender, pinned *snapshot) {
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
	sent := buildRead(pinned, apiCoverage, http.MethodGet, "/api/v1/snapshots/"+pinned.ID+"/coverage", nil)
	send(withParser(sent, func(recorded *event, decoded response) error {
		recorded.Coverage = map[string]streamCoverage{}
		for _, listed := range decoded.Streams {
			recorded.Coverage[listed.Source+"/"+listed.Signal] = streamCoverage{
				listed.Sequence, listed.Watermark.UnixNano(), listed.WatermarkKind == "declared", listed.NewestRecordTime.UnixNano(), listed.LateRecords,
			}
		}
		if len(recorded.Coverage) != len(decoded.Streams) {
			return fmt.Errorf("coverage has entries=%d for streams=%d", len(decoded.Streams), len(recorded.Coverage))
		}
		return nil
	}))
}

// readTotals reads the count and the sum of serials of every stream of a signal.
func (w *workload) readTotals(send sender, pinned *snapshot, signal string) {
	type response struct {
		Rows []struct {
			Group  struct{ Source string }
			Values [2]float64
		}
	}
	sent := buildQuery(pinned, apiTotals, object{
		"signal": signal, "group_by": []string{"source"}, "limit": 100_000,
		"start": formatTime(w.startTime.Add(-backfillAge - time.Hour).UnixNano()), "end": formatTime(w.settleDeadline.Add(time.Hour).UnixNano()),
		"aggregates": []object{{"op": "count"}, {"op": "sum", "field": getSerialField(signal)}},
	})
	send(withParser(sent, func(recorded *event, decoded response) error {
		recorded.Observation = &observation{Suffix: "/" + signal, Totals: map[string]totals{}}
		for _, row := range decoded.Rows {
			recorded.Observation.Totals[row.Group.Source+"/"+signal] = totals{int64(row.Values[0]), int64(row.Values[1])}
		}
		return nil
	}))
}

// readSteps uses the aggregates whose result could depend on the order of evaluation, and a count that summaries can answer.
func (w *workload) readSteps(send sender, pinned *snapshot, signal string) {
	field := getSerialField(signal)
	send(buildQuery(pinned, "steps", object{
		"signal": signal, "group_by": []string{"service", "version"}, "step": "10s",
		"aggregates": []object{{"op": "avg", "field": field}, {"op": "min", "field": field}, {"op": "quantile", "field": field, "q": 0.9}},
	}))
	send(buildQuery(pinned, "steps", object{"signal": signal, "group_by": []string{"service"}, "step": "1m", "aggregates": []object{{"op": "count"}}}))
}

// readPages lists the last 15 s of one stream, each page from another node. The last page's event has the totals.
func (w *workload) readPages(send sender, pinned *snapshot, signal string) {
	type response struct {
		Rows       []object
		NextCursor string `json:"next_cursor"`
	}
	streamName, from := pinned.sampledSource+"/"+signal, pinned.SealedAt.Add(-15*time.Second).UnixNano()
	var listed totals
	var previousSerial int64
	for cursor, hasMore := "", true; hasMore; {
		hasMore = false
		sent := buildQuery(pinned, "pages", object{
			"signal": signal, "start": formatTime(from), "limit": 10 * w.maximumRecords, "cursor": cursor,
			"filter": []object{{"field": "source", "op": "=", "value": pinned.sampledSource}},
		})
		send(withParser(sent, func(recorded *event, decoded response) error {
			for _, row := range decoded.Rows {
				number, _ := row[getSerialField(signal)].(float64)
				serial := int64(number)
				if serial <= previousSerial || signal == "logs" && row["body"] != getLogBody(streamName, serial) {
					return fmt.Errorf("row=%v is corrupt or out of order after serial=%d", row, previousSerial)
				}
				previousSerial, listed = serial, totals{listed.Count + 1, listed.SerialSum + serial}
			}
			if cursor, hasMore = decoded.NextCursor, decoded.NextCursor != ""; !hasMore {
				recorded.Observation = &observation{Suffix: streamName, From: from, Totals: map[string]totals{streamName: listed}}
			}
			return nil
		}))
	}
}

// readVectorTotals evaluates countQuery and sumQuery, which group by host over 1 h, as one PromQL or LogQL query.
func (w *workload) readVectorTotals(send sender, pinned *snapshot, api, path, signal, countQuery, sumQuery string) {
	type response struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	// The time follows every record of the snapshot, and the range starts between two milliseconds' records.
	end := pinned.SealedAt.Add(10 * time.Minute).Truncate(time.Second)
	parameters := url.Values{
		"query": {fmt.Sprintf(`label_replace(%s, "total", "count", "", "") or label_replace(%s, "total", "sum", "", "")`, countQuery, sumQuery)},
		"time":  {formatTime(end.UnixNano())},
	}
	from := end.Add(-time.Hour).UnixNano()
	if signal == "metrics" { // PromQL rounds times down to milliseconds and excludes the start.
		from += int64(time.Millisecond)
	}
	send(withParser(buildRead(pinned, api, http.MethodGet, path+"?"+parameters.Encode(), nil), func(recorded *event, decoded response) error {
		recorded.Observation = &observation{Suffix: "/" + signal, From: from, Totals: map[string]totals{}}
		for _, series := range decoded.Data.Result {
			value, err := strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64)
			if err != nil {
				return err
			}
			streamName := series.Metric["host_name"] + "/" + signal
			observed := recorded.Observation.Totals[streamName]
			if series.Metric["total"] == "count" {
				observed.Count = int64(value)
			} else {
				observed.SerialSum = int64(value)
			}
			recorded.Observation.Totals[streamName] = observed
		}
		return nil
	}))
}

func (w *workload) readPromQL(send sender, pinned *snapshot) {
	w.readVectorTotals(send, pinned, "promql", "/prometheus/api/v1/query", "metrics",
		"sum by (host_name) (count_over_time("+metricName+"[1h]))", "sum by (host_name) (sum_over_time("+metricName+"[1h]))")
	parameters := url.Values{
		"query": {"avg by (job) (rate(" + metricName + "[20s]))"}, "step": {"5"},
		"start": {formatTime(pinned.SealedAt.Add(-5 * time.Minute).UnixNano())}, "end": {formatTime(pinned.SealedAt.UnixNano())},
	}
	send(buildRead(pinned, "promql", http.MethodGet, "/prometheus/api/v1/query_range?"+parameters.Encode(), nil))
}

func (w *workload) readLoki(send sender, pinned *snapshot) {
	w.readVectorTotals(send, pinned, "loki", "/loki/api/v1/query", "logs",
		`sum by (host_name) (count_over_time({service_name=~".+"}[1h]))`, `sum by (host_name) (sum_over_time({service_name=~".+"} | unwrap serial [1h]))`)
	parameters := url.Values{"query": {`{service_name="ledger"} |= "7 settled"`}, "limit": {"200"}}
	send(buildRead(pinned, "loki", http.MethodGet, "/loki/api/v1/query_range?"+parameters.Encode(), nil))
}

func (w *workload) readJaeger(send sender, pinned *snapshot) {
	type response struct {
		Data []struct{ Spans []struct{ SpanID string } }
	}
	sampled := pinned.sampledBatch
	sent := buildRead(pinned, apiJaegerTrace, http.MethodGet, "/jaeger/api/traces/"+getTraceID(sampled).String(), nil)
	sent.Observation = &observation{Suffix: sampled.Stream, BatchIndex: sampled.Index} // What a 404 states.
	send(withParser(sent, func(recorded *event, decoded response) error {
		var observed totals
		for _, trace := range decoded.Data {
			for _, span := range trace.Spans {
				serial, err := strconv.ParseInt(strings.TrimPrefix(span.SpanID, "01"), 16, 64)
				if err != nil {
					return err
				}
				observed = totals{observed.Count + 1, observed.SerialSum + serial}
			}
		}
		recorded.Observation = &observation{Suffix: sampled.Stream, BatchIndex: sampled.Index, Totals: map[string]totals{sampled.Stream: observed}}
		return nil
	}))
	send(buildRead(pinned, "jaeger_search", http.MethodGet, "/jaeger/api/traces?service=gateway&limit=5", nil))
}
