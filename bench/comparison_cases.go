package main

import (
	"net/http"

	"github.com/epochstore/epochstore/client"
)

// listComparisonCases compares records of the busiest service. An answer is the number of records in both sides.
func (b *readCaseBuilder) listComparisonCases(title string, signal client.Signal, errorField string) []readCase {
	newCase := func(name string, selection client.RecordSet) readCase {
		return readCase{name: title + name, own: read{http.MethodPost, "/api/v1/compare", client.ComparisonRequest{
			Signal: signal, Selection: selection,
			RecordSet: client.RecordSet{Start: b.start, End: b.end, Filter: []client.Filter{{Field: "service", Op: "=", Value: b.service}}},
		}, newSummarizer(func(r client.Comparison) int { return int(r.Selection.Count + r.Baseline.Count) })}}
	}
	return []readCase{
		newCase(": compare errors, one service", client.RecordSet{Filter: []client.Filter{{Field: errorField, Op: "=", Value: "error"}}}),
		newCase(": compare the last third, one service", client.RecordSet{Start: b.end.Add(-b.end.Sub(b.start) / 3)}),
	}
}
