package logql

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
)

var differentialSeedCount = flag.Uint64("differential-seeds", 2, "The number of data sets for random queries.")

func pickOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// drawLines returns lines whose stream labels, attributes and parsed fields have colliding names.
func drawLines(random *rand.Rand) []blocktest.Row {
	drawValue := func() any { return pickOne[any](random, "a", "b", "", "Ab", "200", 200, 500, 1.5, true, "é x") }
	rows := make([]blocktest.Row, 150)
	for index := range rows {
		code, route := drawValue(), drawValue()
		rows[index] = blocktest.Row{
			"time": (1 + random.IntN(60)) * 5e8, "service": pickOne(random, "api", "web"), "ordinal": index,
		}
		if body := pickOne[any](random, fmt.Sprintf(`{"code":"%v","route":"%v","n":{"x":%d}}`, code, route, index%3),
			fmt.Sprintf(`code=%v route="%v" level=error n_x=%d`, code, route, index%3), fmt.Sprint("GET ", route, " ", code),
			fmt.Sprintf(`{"_entry":"code=%v","route":"%v"}`, code, route), "\x1b[31ma\x1b[0mb", "a\nb\xff", "", nil, code,
			map[string]any{"code": code, "route": route}); body != nil {
			rows[index]["body"] = body
		}
		for _, name := range []string{
			"attr.code", "attr.route", "attr.n.x", "attr.n_x", "attr.code_extracted", "attr.level", "attr.service_name",
			"resource.route", "resource.zone", "attr.zone",
		} {
			if random.IntN(4) == 0 {
				rows[index][name] = drawValue()
			}
		}
	}
	return rows
}

var logGrammar = map[string][]string{
	"NAME": {"code", "route", "n_x", "zone", "level", "code_extracted", "route_extracted", "zone_extracted",
		"detected_level", "service_name", "service_name_extracted", "made"},
	"TEXT": {`"a"`, `"b"`, `""`, `"200"`, `"true"`, `"ab"`, `"1.5"`, `"code"`, `"é"`, `"error"`, `"api"`},
	"RE":   {`"a|b"`, `"(?i)ab"`, `".*"`, `".+"`, `"^a"`, `"b$"`, `"a.b"`, `"[0-9]+"`, `"2.*|"`},
	"SELECTOR": {`{}`, `{service_name="api"}`, `{service_name=~"api|web"}`, `{NAME!=TEXT}`, `{zone=~RE}`,
		`{service_name="web", route=TEXT}`},
	"CONDITION": {`NAME=TEXT`, `NAME!=TEXT`, `NAME=~RE`, `NAME!~RE`, `NAME>=200`, `NAME!=1`, `__error__=""`,
		`NAME=TEXT or NAME!=TEXT`, `NAME!=TEXT and NAME<300`},
	"STAGE": {`|= TEXT`, `!= TEXT`, `|~ RE`, `!~ RE`, `|= TEXT or TEXT`, `|> "<_>a<_>"`, `| CONDITION`, `| CONDITION`,
		`| CONDITION`, `| json`, `| json`, `| logfmt`, `| logfmt`, `| json NAME="n.x"`, `| logfmt NAME="code"`, `| unpack`,
		`| pattern "<_> <NAME> <_>"`, `| regexp "code=(?P<NAME>\\w+)"`, `| decolorize`, `| drop NAME`, `| drop NAME=TEXT`,
		`| keep NAME, NAME`, `| line_format "{{.NAME}} {{__line__}}"`, `| label_format made=NAME`,
		`| label_format NAME="{{.NAME}}"`},
}

var grammarSymbol = regexp.MustCompile(`\b(NAME|TEXT|RE|SELECTOR|CONDITION|STAGE)\b`)

func drawText(random *rand.Rand, template string) string {
	return grammarSymbol.ReplaceAllStringFunc(template, func(symbol string) string {
		return drawText(random, pickOne(random, logGrammar[symbol]...))
	})
}

// sumEntries returns the sums of a range aggregation by the value of name, at each of scriptSteps.
func sumEntries(entries []Entry, name string, countsBytes bool) map[string]float64 {
	sums := map[string]float64{}
	for _, entry := range entries {
		addend := 1.0
		if countsBytes {
			addend = float64(len(entry.Line))
		}
		sums[fmt.Sprint(getLabel(entry.Labels, name), "@", (entry.TimeNanos-1)/scriptSteps.IntervalNanos)] += addend
	}
	return sums
}

// The reference is an unlimited log query whose first stage disables every push-down. Metrics are computed from its
// entries.
func TestRandomQueriesAgreeWithThePlainPath(t *testing.T) {
	for seed := range *differentialSeedCount {
		random := rand.New(rand.NewPCG(seed, 13))
		engines := buildLayouts(t, drawLines(random), 1+random.IntN(150))
		for _, engine := range engines {
			engine.minBatchRows = 1
		}
		for range 300 {
			selector := drawText(random, "SELECTOR")
			stages := drawText(random, strings.Repeat(" STAGE", random.IntN(5))) + " | drop __error__, __error_details__"
			request := EntryRequest{
				Query: selector + ` | line_format "{{__line__}}"` + stages, Times: model.AllTime, Limit: 1000,
			}
			all, err := engines["log"].ListEntries(t.Context(), limitSnapshot, request)
			if err != nil {
				t.Fatalf("%s: %v", request.Query, err)
			}
			request.Query, request.Limit = selector+stages, pickOne(random, 1, 7, 1000)
			expected := slices.Clone(all)
			if request.IsBackward = random.IntN(2) == 0; request.IsBackward {
				slices.Reverse(expected)
			}
			expected = expected[:min(len(expected), request.Limit)]
			layout := pickOne(random, "log", "parts", "blocks")
			actual, err := engines[layout].ListEntries(t.Context(), limitSnapshot, request)
			if err != nil || len(actual)+len(expected) > 0 && !reflect.DeepEqual(actual, expected) {
				t.Errorf("seed=%d %s: %+v gives entry_count=%d err=%v, expected %d others",
					seed, layout, request, len(actual), err, len(expected))
			}
			name, function := drawText(random, "NAME"), pickOne(random, "count_over_time", "bytes_over_time")
			text := fmt.Sprintf("sum by (%s) (%s(%s [10s])%s)", name, function, request.Query, pickOne(random, "", " * 1"))
			sums, expectedSums := evaluateSums(t, engines[layout], text, name), sumEntries(all, name, function[0] == 'b')
			if !reflect.DeepEqual(sums, expectedSums) {
				t.Errorf("seed=%d %s: %s gives\n%v, expected\n%v", seed, layout, text, sums, expectedSums)
			}
		}
	}
}

// evaluateSums returns the result of a metric query in the form of sumEntries.
func evaluateSums(t *testing.T, engine *Engine, text, name string) map[string]float64 {
	t.Helper()
	sums := map[string]float64{}
	parsedQuery, err := syntax.Parse(text)
	if err == nil {
		err = engine.Evaluate(t.Context(), limitSnapshot, parsedQuery, scriptSteps, false, func(value parser.Value) {
			for _, series := range value.(promql.Matrix) {
				for _, point := range series.Floats {
					sums[fmt.Sprint(series.Metric.Get(name), "@", point.T)] = point.F
				}
			}
		})
	}
	if err != nil {
		t.Errorf("%s: %v", text, err)
	}
	return sums
}
