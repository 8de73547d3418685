package query

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

const second = int64(1e9)

var memorySnapshot = catalog.Snapshot{ID: "snapshot", Tenant: "tenant", Epoch: scantest.Epoch}

func newMemoryEngine(blocks []*block.Block) *Engine {
	store := scantest.NewStore(blocks)
	return NewEngine(Options{Transport: store, Catalog: store, Logs: store, Parts: store})
}

func newExampleEngine() *Engine {
	type row = blocktest.Row
	return newMemoryEngine([]*block.Block{
		blocktest.Build("tenant", model.Logs,
			row{
				"time": 1 * second, "service": "a", "host": "h1", "source": "s", "body": "paid 10 <EUR>\n",
				"severity_text": "ERROR",
				"attr.n":        1, "attr.big": 1<<53 + 1, "attr.tags": []any{"x", 7},
				"trace_id": []byte("0123456789abcdef"),
				"span_id":  255,
			},
			row{"time": 2 * second, "service": "a", "body": "invalid \xff", "severity_number": 13, "attr.n": "1",
				"attr.big": 1 << 53},
			row{"time": 11 * second, "service": "b", "body": map[string]any{"user": map[string]any{"id": 5}},
				"attr.n": 1.0, "resource.zone": "z"},
			row{"time": 12 * second, "service": "b", "attr.n": 2.5, "attr.http": map[string]any{"status": 500},
				"attr.ok": true},
			row{"time": 13 * second, "service": "b", "attr.http.status": 200, "attr.raw": []byte{0xff}},
		),
		blocktest.Build("tenant", model.Traces,
			row{"time": 5 * second, "service": "a", "name": "GET", "kind": 2, "status": 2, "duration_ns": second,
				"span_id": 1},
			row{"time": 6 * second, "service": "a", "name": "GET", "parent_span_id": 1},
		),
		blocktest.Build("tenant", model.Metrics,
			row{"time": 1 * second, "service": "a", "name": "cpu", "value": math.Inf(1), "attr.core": 0},
			row{"time": 2 * second, "service": "a", "name": "bytes", "value": math.MaxInt64},
			row{"time": 3 * second, "service": "a", "name": "bytes", "value": math.MaxInt64},
			row{"time": 4 * second, "service": "a", "name": "latency", "kind": block.Histogram, "bounds": []float64{1},
				"count": 3, "sum": 4.5, "buckets": []int64{1, 2}},
		),
		blocktest.Build("other", model.Logs, row{"time": 1 * second, "service": "a"}),
	})
}

func executeJSON(t *testing.T, engine *Engine, body string) (*Result, error) {
	t.Helper()
	var request Request
	if err := json.Unmarshal([]byte(body), &request); err != nil {
		return nil, err
	}
	return engine.Execute(t.Context(), memorySnapshot, request)
}

func TestFilters(t *testing.T) {
	testCases := []struct {
		name, field, op, value string
		expectedSeconds        string
	}{
		{"number equals integer and float, not string", "attr.n", "=", `1`, "1 11"},
		{"string equals string only", "attr.n", "=", `"1"`, "2"},
		{"not equal includes missing", "attr.n", "!=", `1`, "2 12 13"},
		{"greater", "attr.n", ">", `1`, "12"},
		{"less or equal to a float", "attr.n", "<=", `2.5`, "1 11 12"},
		{"in with mixed types", "attr.n", "in", `["1", 2.5, null]`, "2 12 13"},
		{"empty in", "attr.n", "in", `[]`, ""},
		{"large integer", "attr.big", "=", `9007199254740993`, "1"},
		{"large integer as a string", "attr.big", "=", `"9007199254740993"`, "1"},
		{"large integer against a float", "attr.big", ">", `9007199254740992.0`, "1"},
		{"array element", "attr.tags", "=", `7`, "1"},
		{"not in, with every element", "attr.tags", "not in", `["x", 7]`, "2 11 12 13"},
		{"not in, with another element", "attr.tags", "not in", `["x", "y", null]`, "1"},
		{"empty not in", "attr.n", "not in", `[]`, "1 2 11 12 13"},
		{"severity as an enum number", "severity", "=", `17`, "1"},
		{"severity from the first number of a level", "severity", ">=", `13`, "1 2"},
		{"severity as an enum constant", "severity", ">=", `"SEVERITY_NUMBER_WARN2"`, "1 2"},
		{"unspecified severity", "severity", "=", `0`, "11 12 13"},
		{"nested or dotted key", "attr.http.status", ">=", `200`, "12 13"},
		{"nested body", "body.user.id", "=", `5`, "11"},
		{"boolean", "attr.ok", "=", `true`, "12"},
		{"bytes as base64", "attr.raw", "=", `"/w=="`, "13"},
		{"exists", "resource.zone", "exists", `null`, "11"},
		{"does not exist", "attr.n", "exists", `false`, "13"},
		{"contains", "body", "contains", `"id"`, "1 2 11"},
		{"regex", "body", "regex", `"^paid \\d+"`, "1"},
		{"regex on the text of a number", "attr.http.status", "regex", `"^5..$"`, "12"},
		{"regex on the text of a boolean", "attr.ok", "regex", `"^true$"`, "12"},
		{"severity text", "severity", "=", `"Error"`, "1"},
		{"severity from its number", "severity", "=", `"warn"`, "2"},
		{"trace ID", "trace_id", "=", `"30313233343536373839616263646566"`, "1"},
		{"trace ID prefix comparison", "trace_id", "<", `"4"`, "1"},
		{"complete sample", "trace_id", "sample", `1`, "1"},
		{"empty sample", "trace_id", "sample", `0`, ""},
		{"span ID in upper case", "span_id", "=", `"00000000000000FF"`, "1"},
		{"time", "time", ">=", `"1970-01-01T00:00:12Z"`, "12 13"},
		{"service", "service", "regex", `"^a"`, "1 2"},
	}
	engine := newExampleEngine()
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			result, err := executeJSON(t, engine,
				`{"signal":"logs","filter":[{"field":"`+testCase.field+`","op":"`+testCase.op+
					`","value":`+testCase.value+`}]}`)
			if err != nil {
				t.Fatal(err)
			}
			var seconds []string
			for _, row := range result.Rows {
				seconds = append(seconds, block.NewInt(int64(row.Time)/second).String())
			}
			if actual := strings.Join(seconds, " "); actual != testCase.expectedSeconds {
				t.Errorf("seconds=%q, expected %q", actual, testCase.expectedSeconds)
			}
		})
	}
}

func TestRowsHaveTheDocumentedJSON(t *testing.T) {
	testCases := []struct{ name, request, expectedRows string }{
		{
			"log", `"signal":"logs","limit":1`,
			`{"time":"1970-01-01T00:00:01Z","service":"a","host":"h1","source":"s","severity":"error",` +
				`"severity_number":0,"body":"paid 10 <EUR>\n",` +
				`"template":"TEMPLATE","trace_id":"30313233343536373839616263646566","span_id":"00000000000000ff",` +
				`"severity_text":"ERROR","resource.host.name":"h1",` +
				`"resource.service.name":"a","attr.big":"9007199254740993","attr.n":1,"attr.tags":["x",7]}`,
		},
		{
			"invalid UTF-8", `"signal":"logs","start":"1970-01-01T00:00:02Z","end":"1970-01-01T00:00:02.000000001Z",` +
				`"fields":["body","attr.big","host"]`,
			`{"time":"1970-01-01T00:00:02Z","body":"invalid ` + "\ufffd" + `","attr.big":9007199254740992}`,
		},
		{
			"spans, newest first",
			`"signal":"traces","order":"desc","fields":["kind","status","duration_ns","start_time","parent_span_id"]`,
			`{"time":"1970-01-01T00:00:06Z","kind":"unspecified","status":"unset","duration_ns":0,` +
				`"start_time":"1970-01-01T00:00:06Z","parent_span_id":"0000000000000001"}` +
				`{"time":"1970-01-01T00:00:05Z","kind":"server","status":"error","duration_ns":1000000000,` +
				`"start_time":"1970-01-01T00:00:04Z"}`,
		},
		{
			"histogram point", `"signal":"metrics","start":"1970-01-01T00:00:04Z"`,
			`{"time":"1970-01-01T00:00:04Z","service":"a","name":"latency","type":"histogram","count":3,"sum":4.5,` +
				`"resource.service.name":"a","bounds":[1],"buckets":[1,2]}`,
		},
		{
			"groups by step and type",
			`"signal":"logs","step":"10s","group_by":["attr.n"],"aggregates":[{"op":"count"}]`,
			`{"time":"1970-01-01T00:00:00Z","group":{"attr.n":1},"values":[1]}{"time":"1970-01-01T00:00:00Z",` +
				`"group":{"attr.n":"1"},"values":[1]}` +
				`{"time":"1970-01-01T00:00:10Z","group":{"attr.n":null},"values":[1]}{"time":"1970-01-01T00:00:10Z",` +
				`"group":{"attr.n":1},"values":[1]}` +
				`{"time":"1970-01-01T00:00:10Z","group":{"attr.n":2.5},"values":[1]}`,
		},
		{
			"every aggregate",
			`"signal":"logs","aggregates":[{"op":"count","field":"attr.n"},{"op":"sum","field":"attr.n"},{"op":"avg",` +
				`"field":"attr.n"},` +
				`{"op":"min","field":"attr.n"},{"op":"max","field":"attr.big"},{"op":"quantile",` +
				`"field":"attr.n","q":0.99},` +
				`{"op":"count","filter":[{"field":"service","op":"=","value":"b"}]}]`,
			`{"group":{},"values":[4,4.5,1.5,1,"9007199254740993",2.5,3]}`,
		},
		{
			"distinct values are those that form groups",
			`"signal":"logs","aggregates":[{"op":"count_distinct","field":"attr.n"},{"op":"count_distinct","field":"attr.big"},` +
				`{"op":"count_distinct","field":"attr.big","filter":[{"field":"service","op":"=","value":"b"}]}]`,
			`{"group":{},"values":[3,2,0]}`,
		},
		{
			"order by integers that are equal as floats",
			`"signal":"logs","group_by":["severity"],"aggregates":[{"op":"max","field":"attr.big"}],"order_by":0,"order":"asc"`,
			`{"group":{"severity":"warn"},"values":[9007199254740992]}{"group":{"severity":"error"},"values":["9007199254740993"]}` +
				`{"group":{"severity":null},"values":[null]}`,
		},
		{
			"wildcard ordered by its count",
			`"signal":"logs","group_by":["resource.*"],"aggregates":[{"op":"count"}],"order_by":0,"limit":1`,
			`{"group":{"resource.service.name":"b"},"values":[3]}`,
		},
		{
			"no records",
			`"signal":"logs","end":"0","aggregates":[{"op":"count"},{"op":"sum","field":"attr.n"},{"op":"max",` +
				`"field":"attr.n"}]`,
			`{"group":{},"values":[0,0,null]}`,
		},
		{
			"sums beyond 64 bits and infinite",
			`"signal":"metrics","end":"1970-01-01T00:00:04Z","group_by":["name","attr.core"],` +
				`"aggregates":[{"op":"sum","field":"value"}]`,
			`{"group":{"name":"bytes","attr.core":null},"values":["18446744073709551614"]}{"group":{"name":"cpu",` +
				`"attr.core":0},"values":["Infinity"]}`,
		},
		{
			"wildcard",
			`"signal":"logs","group_by":["resource.*"],"aggregates":[{"op":"count"}],"order":"desc","limit":2`,
			`{"group":{"resource.zone":"z"},"values":[1]}{"group":{"resource.service.name":"b"},"values":[3]}`,
		},
	}
	engine := newExampleEngine()
	template, _ := blocktest.Build("tenant", model.Logs,
		blocktest.Row{"body": "paid 10 <EUR>\n"}).FindValue(block.ColumnTemplate, 0)
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			result, err := executeJSON(t, engine, "{"+testCase.request+"}")
			if err != nil {
				t.Fatal(err)
			}
			var actual string
			for _, row := range result.Rows {
				actual += string(row.JSON)
			}
			if expected := strings.Replace(testCase.expectedRows, "TEMPLATE", template.String(),
				1); actual != expected {
				t.Errorf("rows:\n%s\nexpected:\n%s", actual, expected)
			}
		})
	}
}

func TestInvalidRequestsNameTheProblem(t *testing.T) {
	engine := newExampleEngine()
	firstPage, err := executeJSON(t, engine, `{"signal":"logs","limit":1}`)
	if err != nil {
		t.Fatal(err)
	}
	testCases := map[string]string{
		`{}`:                                    "signal is required",
		`{"signal":"spans"}`:                    `signal="spans"`,
		`{"signal":"logs","filters":[]}`:        `unknown field "filters"`,
		`{"signal":"logs","start":"yesterday"}`: `time="yesterday"`,
		`{"signal":"logs","start":"-1m","end":"-2m"}`: "is before start",
		`{"signal":"logs","limit":100001}`:            "limit=100001",
		`{"signal":"logs","order":"up"}`:              `order="up"`,
		`{"signal":"logs","group_by":["host"]}`:       "need aggregates",
		`{"signal":"logs","fields":["duration_ns"]}`:  `field="duration_ns" is not a field of signal=logs`,
		`{"signal":"logs","cursor":"AAAA"}`:           `cursor="AAAA"`,

		`{"signal":"traces","cursor":"` + firstPage.NextCursor + `"}`:            "another request",
		`{"signal":"logs","filter":[{"field":"body","op":"like","value":"x"}]}`:  `op="like"`,
		`{"signal":"logs","filter":[{"field":"body","op":"regex","value":"("}]}`: "missing closing )",
		`{"signal":"logs","filter":[{"field":"body","op":"in","value":"x"}]}`:    "takes an array",
		`{"signal":"logs","filter":[{"field":"body","op":"=","value":{}}]}`:      "not a string, number",
		`{"signal":"logs","filter":[{"field":"body","op":"<"}]}`:                 "needs a value",
		`{"signal":"logs","filter":[{"field":"severity_number","op":">",` +
			`"value":"1s"}]}`: `needs a number, not value="1s"`,
		`{"signal":"logs","step":"0s","aggregates":[{"op":"count"}]}`:                  `step="0s"`,
		`{"signal":"logs","aggregates":[{"op":"median","field":"attr.n"}]}`:            `op="median"`,
		`{"signal":"logs","aggregates":[{"op":"sum"}]}`:                                "needs a field",
		`{"signal":"logs","aggregates":[{"op":"count"}],"order_by":1}`:                 "order_by=1",
		`{"signal":"logs","aggregates":[{"op":"quantile","field":"attr.n"}]}`:          "needs q",
		`{"signal":"logs","aggregates":[{"op":"quantile","field":"attr.n","q":99}]}`:   "q=99",
		`{"signal":"logs","group_by":["attr.*","host"],"aggregates":[{"op":"count"}]}`: "has a wildcard",
	}
	for body, expected := range testCases {
		if _, err := executeJSON(t, engine, body); !model.HasCode(err, model.CodeInvalidArgument) ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("%s: err=%v, expected invalid_argument with %q", body, err, expected)
		}
	}
}
