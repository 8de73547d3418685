package attribution

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
)

func TestListSeparators(t *testing.T) {
	testCases := []struct {
		name string
		// badCounts has those of the baseline and of the current window, each of 200 records. "" lacks the key.
		badCounts map[string][2]float64
		expected  string
	}{
		{"one bad value", map[string][2]float64{"a": {0, 80}, "b": {0, 1}, "c": {}}, "[[a]]"},
		{"two bad values", map[string][2]float64{"a": {0, 80}, "b": {0, 70}, "c": {}}, "[[a b]]"},
		{"all values of the key", map[string][2]float64{"a": {0, 80}, "b": {0, 75}, "c": {0, 70}, "": {}}, "[]"},
		{"a fault of all that one value has more of", map[string][2]float64{"a": {0, 120}, "b": {0, 60}, "c": {0, 60}}, "[]"},
		{"a value that has always been bad", map[string][2]float64{"a": {75, 80}, "b": {}, "c": {}}, "[]"},
		{"too few bad records", map[string][2]float64{"a": {0, 3}, "b": {}, "c": {}}, "[]"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var table Table
			for value, badCounts := range testCase.badCounts {
				counts := Counts{changepoint.Sample{Sum: badCounts[0], Weight: 200}, changepoint.Sample{Sum: badCounts[1], Weight: 200}}
				if table.AddTotal(counts); value != "" {
					table.AddCounts(Key{Name: "app.platform"}, value, counts)
				}
			}
			var values [][]any
			for _, separator := range table.ListSeparators() {
				values = append(values, separator.Values)
			}
			if actual := fmt.Sprint(values); actual != testCase.expected {
				t.Errorf("values=%s, expected %s", actual, testCase.expected)
			}
		})
	}
}
