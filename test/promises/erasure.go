package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const (
	redactedValue, erasedValue = "redacted-7f3a91", "erased-c04be2"
	// The first leakedLineCount lines have erasedValue. The erasure starts after them.
	leakedLineCount = 30
	// heldSnapshotCount is the number of later lines after which a snapshot is read again and released.
	heldSnapshotCount = 15
	erasuresPath      = "/api/v1/admin/erasures"
	apiLines          = "lines"
)

// runErasure pushes the lines 1, 2, 3, … of all tiers to a tenant with a redaction rule, and erases another value of the
// first ones. It exports the tenant under a new snapshot after each line, and from each node once the erasure is complete.
func (w *workload) runErasure() {
	tenant := w.tenant + "-erasure"
	w.sendWithRetries(buildRead(&snapshot{}, "redaction", http.MethodPut, "/api/v1/admin/tenants/"+tenant+"/redaction",
		encodeJSON(object{"rules": []object{{"pattern": redactedValue}}})))
	var exports []request
	number := int64(1)
	for ; number <= leakedLineCount || time.Now().Before(w.loadDeadline); number++ {
		commitToken := w.pushLine(tenant, number)
		w.pushLine(tenant, 1+rand.Int64N(number))
		if number >= leakedLineCount {
			w.pollErasure(tenant)
		}
		if pinnedSnapshot := pinSnapshot(w.sendWithRetries, event{Kind: kindPin}, tenant,
			[]string{commitToken}); pinnedSnapshot != nil {
			exports = append(exports, buildLineExport(pinnedSnapshot, number))
			w.sendWithRetries(exports[len(exports)-1])
		}
		if len(exports) > heldSnapshotCount {
			w.sendWithRetries(exports[0])
			w.releaseSnapshot(exports[0].Snapshot, tenant)
			exports = exports[1:]
		}
		time.Sleep(time.Second)
	}
	for _, export := range exports {
		w.releaseSnapshot(export.Snapshot, tenant)
	}
	deadline := time.Now().Add(erasureTimeout)
	for w.pollErasure(tenant) != "complete" && time.Now().Before(deadline) {
		time.Sleep(time.Second)
	}
	for _, url := range w.urls {
		export := buildLineExport(&snapshot{tenant: tenant}, number-1)
		export.URL = url
		w.send(export)
	}
}

// pushLine sends one line to Loki's push API, and returns its commit token. A repeated call is an exact retry.
func (w *workload) pushLine(tenant string, number int64) (commitToken string) {
	age := []time.Duration{0, warmBackfillAge, backfillAge}[number%3]
	recordTime := w.startTime.Add(time.Duration(number)*time.Second - age).UnixNano()
	line := fmt.Sprint(number, " ", redactedValue)
	if number <= leakedLineCount {
		line += " " + erasedValue
	}
	w.sendWithRetries(request{
		event: event{Kind: kindPush}, method: http.MethodPost, path: "/loki/api/v1/push",
		header: map[string]string{"X-Scope-OrgID": tenant},
		body: encodeJSON(object{"streams": []object{{
			"stream": object{"app": "checkout"}, "values": [][]string{{strconv.FormatInt(recordTime|1, 10), line}},
		}}}),
		parse: func(_ *event, header http.Header, _ []byte) error {
			commitToken = header.Get("X-Commit-Token")
			return nil
		},
	})
	return commitToken
}

// pollErasure records and returns the state of the erasure of tenant, and starts one if there is none.
func (w *workload) pollErasure(tenant string) string {
	type response struct {
		Erasures []struct {
			Tenant, State string
			WaitsFor      string `json:"waits_for"`
		}
	}
	listing := w.send(withParser(buildRead(&snapshot{}, "erasures", http.MethodGet, erasuresPath, nil),
		func(historyEvent *event, decodedResponse response) error {
			for _, listedErasure := range decodedResponse.Erasures {
				if listedErasure.Tenant == tenant {
					historyEvent.ErasureState, historyEvent.Error = listedErasure.State, listedErasure.WaitsFor
				}
			}
			return nil
		}))
	if listing.Status == http.StatusOK && listing.ErasureState == "" {
		w.send(buildRead(&snapshot{}, "erasures", http.MethodPost, erasuresPath,
			encodeJSON(object{"tenant": tenant, "rules": []object{{"value": erasedValue}}})))
	}
	return listing.ErasureState
}

func buildLineExport(pinnedSnapshot *snapshot, lineCount int64) request {
	export := buildRead(pinnedSnapshot, apiLines, http.MethodPost, "/api/v1/export?format=jsonl",
		encodeJSON(object{"signal": "logs"}))
	export.parse = func(historyEvent *event, _ http.Header, body []byte) error {
		historyEvent.HasRedactedValue = bytes.Contains(body, []byte(redactedValue))
		historyEvent.HasErasedValue = bytes.Contains(body, []byte(erasedValue))
		var numbers []int64
		for line := range bytes.Lines(body) {
			var row struct{ Body string }
			var number int64
			if err := json.Unmarshal(line, &row); err != nil {
				return err
			}
			if _, err := fmt.Sscan(row.Body, &number); err != nil {
				return fmt.Errorf("body=%q has lost its number: %w", row.Body, err)
			}
			numbers = append(numbers, number)
		}
		slices.Sort(numbers)
		historyEvent.Progression = &progression{numbers, 1, lineCount}
		return nil
	}
	return export
}
