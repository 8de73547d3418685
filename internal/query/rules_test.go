package query

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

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
