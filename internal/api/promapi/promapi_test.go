package promapi

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/querytest"
)

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// newRouter serves blocks under a snapshot that was sealed at 140 s. An ID that is a duration sets its Delay.
func newRouter(controller *admission.Controller, blocks ...*block.Block) *api.Router {
	router := api.NewRouter(api.Options{Admission: controller,
		ResolveSnapshot: func(_ context.Context, tenant, id string) (catalog.Snapshot, error) {
			if id == "expired" {
				return catalog.Snapshot{}, model.Errorf(model.CodeGone, "expired")
			}
			delay, _ := time.ParseDuration(id)
			retainedFrom := map[string]catalog.SignalTimes{"shortened": {model.Metrics: 100e9}}[id]
			return catalog.Snapshot{ID: id, Tenant: tenant, Delay: delay, RetainedFrom: retainedFrom, Epoch: &catalog.Epoch{
				SealedAt: 140e9, OldestUnflushed: []int64{0},
			}}, nil
		}})
	Register(router, promquery.NewEngine(querytest.NewEngine(blocks), promquery.Options{}), nil)
	return router
}

// sendRequest posts a form of parameter names and values in turn.
func sendRequest(router *api.Router, path string, parameters ...string) *httptest.ResponseRecorder {
	form := url.Values{}
	for ; len(parameters) > 0; parameters = parameters[2:] {
		form.Add(parameters[0], parameters[1])
	}
	if !form.Has("snapshot") {
		form.Set("snapshot", "pinned")
	}
	request := httptest.NewRequestWithContext(context.Background(), http.MethodPost, pathPrefix+path,
		strings.NewReader(form.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	recorder := httptest.NewRecorder()
	router.ServeHTTP(recorder, request)
	return recorder
}

// decodeMetrics returns OTLP JSON metrics of one resource as a block. T100 stands for a point time of 100 s.
func decodeMetrics(host, metrics string) *block.Block {
	text := `{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"checkout"}},
		{"key":"service.namespace","value":{"stringValue":"shop"}},{"key":"process.pid","value":{"intValue":7}},
		{"key":"host.name","value":{"stringValue":"` + host + `"}}]},"scopeMetrics":[{"metrics":[` + metrics + `]}]}]}`
	text = regexp.MustCompile(`\bT([0-9.]+)`).ReplaceAllString(text, `"timeUnixNano":${1}e9`)
	batch := mustSucceed(
		otlp.Decode(mustSucceed(otlp.ConvertJSON(model.Metrics, []byte(text))), otlp.Options{Tenant: "default"}))
	if batch.RejectedCount > 0 {
		panic(batch.RejectedMessage)
	}
	return batch.Records.ToBlock()
}

func newExampleRouter() *api.Router {
	metadata := prompb.WriteRequest{
		Metadata: []prompb.MetricMetadata{{Type: prompb.MetricMetadata_GAUGE, MetricFamilyName: "up", Help: "Up."}},
	}
	samples := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels: []prompb.Label{
			{Name: "__name__", Value: "up"}, {Name: "job", Value: "node"}, {Name: "a.b", Value: "c"},
		},
		Samples: []prompb.Sample{{Value: 1, Timestamp: 130_500}},
	}}}
	options := otlp.Options{Format: otlp.FormatRemoteWrite1, Tenant: "default", ReceiveTime: 130e9}
	return newRouter(admission.NewController(admission.Options{}),
		mustSucceed(otlp.Decode(mustSucceed(metadata.Marshal()), options)).Records.ToBlock(),
		mustSucceed(otlp.Decode(mustSucceed(samples.Marshal()), options)).Records.ToBlock(),
		decodeMetrics("a", `
		{"name":"http.sent","unit":"By","description":"Sent.","sum":{"isMonotonic":true,"aggregationTemporality":2,
			"dataPoints":[
			{T130,"asInt":30},{T110,"asInt":10},{T125,"flags":3,"asInt":0},{T120,"asDouble":20}]}},
		{"name":"orders","sum":{"isMonotonic":true,"aggregationTemporality":1,"dataPoints":[
			{T110,"asInt":1},{T120,"asInt":9},{T130,"asInt":2},{T140,"asInt":4},{T140,"asInt":4}]}},
		{"name":"gone","gauge":{"dataPoints":[{T110,"asInt":1,"exemplars":[{T109,"asInt":1}]},{T120,"flags":1}]}},
		{"name":"conflicting","gauge":{"dataPoints":[{T110,"asInt":2},{T110,"asInt":5},{T110,"asInt":3},{T110,
			"flags":1},{T120.0001,"asInt":9},{T120.0002,"asInt":1}]}},
		{"name":"not.a.number","gauge":{"dataPoints":[{T110,"asDouble":"NaN","attributes":[
			{"key":"a.b","value":{"intValue":1}},{"key":"a_b","value":{"boolValue":true}},{"key":"host.name",
				"value":{"stringValue":"own"}}]}]}},
		{"name":"latency","unit":"ms","histogram":{"aggregationTemporality":2,"dataPoints":[{T130,"count":10,"sum":70,
			"explicitBounds":[5,10],
			"bucketCounts":[4,4,2],
			"exemplars":[{T129,"asDouble":7,"filteredAttributes":[{"key":"user.id","value":{"intValue":1}}],
			"traceId":"0102030405060708090a0b0c0d0e0f10"}]}]}},
		{"name":"wait","histogram":{"aggregationTemporality":1,"dataPoints":[{T130,"count":9,"explicitBounds":[5],
			"bucketCounts":[8,1]},
			{T140,"count":3,"explicitBounds":[5],"bucketCounts":[1,2]}]}},
		{"name":"pause","summary":{"dataPoints":[{T125,"flags":1},{T130,"count":3,"sum":4,"quantileValues":[{"value":1},
			{"quantile":0.99,"value":2}]}]}},
		{"name":"size","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[{T130,"count":7,"sum":9,
			"zeroCount":1,"zeroThreshold":0.5,
			"positive":{"offset":1,"bucketCounts":[2,0,3]},"negative":{"bucketCounts":[1]}}]}}`),
		decodeMetrics("b", `{"name":"size","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[
			{T130,"count":5,"sum":11,"scale":10,"positive":{"offset":1024,"bucketCounts":[1,1,1,1,1]}}]}}`))
}

// evaluate returns an instant vector as "value" or "labels value" lines, without the labels of the resource.
func evaluate(t *testing.T, router *api.Router, text string) string {
	t.Helper()
	recorder := sendRequest(router, "query", "query", text)
	var envelope struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  []any
			}
		}
	}
	if err := json.Unmarshal(recorder.Body.Bytes(), &envelope); err != nil || recorder.Code != http.StatusOK {
		t.Fatalf("%s: status=%d body=%s", text, recorder.Code, recorder.Body)
	}
	var lines []string
	for _, sample := range envelope.Data.Result {
		lines = append(lines,
			sample.Metric["le"]+sample.Metric["quantile"]+sample.Metric["a_b"]+"="+sample.Value[1].(string))
	}
	return strings.Join(lines, " ")
}

func TestExemplarsStateTheEndOfTheirSearch(t *testing.T) {
	// The snapshot is sealed at 140 s, which is 65 minutes after -3,760 s.
	for end, isStated := range map[string]bool{"-3761": true, "-3760": false, "": false} {
		body := sendRequest(newExampleRouter(), "query_exemplars", "query", "gone", "start", "-9000", "end", end).Body.String()
		if !strings.HasPrefix(body, successPrefix) || strings.Contains(body, `"infos":["OTLP exemplars`) != isStated {
			t.Errorf("end=%q: body=%s, expected is_stated=%t", end, body, isStated)
		}
	}
}

func TestOTLPTranslation(t *testing.T) {
	router := newExampleRouter()
	for text, expected := range map[string]string{
		`http_sent_bytes_total{job="shop/checkout",instance="a",service_name="checkout",host_name=~"a|b"}`: "=30",
		`http_sent_bytes_total{job="checkout"}`:                 "",
		`http_sent_bytes_total{host_name!="a"}`:                 "",
		`resets(http_sent_bytes_total[1m])`:                     "=0", // Out of order, and with a staleness marker.
		`irate(http_sent_bytes_total[1m])`:                      "=1",
		`gone`:                                                  "",
		`gone offset 25s`:                                       "=1",
		`not_a_number{host_name="own"}`:                         "1;true=NaN",
		`conflicting offset 25s`:                                "=5",
		`conflicting`:                                           "=1",
		`increase(orders_total[1m])`:                            "=20",
		`sum_over_time(orders_total[25s])`:                      "=19",
		`increase(wait_bucket[1m])`:                             "+Inf=12 5=9",
		`latency_milliseconds_bucket`:                           "+Inf=10 10=8 5=4",
		`latency_milliseconds_sum / latency_milliseconds_count`: "=7",
		`histogram_quantile(0.6, latency_milliseconds_bucket)`:  "=7.5",
		`pause`:                  "0=1 0.99=2",
		`pause{quantile="0.99"}`: "0.99=2",
		// Two scales, one of them above Prometheus's finest.
		`histogram_fraction(2, 4, sum(size)) * 12`:                   "=7",
		`count(target_info{process_pid="7"})`:                        "=2",
		`count(info(latency_milliseconds_count, {process_pid="7"}))`: "=1",
		`up{"a.b"="c",job="node",service_name=""}`:                   "=1",
		`remote_write_metadata`:                                      "",
		`sort_desc(latency_milliseconds_bucket > 4) * 2`:             "+Inf=20 10=16",
		`sort(latency_milliseconds_bucket)`:                          "5=4 10=8 +Inf=10",
	} {
		if actual := evaluate(t, router, text); actual != expected {
			t.Errorf("%s = %q, expected %q", text, actual, expected)
		}
	}
	count := sendRequest(router, "query", "query", "conflicting").Header().Get("X-Conflicting-Samples")
	if count != "4" {
		t.Errorf("X-Conflicting-Samples = %s, expected 4", count)
	}
}

func TestEndpoints(t *testing.T) {
	router := newExampleRouter()
	const up = `{"__name__":"up","a.b":"c","job":"node"}`
	testCases := []struct {
		path       string
		parameters []string
		expected   string
	}{
		{"query", []string{"query", "1+1", "time", "4"}, `{"resultType":"scalar","result":[4,"2"]}`},
		{"query", []string{"query", `"text"`, "time", "1970-01-01T00:00:04.25Z"},
			`{"resultType":"string","result":[4.250,"text"]}`},
		{"query", []string{"query", "up[1m]"},
			`{"resultType":"matrix","result":[{"metric":` + up + `,"values":[[130.500,"1"]]}]}`},
		{"query", []string{"query", "up", "lookback_delta", "5s"}, `{"resultType":"vector","result":[]}`},
		{
			"query", []string{"query", `sum(size{instance="a"})`},
			`{"resultType":"vector","result":[{"metric":{},"histogram":[140,{"count":"7","sum":"9","buckets":[[1,` +
				`"-2","-1","1"],[3,"-0.5","0.5","1"],[0,"2","4","2"],[0,"8","16","3"]]}]}]}`,
		},
		{
			"query_range",
			[]string{"query", "sum(http_sent_bytes_total * 2)", "start", "115", "end", "135", "step", "10s"},
			`{"resultType":"matrix","result":[{"metric":{},"values":[[115,"20"],[135,"60"]]}]}`,
		},
		{"series", []string{"match[]", "up", "match[]", `{job="node"}`}, `[` + up + `]`},
		{"query", []string{"query", "time() > bool 9e9", "time", "253402300799"},
			`{"resultType":"scalar","result":[9223372036.854,"1"]}`},
		{"query", []string{"query", "1", "time", "1800000000000"}, `{"resultType":"scalar","result":[1800000000,"1"]}`},
		{"series", []string{"match[]", "up", "start", "-292273086-05-16T16:47:06Z",
			"end", "292277025-08-18T07:12:54.999999999Z"}, `[` + up + `]`},
		{"labels", []string{"match[]", "pause"},
			`["__name__","host_name","instance","job","process_pid","quantile","service_name","service_namespace"]`},
		{"query_exemplars", []string{"query", "target_info"}, `[]`},
		{"label/job/values", nil, `["node","shop/checkout"]`},
		{"label/job/values", []string{"start", "100", "end", "115"}, `["shop/checkout"]`},
		{"label/host_name/values", nil, `["a","b","own"]`},
		{"label/quantile/values", nil, `["0","0.99"]`},
		{"label/U__a_2e_b/values", nil, `["c"]`},
		{"label/__name__/values", []string{"limit", "2"},
			`["conflicting","gone"],"warnings":["results truncated due to limit"]`},
		{"metadata", []string{"metric", "up"}, `{"up":[{"type":"gauge","help":"Up.","unit":""}]}`},
		{"metadata", []string{"metric", "http_sent_bytes_total"},
			`{"http_sent_bytes_total":[{"type":"counter","help":"Sent.","unit":"bytes"}]}`},
		{
			"query_exemplars",
			[]string{"query", "rate(latency_milliseconds_bucket[1m])", "start", "100", "end", "129.5"},
			`[{"seriesLabels":{"__name__":"latency_milliseconds_bucket","host_name":"a","instance":"a",` +
				`"job":"shop/checkout","le":"10","process_pid":"7","service_name":"checkout",` +
				`"service_namespace":"shop"},"exemplars":[{"labels":{"trace_id":"0102030405060708090a0b0c0d0e0f10",` +
				`"user.id":"1"},"value":"7","timestamp":129}]}]`,
		},
	}
	for _, testCase := range testCases {
		actual := sendRequest(router, testCase.path, testCase.parameters...).Body.String()
		if actual != successPrefix+testCase.expected+"}\n" {
			t.Errorf("%s %q = %s, expected data %s", testCase.path, testCase.parameters, actual, testCase.expected)
		}
	}
	for _, path := range []string{"status/buildinfo", "labels?snapshot=pinned"} {
		recorder := httptest.NewRecorder()
		router.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, pathPrefix+path, nil))
		if recorder.Code != http.StatusOK || !json.Valid(recorder.Body.Bytes()) {
			t.Errorf("GET %s: status=%d body=%s", path, recorder.Code, recorder.Body)
		}
	}
}

func TestErrors(t *testing.T) {
	router := newExampleRouter()
	limitedRouter := newRouter(admission.NewController(admission.Options{MemoryBytes: 256 << 10}),
		decodeMetrics("a", `{"name":"m","gauge":{"dataPoints":[{T130,"asInt":1}]}}`))
	testCases := []struct {
		router          *api.Router
		path            string
		parameters      []string
		expectedStatus  int
		expectedMessage string
	}{
		{router, "query", []string{"query", strings.Repeat("(", 3000) + "1"}, 400, "operators, ranges and parentheses"},
		{router, "query", []string{"query", strings.Repeat("-", 300_000) + "up"}, 400, "limit_bytes"},
		{router, "query", []string{"query", `{a=~"` + strings.Repeat(".{1000}", 11) + `"}`}, 400, "repetitions"},
		{router, "series", []string{"match[]", `{a=~"` + strings.Repeat(".{1000}", 11) + `"}`}, 400, "repetitions"},
		{router, "query", []string{"query", "max_over_time(vector(1)[1y:1s])"}, 422, "query_memory_bytes"},
		{router, "query", []string{"query", "sum("}, 400, "parse error"},
		{router, "query", []string{"query", "up", "time", "noon"}, 400, "noon"},
		{router, "query", []string{"query", "up", "limit", "many"}, 400, "limit"},
		{router, "query", []string{"query", "up", "snapshot", "expired"}, 410, "expired"},
		{router, "query", []string{"query", "sum(up * on() size)"}, 422, "duplicate series"},
		{router, "query_range", []string{"query", "up", "start", "1", "end", "2"}, 400, "step"},
		{router, "query_range", []string{"query", "up", "start", "2", "end", "1", "step", "1"}, 400, "before start"},
		{router, "query_range", []string{"query", "up", "start", "0", "end", "1e30", "step", "1"}, 400, "11,000"},
		{router, "series", nil, 400, "match[]"},
		{router, "series", []string{"match[]", "{}"}, 400, "non-empty matcher"},
		{router, "labels", []string{"match[]", "up", "match[]", `{job=~".*"}`}, 400, "non-empty matcher"},
		{router, "labels", []string{"limit", "-1"}, 400, "limit"},
		{router, "query_exemplars", []string{"query", "up", "start", "1800000001", "end", "1800000000"}, 400, "before"},
		{limitedRouter, "query", []string{"query", "m"}, 422, "query_memory_bytes"},
		{limitedRouter, "query", []string{"query", "rate(m[1m])"}, 422, "query_memory_bytes"},
	}
	for _, testCase := range testCases {
		recorder := sendRequest(testCase.router, testCase.path, testCase.parameters...)
		var envelope struct{ Status, Error string }
		if json.Unmarshal(recorder.Body.Bytes(), &envelope) != nil || recorder.Code != testCase.expectedStatus ||
			envelope.Status != "error" ||
			!strings.Contains(envelope.Error, testCase.expectedMessage) {
			t.Errorf("%s %q = %d %s, expected %d with %q", testCase.path, testCase.parameters, recorder.Code,
				recorder.Body, testCase.expectedStatus, testCase.expectedMessage)
		}
	}
}

// The queries depend on the order of their input series through ties and rounding.
func TestResultsDoNotDependOnLayoutOrMapOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var rows []blocktest.Row
	for series := range 1200 {
		for _, seconds := range []int{110, 120, 130, 130} {
			rows = append(rows, blocktest.Row{
				"host": fmt.Sprint(series % 100), "time": seconds * 1e9, "name": "m", "kind": block.Histogram,
				"attr.group": series / 100,
				"bounds":     []float64{1, 2}, "buckets": []int64{int64(seconds), int64(seconds * (series % 3)), 0},
				"count": seconds * (1 + series%3),
				"sum":   float64(seconds) * random.Float64() * 1e9,
			})
		}
	}
	queries := []string{
		"topk(3, m_count * 2)", "stddev(rate(m_sum[1m]) / 3)", "limitk(5, histogram_quantile(0.9, rate(m_bucket[1m])))",
		"sort(histogram_quantile(0.5, m_bucket{group='1'}))", "max_over_time(stdvar(m_sum / 7)[30s:10s])",
		"bottomk(7, count by (instance) (-m_bucket))",
		`count_values("v", m_count)`, `topk(2, {__name__=~"m_.*"})`,
	}
	source := blocktest.Build("default", model.Metrics, rows...)
	expected := map[string]string{}
	for layout := range 3 {
		order := append([]uint32(nil), block.GetRowSequence(len(rows))...)
		random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		router := newRouter(admission.NewController(admission.Options{}), source.Take(order[:layout*1000]).Sort(),
			source.Take(order[layout*1000:]))
		for _, text := range queries {
			instant := sendRequest(router, "query", "query", text)
			rangeResponse := sendRequest(router, "query_range", "query", text,
				"start", "120", "end", "140", "step", "10")
			actual := instant.Body.String() + rangeResponse.Body.String()
			if layout == 0 {
				expected[text] = actual
			}
			if actual != expected[text] || strings.Count(actual, `"result":[{`) != 2 {
				t.Errorf("%s in layout %d = %.300s, expected nonempty results equal to %.300s",
					text, layout, actual, expected[text])
			}
		}
	}
}

func TestLargeArrayEqualsTheSerialEncoding(t *testing.T) {
	for _, elementCount := range []int{0, 1, 3, 1000} {
		elements := make([]string, elementCount)
		for index := range elements {
			elements[index] = fmt.Sprint(index)
		}
		c := &call{request: new(http.Request), body: []byte("x")}
		if err := appendLargeArray(c, elements, func(string) int { return 100_000 }, appendString); err != nil {
			t.Fatal(err)
		}
		actual, expected := c.body, appendArray([]byte("x"), elements, appendString)
		if string(actual) != string(expected) {
			t.Errorf("element_count=%d: %.100s, expected %.100s", elementCount, actual, expected)
		}
	}
}

func TestHeldEpochIsReported(t *testing.T) {
	router := newExampleRouter()
	for _, testCase := range []struct{ delay, expectedHeader, expectedWarning string }{
		{"0s", "", ""},
		{"1500ms", "1.5", ""},
		{"10s", "10.0", ""},
		{"40s", "40.0", "The snapshot lacks the last 40 s, because a shard has not reported since."},
	} {
		for _, path := range []string{"query", "query_range", "labels"} {
			recorder := sendRequest(router, path,
				"snapshot", testCase.delay, "query", "up", "start", "130", "end", "140", "step", "10")
			var envelope struct{ Warnings []string }
			if err := json.Unmarshal(recorder.Body.Bytes(), &envelope); err != nil || recorder.Code != http.StatusOK {
				t.Fatalf("path=%s: status=%d body=%s", path, recorder.Code, recorder.Body)
			}
			header, warning := recorder.Header().Get("X-Snapshot-Delay-Seconds"), strings.Join(envelope.Warnings, " ")
			if header != testCase.expectedHeader || warning != testCase.expectedWarning {
				t.Errorf("path=%s: header=%q warning=%q, expected %+v", path, header, warning, testCase)
			}
		}
	}
}

func TestExpiryIsReportedIfASelectorReachesIt(t *testing.T) {
	router := newExampleRouter()
	for text, isExpired := range map[string]bool{"rate(up[30s])": false, "rate(up[50s])": true, "rate(up[30s] offset 20s)": true, "1": false} {
		recorder := sendRequest(router, "query", "snapshot", "shortened", "query", text)
		if strings.Contains(recorder.Body.String(), `"warnings":["The metrics before 1970-01-01T00:01:40Z have expired."]`) != isExpired ||
			recorder.Header().Get("X-Expired-Before") != "metrics=1970-01-01T00:01:40Z" {
			t.Errorf("query=%s has header=%v and body=%s, expected is_expired=%t", text, recorder.Header(), recorder.Body, isExpired)
		}
	}
}

func TestRegularExpressionsAreReservedBeforeParsing(t *testing.T) {
	router := newRouter(querytest.NewBusyController(t))
	for pattern, expectedStatus := range map[string]int{"a.": 200, querytest.LargePattern: 429} {
		text := fmt.Sprintf(`label_replace(vector(1), "x", "y", "z", %q)`, pattern) // It needs no scan.
		if response := sendRequest(router, "query", "query", text); response.Code != expectedStatus {
			t.Errorf("%s gives status=%d body=%s, expected %d", text, response.Code, response.Body, expectedStatus)
		}
	}
}

// checkSeriesNamedLikeMetadataRows returns an error unless PromQL has the sample of such a series with labelNames.
func checkSeriesNamedLikeMetadataRows(t *testing.T, labelNames ...string) error {
	series := prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: otlp.MetadataSeriesName}},
		Samples: []prompb.Sample{{Value: 1, Timestamp: 130_500}},
	}
	for _, name := range labelNames {
		series.Labels = append(series.Labels, prompb.Label{Name: name, Value: "a"})
	}
	samples := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}
	options := otlp.Options{Format: otlp.FormatRemoteWrite1, Tenant: "default", ReceiveTime: 130e9}
	router := newRouter(admission.NewController(admission.Options{}),
		mustSucceed(otlp.Decode(mustSucceed(samples.Marshal()), options)).Records.ToBlock())
	if result := evaluate(t, router, "sum("+otlp.MetadataSeriesName+")"); result != "=1" {
		return fmt.Errorf("label_names=%q give result=%q, expected the sample 1", labelNames, result)
	}
	return nil
}

func TestSeriesNamedLikeMetadataRowsIsVisible(t *testing.T) {
	for _, labelNames := range [][]string{
		nil, {"queue"}, {otlp.MetadataFamilyLabel}, {otlp.MetadataFamilyLabel, "queue"},
	} {
		if err := checkSeriesNamedLikeMetadataRows(t, labelNames...); err != nil {
			t.Error(err)
		}
	}
}
