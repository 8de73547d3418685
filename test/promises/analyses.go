package main

import (
	"net/http"
	"strings"
)

// readLookup searches all tiers for the reference of one log record, which is about as new as the snapshot or older.
func (w *workload) readLookup(send sender, pinnedSnapshot *snapshot) {
	streamName := pinnedSnapshot.sampledSource + "/logs"
	newSerial := 1 + pinnedSnapshot.sampledBatch.Index*int64(w.maximumRecords)/2
	for _, serial := range []int64{newSerial, 1 + newSerial/4} {
		body := getLogBody(streamName, serial)
		lookup := buildQuery(pinnedSnapshot, "lookup", object{
			"signal": "logs", "fields": []string{"attr.serial"},
			"filter": []object{{"field": "body", "op": "contains", "value": body[strings.LastIndex(body, " "):]}},
		})
		send(withParser(lookup, func(historyEvent *event, decodedResponse struct{ Rows []object }) error {
			var foundTotals totals
			for _, row := range decodedResponse.Rows {
				foundSerial, _ := row["attr.serial"].(float64)
				foundTotals = totals{foundTotals.Count + 1, foundTotals.SerialSum + int64(foundSerial)}
			}
			historyEvent.Observation = &observation{
				Suffix: streamName, Serial: serial, Totals: map[string]totals{streamName: foundTotals},
			}
			return nil
		}))
	}
}

// readAnalyses uses the reads that sample, estimate or rank, and so could depend on the layout of the parts.
func (w *workload) readAnalyses(send sender, pinnedSnapshot *snapshot) {
	send(buildRead(pinnedSnapshot, "comparison", http.MethodPost, "/api/v1/compare", encodeJSON(object{
		"signal": "traces", "selection": object{"filter": []object{{"field": "status", "op": "=", "value": "error"}}},
	})))
	send(buildQuery(pinnedSnapshot, "ranking", object{
		"signal": "logs", "group_by": []string{"service"}, "order_by": 0, "limit": 3,
		"aggregates": []object{{"op": "count_distinct", "field": "body"}},
	}))
	send(buildRead(pinnedSnapshot, "changes", http.MethodGet, "/api/v1/changes?service="+investigatedService, nil))
}
