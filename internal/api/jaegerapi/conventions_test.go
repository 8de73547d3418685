package jaegerapi

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/wire"
)

func encodeLink(traceID, spanID uint64) []byte {
	link := wire.AppendDelimitedField(nil, 1, binary.BigEndian.AppendUint64(make([]byte, 8), traceID))
	link = wire.AppendDelimitedField(link, 2, binary.BigEndian.AppendUint64(nil, spanID))
	return wire.AppendDelimitedField(nil, 13, link)
}

// weeklyJob is a trace whose consumer runs 7 days after its producer.
var weeklyJob = []blocktest.Row{newSpan(-7*24*3600, 1, 1, 0, "api"), newSpan(0, 1, 2, 1, "worker")}

func TestParentIsFoundDaysBeforeItsChild(t *testing.T) {
	for target, path := range map[string]string{
		"traces?service=worker": `data.0.spans.#(spanID=="0000000000000001")`, "dependencies": "data.0",
	} {
		var violation error
		if response := sendRequest(t, newTestRouter(0, weeklyJob), target, http.StatusOK); !response.Get(path).Exists() {
			violation = fmt.Errorf("target=%s omits the producer: %s", target, response.Raw)
		}
		knownbugtest.ExpectFailure(t, "jaeger_omits_earlier_spans", violation)
	}
}

func TestPossibleOmissionOfEarlierSpansIsStated(t *testing.T) {
	delayedJob := []blocktest.Row{newSpan(-2*3600, 1, 1, 0, "api"), newSpan(0, 1, 2, 1, "worker")}
	for target, path := range map[string]string{
		"traces?service=worker": "data.0.spans.0.warnings", "traces/1?start=1800000000000": "data.0.warnings", "dependencies": "warnings",
		"v3/traces?query.service_name=worker": `result.resourceSpans.0.scopeSpans.0.spans.0.attributes.#(key=="` + warningsAttribute + `")`,
	} {
		if response := sendRequest(t, newTestRouter(0, weeklyJob), target, http.StatusOK); !strings.Contains(response.Get(path).Raw, "2027-01-") {
			t.Errorf("target=%s states no start of its search: %s", target, response.Raw)
		}
		if actual := sendRequest(t, newTestRouter(0, delayedJob), target, http.StatusOK).Get(path); actual.Value() != nil {
			t.Errorf("target=%s has warnings=%s for a whole trace", target, actual.Raw)
		}
	}
	if actual := sendRequest(t, newTestRouter(0, weeklyJob[1:]), "traces/1", http.StatusOK).Get("data.0.warnings"); actual.Value() != nil {
		t.Errorf("a lookup in all retention has warnings=%s", actual.Raw)
	}
}

func TestSpanConventions(t *testing.T) {
	event := block.AppendKeyValue(nil, 3, "exception.type", block.NewString("KeyError"))
	sharedID := []blocktest.Row{
		newSpan(1, 1, 1, 0, "web"), newSpan(2, 1, 2, 1, "web", "kind", 3), newSpan(3, 1, 2, 1, "x-api"),
		newSpan(4, 1, 3, 2, "db"),
	}
	delayedJob := []blocktest.Row{newSpan(-2*3600, 1, 1, 0, "api"), newSpan(0, 1, 2, 1, "worker")}
	const lastMinute = "dependencies?endTs=1800000030000&lookback=60000"
	var links []byte
	for _, spanID := range []string{"abcdef", "\x01\x02", "longer than an ID"} {
		links = wire.AppendDelimitedField(links, 13,
			wire.AppendDelimitedField(wire.AppendDelimitedField(nil, 1, "ab"), 2, spanID))
	}
	invalidLinks := []blocktest.Row{newSpan(1, 1, 1, 0, "web", "extra", links)}
	for _, testCase := range []struct {
		name                   string
		rows                   []blocktest.Row
		target, path, expected string
	}{
		{"a link is a dependency", []blocktest.Row{
			newSpan(1, 1, 1, 0, "till", "kind", 4), newSpan(2, 2, 1, 0, "packer", "kind", 5, "extra", encodeLink(1, 1)),
			newSpan(2, 1, 2, 1, "mailer", "kind", 5, "extra", encodeLink(1, 1)),
		}, "dependencies", "data.#.[child,callCount]", `[["mailer",1],["packer",1]]`},
		{"a link to the parent is no second reference", []blocktest.Row{
			newSpan(1, 1, 2, 1, "web", "extra", append(encodeLink(1, 1), encodeLink(2, 1)...)),
		}, "traces/1", "data.0.spans.0.references.#.[refType,traceID]", `[["CHILD_OF","01"],["FOLLOWS_FROM","02"]]`},
		{"a tag matches an event attribute", []blocktest.Row{
			newSpan(1, 0xa1, 1, 0, "web", "extra", wire.AppendDelimitedField(nil, 11, event)),
			newSpan(1, 2, 1, 0, "web"),
		}, "traces?service=web&tag=exception.type:KeyError", "data.#.traceID", `["a1"]`},
		{"a search returns all spans of a long trace", []blocktest.Row{
			newSpan(0, 1, 1, 0, "batch", "duration_ns", 6*time.Hour), newSpan(-5*3600, 1, 2, 1, "batch"),
			newSpan(-3*3600, 1, 3, 1, "batch", "name", "load"),
		}, "traces?service=batch&operation=load", "data.0.spans.#.spanID", `["1","2","3"]`},
		{"a search finds a delayed consumer", delayedJob, "traces?service=api", "data.0.spans.#.spanID", `["1","2"]`},
		{"a search finds an early root", delayedJob, "traces?service=worker", "data.0.spans.#.spanID", `["1","2"]`},
		{"a lookup finds an early root", delayedJob, "traces/1?start=1800000000000&end=1800000001000",
			"data.0.spans.#.spanID", `["1","2"]`},
		{"a lookup finds a delayed consumer", delayedJob, "traces/1?start=1799992800000&end=1799992801000",
			"data.0.spans.#.spanID", `["1","2"]`},
		{"a search finds a span that ends hours after the range", []blocktest.Row{
			newSpan(0, 1, 1, 0, "batch", "duration_ns", 3*time.Hour), newSpan(-3*3600, 2, 1, 0, "batch"),
			newSpan(0, 3, 1, 0, "batch", "duration_ns", time.Hour),
		}, "traces?service=batch&start=1799989100000&end=1799989300000", "data.#.traceID", `["01","02"]`},
		{"a search finds a span that ends days after the range", []blocktest.Row{
			newSpan(0, 1, 1, 0, "batch", "duration_ns", 100*time.Hour), newSpan(0, 2, 1, 0, "batch", "duration_ns", time.Hour),
		}, "traces?service=batch&start=1799639900000&end=1799640100000", "data.#.traceID", `["01"]`},
		{"a search finds a consumer that runs days later", weeklyJob, "traces?service=api&start=0",
			"data.0.spans.#.spanID", `["1","2"]`},
		{"a lookup finds a consumer that runs days later", weeklyJob, "traces/1?start=1799395200000&end=1799395201000",
			"data.0.spans.#.spanID", `["1","2"]`},
		{"long spans do not displace those that started later", []blocktest.Row{
			newSpan(0, 1, 1, 0, "batch", "duration_ns", 3*time.Hour), newSpan(-3*3600+50, 2, 1, 0, "batch"),
		}, "traces?service=batch&start=1799989100000&end=1799989300000&limit=1", "data.#.traceID", `["02"]`},
		{"a parent ends before the range", delayedJob, lastMinute, "data.#.[parent,child,callCount]",
			`[["api","worker",1]]`},
		{"a parent ends after the range", []blocktest.Row{newSpan(3600, 1, 1, 0, "api"), newSpan(0, 1, 2, 1, "db")},
			lastMinute, "data.#.[parent,child,callCount]", `[["api","db",1]]`},
		{"a linked span ends before the range", []blocktest.Row{
			newSpan(-7200, 1, 1, 0, "web"), newSpan(-7200, 1, 2, 1, "till", "kind", 4),
			newSpan(0, 2, 1, 0, "packer", "kind", 5, "extra", encodeLink(1, 2)),
		}, lastMinute, "data.#.[parent,child,callCount]", `[["till","packer",1]]`},
		{"invalid links are no dependencies", invalidLinks, "dependencies", "data", `[]`},
		{"short link IDs are padded", invalidLinks, "traces?service=web",
			"data.0.spans.0.references.#.spanID", `["0000000000abcdef","0000000000000102",""]`},
		{"version 3 accepts invalid links", invalidLinks, "v3/traces/1",
			"result.resourceSpans.0.scopeSpans.0.spans.0.links.#", "3"},
		{"only the client span keeps a shared ID", sharedID,
			"traces/1", `data.0.spans.#(spanID=="0000000000000002")#.processID`, `["p1"]`},
		{"only the server span is a child of a shared ID", sharedID,
			"traces/1", `data.0.spans.#(references.0.spanID=="0000000000000002")#.processID`, `["p2"]`},
		{"the server of a shared ID makes the nested calls", sharedID,
			"dependencies", "data.#.[parent,child]", `[["web","x-api"],["x-api","db"]]`},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			response := sendRequest(t, newTestRouter(0, testCase.rows), testCase.target, http.StatusOK)
			actual := strings.ReplaceAll(response.Get(testCase.path).Raw, strings.Repeat("0", 15), "")
			if actual != testCase.expected {
				t.Errorf("%s = %s, expected %s", testCase.path, actual, testCase.expected)
			}
		})
	}
}
