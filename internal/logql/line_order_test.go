package logql

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// pushLines stores Loki pushes of two streams, whose lines have the given seconds and descending numbers as their text.
func pushLines(t *testing.T, pushes ...[]int) *Engine {
	t.Helper()
	var blocks []*block.Block
	number := 99
	for index, seconds := range pushes {
		var values []string
		for _, second := range seconds {
			values, number = append(values, fmt.Sprintf(`["%d000000000", "n=%d"]`, second, number)), number-1
		}
		body := fmt.Sprintf(`{"streams": [{"stream": {"app": "a"}, "values": [%s]}, {"stream": {"app": "b"}, "values": [%[1]s]}]}`,
			strings.Join(values, ","))
		payload, err := otlp.SyntaxLokiJSON.Convert(model.Logs, []byte(body), nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		batch, err := otlp.Decode(payload, otlp.Options{
			Tenant: "tenant", Signal: model.Logs, ReceiveTime: 20e9 + int64(index)*1e6, Source: []string{"host", model.SharedSourcePrefix}[index%2],
		})
		if err != nil {
			t.Fatal(err)
		}
		blocks = append(blocks, batch.Records.ToBlock())
	}
	queries := querytest.NewEngine(blocks)
	return NewEngine(queries, promquery.NewEngine(queries, promquery.Options{}))
}

// checkLineOrder requires the order of pushLines among the lines with one time, in both directions and at each limit.
func checkLineOrder(t *testing.T, engine *Engine, expected ...int) error {
	t.Helper()
	for _, isBackward := range []bool{false, true} {
		for limit := 1; limit <= len(expected); limit++ {
			entries, err := engine.ListEntries(t.Context(), catalog.Snapshot{Tenant: "tenant", Epoch: scantest.Epoch},
				EntryRequest{Query: `{app="b"}`, Times: model.TimeRange{End: 100e9}, Limit: limit, IsBackward: isBackward})
			if err != nil {
				t.Fatal(err)
			}
			if !slices.EqualFunc(entries, expected[:limit], func(entry Entry, number int) bool { return entry.Line == fmt.Sprint("n=", number) }) {
				return fmt.Errorf("is_backward=%t has entries=%v, expected %v", isBackward, entries, expected[:limit])
			}
		}
		slices.Reverse(expected)
	}
	return nil
}

func TestLinesOfOneTimeInTwoBatchesKeepTheirOrder(t *testing.T) {
	engine := pushLines(t, []int{1, 1, 2, 2}, []int{2, 2}, []int{2, 3, 3}, []int{3})
	if err := checkLineOrder(t, engine, 99, 98, 97, 96, 95, 94, 93, 92, 91, 90); err != nil {
		t.Error(err)
	}
	for function, expected := range map[string]string{"first": "{} 99 _ _", "last": "{} 90 _ _"} {
		lines, err := runQuery(t.Context(), engine, scantest.Epoch, function+`_over_time({app="b"} | logfmt | unwrap n [10s]) by ()`)
		if err != nil || !slices.Equal(lines, []string{expected}) {
			t.Errorf("%s_over_time = %q with error=%v, expected %s", function, lines, err, expected)
		}
	}
}

func TestLinesOfOneTimeInAnUnorderedBatchKeepTheirOrder(t *testing.T) {
	knownbugtest.ExpectFailure(t, "logql_reorders_lines_of_one_time", checkLineOrder(t, pushLines(t, []int{1}, []int{2, 1}), 99, 97, 98))
}
