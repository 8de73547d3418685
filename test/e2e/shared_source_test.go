package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// A batch without source headers that mixes hosts goes to one of the tenant's shared sources, so consecutive samples
// of one series have different origins, shards and parts.
func TestCountersInBatchesThatMixHostsStayOneSeries(t *testing.T) {
	t.Parallel()
	const hostCount, batchCount, intervalSeconds = 3, 40, 5
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 4},
		"cluster: {flush_interval: 1h}\ntiers: {merge_delay: 1h}")
	ctx, start := t.Context(), time.Now().Add(-10*time.Minute).Truncate(time.Minute)
	var commitTokens []string
	post := func(path string, header http.Header, body []byte) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost,
			cluster.Nodes[len(commitTokens)%len(cluster.Nodes)].URL+path, bytes.NewReader(body))
		requireNoError(t, err)
		request.Header = header
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			request.Body, _ = request.GetBody()
			response, err := http.DefaultClient.Do(request)
			requireNoError(t, err)
			if response.Body.Close(); response.StatusCode >= 300 {
				return fmt.Errorf("path=%s: status=%d", path, response.StatusCode)
			}
			commitTokens = append(commitTokens, response.Header.Get("X-Commit-Token"))
			return nil
		})
	}
	// The counters of host i grow by i a second.
	sendBatch := func(batchIndex int) {
		pointTime := start.Add(time.Duration(batchIndex*intervalSeconds) * time.Second)
		var resources []string
		var remoteWrite prompb.WriteRequest
		for host := 1; host <= hostCount; host++ {
			total := 1000 + host*batchIndex*intervalSeconds
			resources = append(resources,
				fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"api"}},
				{"key":"host.name","value":{"stringValue":"h%[1]d"}}]},"scopeMetrics":[{"metrics":[
				{"name":"otlp","sum":{"isMonotonic":true,"aggregationTemporality":2,
			"dataPoints":[{"timeUnixNano":"%[2]d","asInt":%[3]d}]}},
				{"name":"delta","sum":{"isMonotonic":true,"aggregationTemporality":1,
			"dataPoints":[{"timeUnixNano":"%[2]d","asInt":%[4]d}]}},
				{"name":"latency","histogram":{"aggregationTemporality":2,"dataPoints":[
					{"timeUnixNano":"%[2]d","count":%[3]d,"explicitBounds":[1],"bucketCounts":[%[3]d,0]}]}}]}]}`,
					host, pointTime.UnixNano(), total, host*intervalSeconds))
			remoteWrite.Timeseries = append(remoteWrite.Timeseries, prompb.TimeSeries{
				Labels: []prompb.Label{
					{Name: "__name__", Value: "scraped_total"}, {Name: "instance", Value: fmt.Sprint("h", host)},
					{Name: "job", Value: "api"},
				},
				Samples: []prompb.Sample{{Timestamp: pointTime.UnixMilli(), Value: float64(total)}},
			})
		}
		post("/v1/metrics", http.Header{"Content-Type": {"application/json"}},
			[]byte(`{"resourceMetrics":[`+strings.Join(resources, ",")+`]}`))
		data, err := remoteWrite.Marshal()
		requireNoError(t, err)
		post("/prometheus/api/v1/write",
			http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}},
			snappy.Encode(nil, data))
	}
	checkAnswers := func(layout string, snapshot client.Snapshot) {
		for _, selector := range []string{"otlp_total", "delta_total", "scraped_total", `latency_bucket{le="1"}`} {
			for format, expected := range map[string]string{
				"round(rate(%s[2m]), 1e-6)":                     "h1=1 h2=2 h3=3",
				"round(sum by (instance) (rate(%s[2m])), 1e-6)": "h1=1 h2=2 h3=3",
				"count_over_time(%s[1h])":                       "h1=40 h2=40 h3=40",
			} {
				parameters := url.Values{"query": {fmt.Sprintf(format, selector)}, "snapshot": {snapshot.ID}, "time": {
					fmt.Sprint(start.Unix() + (batchCount-1)*intervalSeconds),
				}}
				response, err := connection.Call(ctx, http.MethodGet,
					"/prometheus/api/v1/query?"+parameters.Encode(), nil, nil)
				requireNoError(t, err)
				if actual := formatInstantVector(t, response.Body); actual != expected {
					t.Errorf("in %s, %s = %q, expected %q", layout, parameters.Get("query"), actual, expected)
				}
			}
		}
	}
	sendBatches := func(firstIndex int) client.Snapshot {
		for batchIndex := firstIndex; batchIndex < batchCount; batchIndex += 2 {
			sendBatch(batchIndex)
		}
		snapshot, err := connection.CreateSnapshot(ctx, commitTokens...)
		requireNoError(t, err)
		return snapshot
	}

	sendBatches(0)
	requireNoError(t, connection.Compact(ctx))
	pinnedSnapshot := sendBatches(1)
	sources, err := connection.Query(ctx, client.QueryRequest{
		Snapshot: pinnedSnapshot.ID, Signal: client.Metrics, GroupBy: []string{"source"},
		Aggregates: []client.Aggregate{{Op: "count"}},
	})
	if err != nil || bytes.Count(sources.Body, []byte("@shared-")) < 2 {
		t.Fatalf("sources=%s, error=%v; expected several shared sources", sources.Body, err)
	}
	checkAnswers("memtables and a merged part", pinnedSnapshot)
	requireNoError(t, connection.Compact(ctx))
	checkAnswers("flushed parts and a merged part", pinnedSnapshot)
	mergedSnapshot, err := connection.CreateSnapshot(ctx)
	requireNoError(t, err)
	checkAnswers("merged parts", mergedSnapshot)
}

// formatInstantVector returns "instance=value" for each sample of a response.
func formatInstantVector(t *testing.T, body []byte) string {
	var response struct {
		Data struct {
			Result []struct {
				Metric struct{ Instance string }
				Value  [2]any
			}
		}
	}
	requireNoError(t, json.Unmarshal(body, &response))
	var samples []string
	for _, sample := range response.Data.Result {
		samples = append(samples, fmt.Sprint(sample.Metric.Instance, "=", sample.Value[1]))
	}
	return strings.Join(samples, " ")
}
