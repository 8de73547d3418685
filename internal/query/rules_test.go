package query

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestMarkersAndExemplarsAreNoSamples(t *testing.T) {
	engine := newMemoryEngine([]*block.Block{blocktest.Build("tenant", model.Metrics,
		blocktest.Row{"name": "depth", "value": 40.0, "temporality": block.Cumulative},
		blocktest.Row{"name": "depth", "value": math.NaN(), "flags": block.FlagNoRecordedValue},
		blocktest.Row{"name": "depth", "value": 0, "flags": block.FlagNoRecordedValue},
		blocktest.Row{"name": "depth"},
	)})
	result, err := executeJSON(t, engine, `{"signal":"metrics","aggregates":[{"op":"avg","field":"value"},`+
		`{"op":"min","field":"value"},{"op":"count","field":"value"},{"op":"count"},`+
		`{"op":"count","filter":[{"field":"temporality","op":"=","value":2}]}]}`)
	if expected := []float64{40, 40, 1, 3, 1}; err != nil || !slices.Equal(result.Rows[0].Values, expected) {
		t.Errorf("result=%+v err=%v, expected values=%v", result, err, expected)
	}
}

func TestOrderByComparesLargeSumsExactly(t *testing.T) {
	// The sums are 2^63-1, 2^63, 2^63+1 and 2^63+2, or their negatives.
	for _, sign := range []int64{1, -1} {
		var rows []blocktest.Row
		for group, offset := range map[string]int64{"a": 0, "b": 2, "c": -1, "d": 1} {
			rows = append(rows, blocktest.Row{"attr.group": group, "attr.amount": sign << 62},
				blocktest.Row{"attr.group": group, "attr.amount": sign * (1<<62 + offset)})
		}
		engine := newMemoryEngine([]*block.Block{blocktest.Build("tenant", model.Logs, rows...)})
		result, err := executeJSON(t, engine, `{"signal":"logs","group_by":["attr.group"],"order_by":0,`+
			`"aggregates":[{"op":"sum","field":"attr.amount"}]}`)
		if err != nil {
			t.Fatal(err)
		}
		var groups string
		for _, row := range result.Rows {
			groups += gjson.GetBytes(row.JSON, `group.attr\.group`).Str
		}
		if expected := map[int64]string{1: "bdac", -1: "cadb"}[sign]; groups != expected {
			t.Errorf("sign=%d: groups=%q, expected %q", sign, groups, expected)
		}
	}
}

func TestFilterLimitsApplyToAllAggregatesTogether(t *testing.T) {
	for expected, filter := range map[string][]Filter{
		"Unicode classes": {{Field: "body", Op: OpRegex, Value: strings.Repeat(`\pL`, 60)}},
		"regex_count=768": slices.Repeat([]Filter{{Field: "body", Op: OpRegex, Value: "a"}}, 3),
		fmt.Sprint("condition_count=", 20*maxListLength): slices.Repeat([]Filter{{Field: "body", Op: OpExists}}, 20),
	} {
		request := countRequest
		request.Aggregates = slices.Repeat([]Aggregate{{Op: OpCount, Filter: filter}}, maxListLength)
		_, err := newExampleEngine().Execute(t.Context(), memorySnapshot, request)
		if !model.HasCode(err, model.CodeInvalidArgument) || !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v, expected invalid_argument with %q", err, expected)
		}
	}
}
