package lokiapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/querytest"
)

var testStart = time.Unix(1_800_000_000, 0)

func newRow(second int, service, body string, pairs ...any) blocktest.Row {
	row := blocktest.Row{
		"time": testStart.Add(time.Duration(second) * time.Second), "service": service,
		"host": service + "-1", "body": body,
	}
	for pair := range slices.Chunk(pairs, 2) {
		row[pair[0].(string)] = pair[1]
	}
	return row
}

var testRows = []blocktest.Row{
	newRow(1, "api", `{"status":200,"path":"/pay","took":"20ms","user":{"id":7,"roles":["admin"]}}`,
		"severity_number", 9),
	newRow(2, "api", `{"status":500,"path":"/pay","took":"1.5s","host_name":"inner"}`,
		"severity_number", 17, "trace_id", []byte("0123456789abcdef")),
	newRow(12, "api", `{"status":200,"path":"/refund","took":"100ms"}`,
		"host", "api-2", "severity_text", "WARNING", "attr.http.method", "GET"),
	newRow(3, "db", `op=select rows=10 size=2KB msg="slow \"query\""`, "attr.pool", map[string]any{"name": "main"}),
	newRow(10, "db", `op=update rows=30 empty= ="broken`, "attr.trace_id", "legacy"),
	newRow(20, "web", "10.0.0.1 - GET /index \x1b[31m404\x1b[0m \xff"),
	newRow(21, "web", `{"_entry":"inner line","pod":"p1"}`),
}

func newRouter(engine *query.Engine) *api.Router {
	router := api.NewRouter(
		api.Options{ResolveSnapshot: func(_ context.Context, tenant, id string) (catalog.Snapshot, error) {
			if id == "expired" {
				return catalog.Snapshot{}, model.Errorf(model.CodeGone, "the snapshot has expired")
			}
			return catalog.Snapshot{ID: cmp.Or(id, "newest"), Tenant: tenant, Epoch: &catalog.Epoch{
				SealedAt: testStart.Add(time.Minute).UnixNano(), OldestUnflushed: []int64{0},
			}}, nil
		}})
	Register(router, logql.NewEngine(engine, promquery.NewEngine(engine, promquery.Options{})))
	return router
}

// newTestRouter serves rows, divided at random into blocks.
func newTestRouter(seed uint64, rows []blocktest.Row) *api.Router {
	random, rows := rand.New(rand.NewPCG(seed, 0)), slices.Clone(rows)
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	blocks := []*block.Block{blocktest.Build("other", model.Logs, newRow(1, "secret", "secret"))}
	for chunk := range slices.Chunk(rows, 1+random.IntN(len(rows))) {
		blocks = append(blocks, blocktest.Build("default", model.Logs, chunk...))
	}
	return newRouter(querytest.NewEngine(blocks))
}

// sendRequest reads under a snapshot that was sealed one minute after testStart.
func sendRequest(t *testing.T, router *api.Router, path string, expectedStatus int, parameters ...string) string {
	t.Helper()
	values := url.Values{"snapshot": {"pinned"}}
	for pair := range slices.Chunk(parameters, 2) {
		values.Set(pair[0], pair[1])
	}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, pathPrefix+path+"?"+values.Encode(), nil)
	recorder := httptest.NewRecorder()
	request.Header.Set("X-Loki-Response-Encoding-Flags", values.Get("flags"))
	router.ServeHTTP(recorder, request)
	if recorder.Code != expectedStatus || expectedStatus == http.StatusOK && !json.Valid(recorder.Body.Bytes()) {
		t.Fatalf("%s %v: status=%d body=%s, expected %d",
			path, parameters, recorder.Code, recorder.Body, expectedStatus)
	}
	return recorder.Body.String()
}

// sendToAllLayouts also checks that the response does not depend on how the rows are divided into blocks.
func sendToAllLayouts(t *testing.T, rows []blocktest.Row, path string, parameters ...string) gjson.Result {
	t.Helper()
	body := sendRequest(t, newTestRouter(0, rows), path, http.StatusOK, parameters...)
	for seed := range uint64(3) {
		if other := sendRequest(t, newTestRouter(seed+1, rows), path, http.StatusOK, parameters...); other != body {
			t.Fatalf("seed=%d: body=%.2000s, expected %.2000s", seed+1, other, body)
		}
	}
	return gjson.Parse(body)
}

func checkText(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Errorf("actual:   %s\nexpected: %s", actual, expected)
	}
}

// formatEntries returns, in time order, "second" or "second:line" for each entry of a response.
func formatEntries(response gjson.Result, hasLines bool) string {
	entries := response.Get("data.result.#.values|@flatten").Array()
	slices.SortStableFunc(entries, func(a, b gjson.Result) int {
		return cmp.Compare(a.Get("0").Int(), b.Get("0").Int())
	})
	var texts []string
	for _, entry := range entries {
		text := fmt.Sprint(time.Unix(0, entry.Get("0").Int()).Sub(testStart).Seconds())
		if hasLines {
			text += ":" + entry.Get("1").Str
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

func TestLogQueriesSelectLines(t *testing.T) {
	for text, expectedSeconds := range map[string]string{
		`{service_name="api"}`:                              "1 2 12",
		`{service_name=~"api|db", host_name!="api-1"}`:      "3 10 12",
		`{service_name!~"a.*", absent=""} # comment`:        "3 10 20 21",
		`{service_name="secret"}`:                           "",
		"({service_name=\"api\"} |= ``)":                    "1 2 12",
		`{} |= "/pay" != "500"`:                             "1",
		`{} |= "refund" or "update"`:                        "10 12",
		`{} != "status" or "op="`:                           "20 21",
		`{} |= "\xff" or "refund"`:                          "12 20",
		`{} |~ "(?i)SELECT|404" !~ "^op"`:                   "20",
		`{} |> "op=<_> rows=30 <_>"`:                        "10",
		`{service_name="db"} !> "<_>select<_>"`:             "10",
		`{} | detected_level="error" or http_method="GET"`:  "2 12",
		`{} | detected_level=~"warn|info"`:                  "1 12",
		`{} | pool_name="main"`:                             "3",
		`{} | trace_id="30313233343536373839616263646566"`:  "2",
		`{} | trace_id="legacy"`:                            "10",
		`{} | json | status >= 500`:                         "2",
		`{} | json | took > 50ms and took < 1s`:             "12",
		`{} | json | status==200, (path="/a" or user_id=7)`: "1",
		`{} | json | status=500 or status=200 path="/pay"`:  "1 2",
		`{} | json | __error__!=""`:                         "3 10 20",
		`{} | json | path > 1 | __error__="LabelFilterErr"`: "1 2 12",
		`{} | json | host_name_extracted="inner"`:           "2",
		`{} | logfmt | size > 1kb`:                          "3",
		`{service_name="db"}|logfmt --strict|__error__=""`:  "3",
		`{} | line_format "{{.service_name}}" |= "web"`:     "20 21",
		`{} | label_format json="x" | json="x" |= "select"`: "3",
	} {
		t.Run(text, func(t *testing.T) {
			checkText(t, formatEntries(sendToAllLayouts(t, testRows, "query_range", "query", text), false),
				expectedSeconds)
		})
	}
}

func TestPipelinesChangeLines(t *testing.T) {
	for text, expected := range map[string]string{
		`{} |= "roles" | json role="user.roles[0]", u="[\"user\"]", path | line_format "{{.role}} {{.u}} {{.path}} ` +
			`{{.status}}."`: `1:admin {"id":7,"roles":["admin"]} /pay .`,
		`{} |= "select" | logfmt | line_format "{{.msg | upper}} {{add .rows 1}} {{divf (bytes ` +
			`.size) 4}}"`: `3:SLOW "QUERY" 11 500`,
		`{} |= "select" | logfmt kind="op" | line_format "{{if eq .kind \"select\"}}{{.rows | default ` +
			`\"none\"}}{{end}}"`: `3:none`,
		`{} |= "GET /" | decolorize | pattern "<ip> - <_> <path> <code> <_>" | line_format ` +
			`"{{.ip}}{{.path}} {{.code}}"`: `20:10.0.0.1/index 404`,
		"{} |= `update` | regexp `rows=(?P<count>\\d+)` | line_format `{{printf \"%3s\" .count}} {{trunc 2 " +
			"__line__}}`": `10: 30 op`,
		"{} |= `update` | line_format `{{__timestamp__ | unixEpoch}} {{regexReplaceAll \" .*\" __line__ \"!\" | " +
			"alignLeft 4}}`": `10:1800000010 op=u`,
		`{} |= "_entry" | unpack | line_format "{{__line__}} {{.pod}}"`: `21:inner line p1`,
		`{} |= "GET /" | decolorize`:                                    "20:10.0.0.1 - GET /index 404 \uFFFD",
	} {
		t.Run(text, func(t *testing.T) {
			checkText(t, formatEntries(sendToAllLayouts(t, testRows, "query_range", "query", text), true), expected)
		})
	}
}

func TestStreamEncodings(t *testing.T) {
	const text = `{} |= "refund" | json | label_format route=path | drop took, severity_text="WARNING", status="500" ` +
		`| line_format "line"`
	checkText(t, sendToAllLayouts(t, testRows, "query_range", "query", text).Get("data").Raw,
		`{"resultType":"streams","result":[{"stream":{"detected_level":"warn","host_name":"api-2",`+
			`"http_method":"GET","route":"/refund",`+
			`"service_name":"api","status":"200"},"values":[["1800000012000000000","line"]]}],"stats":{}}`)
	checkText(t,
		sendToAllLayouts(t, testRows, "query_range", "query", text+"| keep host_name, http_method, route",
			"flags", categorizeFlag).Get("data").Raw,
		`{"resultType":"streams","encodingFlags":["categorize-labels"],"result":[{"stream":{"host_name":"api-2"},`+
			`"values":[["1800000012000000000","line",`+
			`{"structuredMetadata":{"http_method":"GET"},"parsed":{"route":"/refund"}}]]}],"stats":{}}`)
}

func TestLimitKeepsTheFirstLinesAmongEqualTimes(t *testing.T) {
	const rowCount, rowsPerSecond, rareInterval = 6000, 150, 1500
	rows := make([]blocktest.Row, rowCount)
	for index := range rows {
		rows[index] = newRow(index/rowsPerSecond,
			"api", fmt.Sprintf("index=%d remainder=%d", index, index%rareInterval), "ordinal", index%rowsPerSecond)
	}
	for _, testCase := range []struct{ text, direction, expectedIndexes string }{
		{`{}`, "backward", "5999 5998 5997"},
		{`{}`, "FORWARD", "0 1 2"},
		{`{} | logfmt | remainder=7`, "backward", "4507 3007 1507"},
		{`{} | logfmt | remainder=7`, "forward", "7 1507 3007"},
	} {
		response := sendToAllLayouts(t, rows, "query_range", "limit", "3", "direction", testCase.direction,
			"query", testCase.text+`| logfmt | line_format "{{.index}}" | keep service_name`)
		checkText(t, strings.NewReplacer(`","`, " ", `["`, "", `"]`, "").Replace(
			response.Get("data.result.0.values.#.1").Raw), testCase.expectedIndexes)
	}
}

// formatSeries returns the labels of each series, and its values at the steps that it has.
func formatSeries(response gjson.Result) string {
	var texts []string
	for _, series := range response.Get("data.result").Array() {
		texts = append(texts, strings.ReplaceAll(series.Get("metric").Raw, `"`, ""))
		if value := series.Get("value.1"); value.Exists() {
			texts = append(texts, value.Str)
		}
		for _, point := range series.Get("values").Array() {
			texts = append(texts,
				fmt.Sprintf("%v:%s", point.Get("0").Float()-float64(testStart.Unix()), point.Get("1").Str))
		}
	}
	return strings.Join(texts, " ")
}

func TestInstantMetricQueries(t *testing.T) {
	const rows = `{service_name="db"} | logfmt | unwrap rows [1m]`
	const byService = `sum by (service_name) (count_over_time({}[1m]))`
	for text, expected := range map[string]string{
		`vector(1)+vector(1)`:                      "{} 2",
		`count_over_time({service_name="db"}[1m])`: "{detected_level:unknown,host_name:db-1,service_name:db} 2",
		byService: "{service_name:api} 3 {service_name:db} 2 {service_name:web} 2",
		`sum(count_over_time({} | drop __error__ [1m])) by (level, ` +
			`detected_level)`: "{detected_level:error} 1 {detected_level:info} 1 {detected_level:unknown} 4 " +
			"{detected_level:warn} 1",
		`sum without (host_name, detected_level) ` +
			`(rate({service_name="api"}[1m]))`: "{service_name:api} 0.05",
		`sum by (http_method, pool_name) (count_over_time({}[1m]))`: "{} 5 {http_method:GET} 1 {pool_name:main} 1",
		`sum by (status) ` +
			`(count_over_time({service_name="api"}[1m] | json))`: "{status:200} 2 {status:500} 1",
		`count(count_over_time({} | json | __error__="" [1m]))`:                             "{} 4",
		`sum(bytes_over_time({} |= "_entry" [1m])) + sum(bytes_rate({} |= "_entry" [40s]))`: "{} 34.85",
		`sum(count_over_time({}[10s] offset 50s))`:                                          "{} 4",
		`sum(sum_over_time(` + rows + `))`:                                                  "{} 40",
		`sum(rate({service_name="db"} | logfmt | unwrap rows [80s]))`:                       "{} 0.5",
		`avg_over_time(` + rows + `) by ()`:                                                 "{} 20",
		`max(max_over_time(` + rows + `)) - min_over_time(` + rows + `) by ()`:              "{} 20",
		`last_over_time(` + rows + `) by () / first_over_time(` + rows + `) by ()`:          "{} 3",
		`stddev_over_time(` + rows + `) by () + stdvar_over_time(` + rows + `) by ()`:       "{} 110",
		`quantile_over_time(0.99, ` + rows +
			`) by (op)`: "{op:select} 10 {op:update} 30",
		`max_over_time({} | json | unwrap duration(took) | __error__="" ` +
			`[1m]) by (path)`: "{path:/pay} 1.5 {path:/refund} 0.1",
		`absent_over_time({service_name="none"}[1m]) or ` +
			`absent_over_time({service_name="db"}[1m])`: "{service_name:none} 1",
		`topk(2, ` + byService +
			`)`: "{service_name:api} 3 {service_name:db} 2",
		`sort(` + byService +
			` > bool 2)`: "{service_name:db} 0 {service_name:web} 0 {service_name:api} 1",
		`label_replace(` + byService +
			` > 2, "rate", "$1", "service_name", "(a).*")`: "{rate:a,service_name:api} 3",
		`sum by (rate) (count_over_time({} |= "op=" [1m])) / on () group_left sum(rate({}[70s]))`: "{} 20",
		`sum(count_over_time({service_name="none"}[1m])) or vector(0)`:                            "{} 0",
	} {
		t.Run(text, func(t *testing.T) {
			checkText(t, formatSeries(sendToAllLayouts(t, testRows, "query", "query", text)), expected)
		})
	}
}

func TestWindowsExcludeTheirStartAndIncludeTheirEnd(t *testing.T) {
	for _, testCase := range []struct{ window, step, expected string }{
		{"10s", "10", "{} 10:4 20:2 30:1"},
		{"20s", "10000ms", "{} 10:4 20:6 30:3"},
		{"1s", "10s", "{} 10:1 20:1"},
		{"9s", "7.5", "{} 7.5:3 15:2 22.5:2"},
	} {
		response := sendToAllLayouts(t, testRows,
			"query_range", "query", "sum(count_over_time({}["+testCase.window+"]))",
			"start", "1800000000000000000", "end", testStart.Add(30*time.Second).Format(time.RFC3339),
			"step", testCase.step)
		checkText(t, formatSeries(response), testCase.expected)
	}
}

func TestGrafanaMetadataEndpoints(t *testing.T) {
	for _, testCase := range []struct {
		path       string
		parameters []string
		expected   string
	}{
		{"query", []string{"query", "vector(1)+vector(1)", "time", "4000000000"},
			`{"status":"success","data":{"resultType":"vector","result":[{"metric":{},"value":[4000000000,"2"]}],` +
				`"stats":{}}}`},
		{"query", []string{"query", "1+1", "time", "1.5"},
			`{"status":"success","data":{"resultType":"scalar","result":[1.5,"2"],"stats":{}}}`},
		{"labels", nil, `{"status":"success","data":["host_name","service_name"]}`},
		{"label/service_name/values",
			[]string{"start", "1800000010"}, `{"status":"success","data":["api","db","web"]}`},
		{"label/host_name/values", []string{"query", `{service_name="api"}`, "end", "1800000012"},
			`{"status":"success","data":["api-1"]}`},
		{"label/absent/values", nil, `{"status":"success","data":[]}`},
		{"series", []string{"match[]", `{host_name=~".*-2"}`},
			`{"status":"success","data":[{"host_name":"api-2","service_name":"api"}]}`},
		{"index/stats", []string{"query", `{service_name="db"}`}, `{"bytes":80,"chunks":1,"entries":2,"streams":1}`},
		{"detected_fields", []string{"query", `{} |= "select"`, "limit", "5"}, `{"fields":[` +
			`{"cardinality":1,"label":"detected_level","parsers":null,"type":"string"},{"cardinality":1,` +
			`"label":"msg","parsers":["logfmt"],"type":"string"},` +
			`{"cardinality":1,"label":"op","parsers":["logfmt"],"type":"string"},{"cardinality":1,` +
			`"label":"pool_name","parsers":null,"type":"string"},` +
			`{"cardinality":1,"label":"rows","parsers":["logfmt"],"type":"int"}],"limit":5}`},
		{"detected_field/path/values",
			[]string{"query", `{service_name="api"}`}, `{"limit":1000,"values":["/pay","/refund"]}`},
	} {
		checkText(t, strings.TrimSpace(sendToAllLayouts(t, testRows, testCase.path, testCase.parameters...).Raw),
			testCase.expected)
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	router := newTestRouter(0, testRows)
	for text, expected := range map[string]string{
		``:                           "it is required",
		`{service_name="api"`:        "expected ,",
		`{a=~"("}`:                   "missing closing )",
		`{} |= ip("10.0.0.1")`:       "ip() filter is not supported",
		`{} | addr = ip("::1")`:      "ip() filter is not supported",
		`{} | distinct id`:           "stage=distinct is not supported",
		`{} |~ "\d"`:                 "invalid escape sequence",
		`{} | status > "a"`:          "needs a number",
		`{} | regexp "a"`:            "no named group",
		`{} | pattern "<a><b>"`:      "two captures",
		`{} | json a="b[x]"`:         `json path="b[x]"`,
		`{} | unwrap a`:              "only in a range aggregation",
		`{} | line_format "{{now}}"`: `function "now" not defined`,
		`{} | line_format "{{range 1000000000}}{{end}}"`:           "is not supported",
		`{} | ` + strings.Repeat("(", 100):                         "nested",
		`approx_topk(1, rate({}[1m]))`:                             "approx_topk is not supported",
		`sum({a="b"})`:                                             "only in a range aggregation",
		`sum(sum)`:                                                 "sum is not an expression",
		`sum(rate({}[1m])`:                                         "parse error",
		`rate({}[0s])`:                                             "must be positive",
		`sum_over_time({}[1m])`:                                    "needs an unwrap",
		`rate({}[1m]) by (a)`:                                      "does not take by",
		`sum by (status) (count_over_time({} | json [1m]))`:        "JSONParserErr",
		`sum(sum_over_time({} | logfmt | unwrap op [1m]))`:         "SampleExtractionErr",
		`count_over_time({}[1m]) / on () count_over_time({}[1m])`:  "duplicate series",
		"rate({} | line_format `{{alignLeft 9999999 \"\"}}` [1m])": "exceeds",
	} {
		body := sendRequest(t, router, "query_range", http.StatusBadRequest, "query", text)
		if !strings.Contains(body, expected) {
			t.Errorf("query=%s: error=%q, expected %q in it", text, body, expected)
		}
	}
	for name, value := range map[string]string{
		"limit": "-1", "direction": "up", "start": "yesterday", "end": "0.0.0", "since": "0s", "interval": "1s",
	} {
		body := sendRequest(t, router, "query_range", http.StatusBadRequest, "query", "{}", name, value)
		if !strings.Contains(body, name+"=") {
			t.Errorf("error=%q does not name parameter=%s", body, name)
		}
	}
	sendRequest(t, router, "query_range", http.StatusBadRequest, "query", "rate({}[1m])", "step", "1ms")
	sendRequest(t, router, "query", http.StatusBadRequest, "query", "{}")
	sendRequest(t, router, "labels", http.StatusGone, "snapshot", "expired")
	sendRequest(t, router, "patterns", http.StatusNotFound)
}

func FuzzQuery(f *testing.F) {
	f.Add(`{a=~"b"} |= "c" or "d" | json e="f[0]" | g > 1s or (h="i", j < 2kb) | line_format "{{.k | trunc 1}}" ` +
		`| drop l="m"`)
	f.Add(`topk(1, sum by (a) (quantile_over_time(0.5, {} | logfmt --strict | pattern "<a> <_>" | unwrap bytes(b) ` +
		`[1m] offset 1s) by (a))) * 2`)
	router := newTestRouter(0, testRows)
	f.Fuzz(func(t *testing.T, text string) {
		target := pathPrefix + "query_range?snapshot=pinned&query=" + url.QueryEscape(text)
		recorder := httptest.NewRecorder()
		router.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil))
		if recorder.Code != http.StatusBadRequest &&
			(recorder.Code != http.StatusOK || !json.Valid(recorder.Body.Bytes())) {
			t.Errorf("status=%d body=%s, expected 400 or JSON", recorder.Code, recorder.Body)
		}
	})
}
