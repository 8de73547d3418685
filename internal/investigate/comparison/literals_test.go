package comparison

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestCompareTestsValuesOfEveryType(t *testing.T) {
	columns := strings.Repeat(", größe", 200)
	for name, values := range map[string][2]any{
		"short texts":              {"a", "b"},
		"long texts":               {"select a" + columns, "select b" + columns},
		"long common prefix":       {columns + "a", columns + "b"},
		"prefix of the other text": {columns, columns + "b"},
		"one long text":            {columns, nil},
		"invalid UTF-8":            {"a.\xff\xfe", "b.\xff\xfe"},
		"long invalid UTF-8":       {"a\xff" + columns, "b\xff" + columns},
		"integer arrays":           {[]any{1, 2}, []any{3}},
		"repeated elements":        {[]any{"a", "a", "a"}, []any{"b"}},
		"float arrays":             {[]any{1.5}, []any{2.5}},
		"boolean arrays":           {[]any{true}, []any{false}},
		"infinity":                 {math.Inf(1), math.Inf(-1)},
		"NaN":                      {math.NaN(), 1.5},
		"one array of maps":        {[]any{map[string]any{"a": 1}}, nil},
	} {
		// 60% of the failed spans have values[0], and 2 or 60 percent of the others.
		for _, baselinePercent := range []int{2, 60} {
			index := 0
			rows := generateRows(1, func(record row, _ *rand.Rand, _ bool) {
				percent, value := baselinePercent, values[1]
				if index%10 == 0 {
					record["status"], percent = 2, 60
				}
				if index/10%100 < percent {
					value = values[0]
				}
				if index++; value != nil {
					record["attr.detail"] = value
				}
			})[:2000]
			result, err := compareRows(t, model.Traces, rows, 1000, errorSelection)
			if err != nil || (len(result.Differences) > 0) != (baselinePercent == 2) {
				t.Errorf("%s: baselinePercent=%d err=%v result=%+v", name, baselinePercent, err, result)
				continue
			} else if baselinePercent != 2 {
				continue
			}
			first := result.Differences[0]
			filter, err := json.Marshal(first.Filter)
			if err != nil || first.SelectionCount != 120 || first.BaselineCount != 36 ||
				len(filter) > maxValueBytes && name != "prefix of the other text" {
				t.Errorf("%s: err=%v difference=%+v, expected a short filter, and counts of 120 and 36", name, err, first)
			}
			result, err = compareRows(t, model.Traces, rows, 1000, `"selection":{"filter":`+string(filter)+`}`)
			if err != nil || result.Selection.Count != 156 {
				t.Errorf("%s: filter=%.300s err=%v result=%+v, expected 156 records", name, filter, err, result)
			}
		}
	}
}
