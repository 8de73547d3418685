package textform

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
)

func TestWarningNamesNoPlaceholderWatermark(t *testing.T) {
	for expected, coveredThrough := range map[string]time.Time{
		"Records after 2027-01-07T10:00:00Z can be missing.": time.Unix(1799316000, 0),
		"Records of any time can be missing.":                time.Unix(0, 1e17),
	} {
		if actual := DescribeMissingRecords("lagging", coveredThrough); actual != expected {
			t.Errorf("DescribeMissingRecords(covered_through=%s) = %q, expected %q", coveredThrough, actual, expected)
		}
	}
}

func TestGroupAndAggregateWithOneNameKeepTheirValues(t *testing.T) {
	request := client.QueryRequest{Signal: client.Metrics, GroupBy: []string{"count", "host"}, Step: "1m"}
	row := json.RawMessage(`{"time": "10:00", "group": {"count": 70, "host": "a"}, "values": [1]}`)
	const expected = "[[time count host count] [10:00 70 a 1]]"
	if actual := fmt.Sprint(TabulateRows(request, []string{"count"}, []json.RawMessage{row})); actual != expected {
		t.Errorf("table=%s, expected %s", actual, expected)
	}
}

func TestIncompleteCoverageHasItsStatus(t *testing.T) {
	coveredThrough := time.Unix(1799316000, 0)
	var output strings.Builder
	PrintInvestigation(&output, client.Investigation{Coverage: []client.WindowCoverage{
		{Service: "a", Signal: client.Logs, Status: "not_yet_due", CoveredThrough: coveredThrough},
		{Service: "b", Signal: client.Logs, Status: "unaccounted", CoveredThrough: coveredThrough,
			LaggingSources: []string{"pod-1", "pod-2"}},
	}})
	const expected = "  logs of a: covered through 2027-01-07T10:00:00Z; not_yet_due\n" +
		"  logs of b: covered through 2027-01-07T10:00:00Z; unaccounted: pod-1, pod-2\n"
	if !strings.HasSuffix(output.String(), expected) {
		t.Errorf("output=%q, expected the suffix %q", output.String(), expected)
	}
}

func TestBlankOperandOfAFilterNeedsQuotes(t *testing.T) {
	for _, prefix := range []string{"body contains ", "body =~ ", "body regex ", "body = ", "body in "} {
		if filter, err := ParseFilter(prefix); err == nil {
			t.Errorf("text=%q gives filter=%+v, expected an error", prefix, filter)
		}
		if _, err := ParseFilter(prefix + `""`); err != nil {
			t.Error(err)
		}
	}
}
