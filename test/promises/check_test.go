package main

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/test/stocksenders"
)

const (
	testStream = "host-000/logs"
	second     = int64(time.Second)
)

// testHistory has the events of a history by name.
type testHistory map[string]*event

// buildValidHistory returns a history in which batch 1 has serials 1 to 2 and batch 2 has serials 3 to 5.
// Snapshot "early" has batch 1, and snapshot "final" has both.
func buildValidHistory() testHistory {
	batches := []batch{
		{}, {testStream, "checkout", 1, 2, 2, 1 * second, true}, {testStream, "checkout", 2, 3, 5, 4 * second, true},
	}
	listCoverage := func(sequence int64) map[string]streamCoverage {
		last := batches[sequence]
		return map[string]streamCoverage{
			testStream: {sequence, last.Watermark, true, last.getRecordTime(last.LastSerial), 0},
		}
	}
	buildObservation := func(count, serialSum int64) *observation {
		return &observation{Suffix: "/logs", Totals: map[string]totals{testStream: {count, serialSum}}}
	}
	history := testHistory{}
	add := func(name string, startSeconds int64, status int, addedEvent event) {
		addedEvent.Start, addedEvent.End, addedEvent.Status = startSeconds*second, startSeconds*second+second/2, status
		history[name] = &addedEvent
	}
	add("batch 1", 1, 0, event{Kind: kindBatch, Batch: batches[1]})
	add("write 1", 2, 200, event{Kind: kindWrite, Batch: batches[1], BatchStatus: "stored", Sequence: 1})
	add("early pin", 3, 200, event{
		Kind: kindPin, Snapshot: "early", Epoch: 1, ExpiresAt: 100 * second, TokenBatches: batches[1:2],
	})
	add("batch 2", 4, 0, event{Kind: kindBatch, Batch: batches[2]})
	add("write 2", 5, 200, event{Kind: kindWrite, Batch: batches[2], BatchStatus: "stored", Sequence: 2})
	add("retry", 6, 200, event{Kind: kindWrite, Batch: batches[1], BatchStatus: "duplicate", Sequence: 1})
	add("conflict", 7, 409, event{Kind: kindConflict, Batch: batches[1]})
	add("early coverage", 8, 200, event{Kind: kindRead, API: apiCoverage, Snapshot: "early", Coverage: listCoverage(1)})
	add("early totals", 9, 200, event{
		Kind: kindRead, API: apiTotals, Snapshot: "early", Digest: "a", Observation: buildObservation(2, 3),
	})
	add("repeated totals", 10, 200, event{
		Kind: kindRead, API: apiTotals, Snapshot: "early", Digest: "a", Observation: buildObservation(2, 3),
	})
	add("absent trace", 11, 404, event{
		Kind: kindRead, API: apiJaegerTrace, Snapshot: "early",
		Observation: &observation{Suffix: testStream, BatchIndex: 2},
	})
	add("investigation", 12, 200, event{Kind: kindRead, Snapshot: "early", Investigation: &investigationSummary{
		"checkout", 3 * second, "inconclusive", []string{testStream},
	}})
	add("evidence", 13, 200, event{
		Kind: kindRead, API: "evidence", Snapshot: "early", Digest: "b", ExpectedDigest: "b",
	})
	add("overview", 13, 200, event{Kind: kindRead, API: "overview", Snapshot: "early", Overview: &overview{
		Start: time.Unix(0, 0), End: time.Unix(4, 0), StepSeconds: 2,
		Services: []serviceOverview{{"checkout", []int64{0, 0}, []int64{2, 0}}},
	}})
	add("lookup", 13, 200, event{Kind: kindRead, API: "lookup", Snapshot: "early", Observation: buildObservation(1, 2)})
	history["lookup"].Observation.Serial = 2
	add("samples", 13, 200, event{
		Kind: kindRead, API: apiRecordedSamples, Progression: &progression{Values: []int64{2000, 4000, 6000}, Step: 2000},
	})
	add("notes", 13, 200, event{Kind: kindRead, API: "note", Progression: &progression{[]int64{1, 2}, 1, 2}})
	add("running erasure", 12, 200, event{Kind: kindRead, ErasureState: "masking_rows"})
	add("lines", 13, 200, event{Kind: kindRead, HasErasedValue: true})
	add("complete erasure", 14, 200, event{Kind: kindRead, ErasureState: "complete"})
	add("erased lines", 15, 200, event{Kind: kindRead, API: apiLines})
	add("unknown ID", 14, 404, event{Kind: kindUnknown})
	add("release", 15, 204, event{Kind: kindRelease, Snapshot: "early"})
	add("released read", 16, 410, event{Kind: kindRead, API: "steps", Snapshot: "early"})
	add("unpinned totals", 30, 200, event{Kind: kindRead, API: apiTotals, Observation: buildObservation(5, 15)})
	add("final pin", 31, 200, event{Kind: kindPin, Snapshot: "final", Epoch: 2, ExpiresAt: 100 * second})
	add("final", 32, 0, event{Kind: kindFinal, Snapshot: "final"})
	add("final coverage", 33, 200, event{
		Kind: kindRead, API: apiCoverage, Snapshot: "final", Coverage: listCoverage(2),
	})
	add("final totals", 34, 200, event{
		Kind: kindRead, API: apiTotals, Snapshot: "final", Observation: buildObservation(5, 15),
	})
	add("expired read", 110, 410, event{Kind: kindRead, API: "steps", Snapshot: "final"})
	return history
}

func (h testHistory) setTotals(name string, count, serialSum int64) {
	h[name].Observation.Totals[testStream] = totals{count, serialSum}
}

func (h testHistory) editCoverage(name string, edit func(*streamCoverage)) {
	listedCoverage := h[name].Coverage[testStream]
	edit(&listedCoverage)
	h[name].Coverage[testStream] = listedCoverage
}

func TestCheckHistory(t *testing.T) {
	delaySecondBatch := func(h testHistory, middleStatus int) {
		write := h["write 2"]
		h["first attempt"] = &event{Kind: kindWrite, Batch: write.Batch, Status: 503, Start: 5 * second}
		h["middle attempt"] = &event{Kind: kindWrite, Batch: write.Batch, Status: middleStatus, Start: 40 * second}
		h["last attempt"] = &event{Kind: kindWrite, Batch: write.Batch, Status: 503, Start: 70 * second}
		h["last attempt"].End, write.Start, write.End = 71*second, 72*second, 73*second
	}
	omitSecondBatch := func(h testHistory) {
		h["final coverage"].Coverage = h["early coverage"].Coverage
		h.setTotals("final totals", 2, 3)
	}
	testCases := []struct {
		name         string
		modify       func(testHistory)
		expectedKind violationKind // Empty for a valid history.
	}{
		{"valid history", func(testHistory) {}, ""},
		{"retryable statuses",
			func(h testHistory) { h["retry"].Status, h["conflict"].Status, h["evidence"].Status = 429, 503, 0 }, ""},
		{"500 on a write", func(h testHistory) { h["retry"].Status = 500 }, violationStatus},
		{"409 on an exact retry", func(h testHistory) { h["retry"].Status = 409 }, violationStatus},
		{"404 on a pinned read", func(h testHistory) { h["evidence"].Status = 404 }, violationStatus},
		{"200 on an unknown ID", func(h testHistory) { h["unknown ID"].Status = 200 }, violationStatus},
		{"malformed response", func(h testHistory) { h["retry"].Malformed = "no token" }, violationMalformed},
		{"retry stored again", func(h testHistory) { h["retry"].BatchStatus = "stored" }, violationDuplicate},
		{"retry with another sequence", func(h testHistory) { h["retry"].Sequence = 3 }, violationDuplicate},
		{"changed payload accepted", func(h testHistory) { h["conflict"].Status = 200 }, violationConflict},
		{"batch stored despite 429", func(h testHistory) { h["write 1"].Status = 429 }, violationRefusal},
		{"acknowledged batch absent at the end", omitSecondBatch, violationLoss},
		{"acknowledged batch expected again",
			func(h testHistory) { h["retry"].Status, h["retry"].ExpectedSequence = 503, 1 }, violationLoss},
		{"duplicated batch", func(h testHistory) { h.setTotals("final totals", 7, 18) }, violationPrefix},
		{"partial batch", func(h testHistory) { h.setTotals("final totals", 4, 10) }, violationPrefix},
		{"record replaced by a duplicate", func(h testHistory) { h.setTotals("final totals", 5, 14) }, violationPrefix},
		{"records beyond the coverage", func(h testHistory) { h.setTotals("early totals", 5, 15) }, violationPrefix},
		{"partial batch without a snapshot",
			func(h testHistory) { h.setTotals("unpinned totals", 3, 6) }, violationPrefix},
		{"records of another tenant",
			func(h testHistory) { h["final totals"].Observation.Totals["other/logs"] = totals{1, 1} }, violationPrefix},
		{"covered trace not found", func(h testHistory) { h["absent trace"].Observation.BatchIndex = 1 },
			violationPrefix},
		{"lookup misses its record", func(h testHistory) { h.setTotals("lookup", 0, 0) }, violationPrefix},
		{"lookup finds a later record", func(h testHistory) {
			h["lookup"].Observation.Serial = 3
			h.setTotals("lookup", 1, 3)
		}, violationPrefix},
		{"evaluation skipped", func(h testHistory) { h["samples"].Progression.Values[2] = 8000 }, violationProgression},
		{"evaluation repeated", func(h testHistory) { h["samples"].Progression.Values[2] = 4000 }, violationProgression},
		{"evaluations stop", func(h testHistory) { h["samples"].Start = 300 * second }, violationAvailability},
		{"last note lost", func(h testHistory) { h["notes"].Progression.ExpectedCount = 3 }, violationProgression},
		{"redacted value read", func(h testHistory) { h["lines"].HasRedactedValue = true }, violationLeak},
		{"erased value read", func(h testHistory) { h["final totals"].HasErasedValue = true }, violationLeak},
		{"erasure never completes", func(h testHistory) {
			h["complete erasure"] = &event{Start: 1000 * second, End: 1001 * second, ErasureState: "deleting_copies"}
		}, violationAvailability},
		{"erasure outlasts the history", func(h testHistory) { delete(h, "complete erasure") }, violationAvailability},
		{"no export after the erasure", func(h testHistory) { h["erased lines"].Status = 503 }, violationAvailability},
		{"summary of a later epoch",
			func(h testHistory) { h["overview"].Overview.Services[0].Logs[1] = 3 }, violationSummary},
		{"summary of records never sent", func(h testHistory) { h["overview"].Overview.Services[0].Requests[0] = 1 },
			violationSummary},
		{"summary without the service",
			func(h testHistory) { h["overview"].Overview.Services = nil }, violationSummary},
		{"wrong watermark", func(
			h testHistory,
		) {
			h.editCoverage("early coverage", func(c *streamCoverage) { c.Watermark++ })
		}, violationCoverage},
		{"late records", func(
			h testHistory,
		) {
			h.editCoverage("early coverage", func(c *streamCoverage) { c.LateRecords++ })
		}, violationCoverage},
		{"batch sent after the pin",
			func(h testHistory) { h["early coverage"].Coverage = h["final coverage"].Coverage }, violationCoverage},
		{"epoch decreases", func(h testHistory) { h["early pin"].Epoch = 3 }, violationRegression},
		{"stream disappears", func(h testHistory) { h["final coverage"].Coverage = nil }, violationRegression},
		{"commit token ignored", func(h testHistory) { h["early coverage"].Coverage = nil }, violationCommitToken},
		{"body changes", func(h testHistory) { h["repeated totals"].Digest = "c" }, violationChangedRead},
		{"evidence differs", func(h testHistory) { h["evidence"].Digest = "c" }, violationChangedRead},
		{"late expires_at", func(h testHistory) { h["early pin"].ExpiresAt += 60 * second }, violationLease},
		{"lease cut short", func(h testHistory) { h["evidence"].Status = 410 }, violationLease},
		{"readable after release", func(h testHistory) { h["released read"].Status = 200 }, violationLease},
		{"readable after expiry", func(h testHistory) { h["expired read"].Status = 200 }, violationLease},
		{"stale snapshot", omitSecondBatch, violationStale},
		{"stale read without a snapshot", func(h testHistory) { h.setTotals("unpinned totals", 2, 3) }, violationStale},
		{"stale read during a fault", func(h testHistory) {
			h.setTotals("unpinned totals", 2, 3)
			h["fault"] = &event{
				Kind: kindPin, Start: 25 * second, End: 26 * second, Status: http.StatusServiceUnavailable,
			}
		}, ""},
		{"stale read after a sequence gap", func(h testHistory) {
			h.setTotals("unpinned totals", 2, 3)
			h["gap"] = &event{
				Kind: kindWrite, Batch: h["write 2"].Batch, Start: 25 * second, End: 26 * second,
				Status: http.StatusServiceUnavailable, ExpectedSequence: 3,
			}
		}, violationStale},
		{"read of an old epoch during a fault", func(h testHistory) {
			h.setTotals("unpinned totals", 0, 0)
			h["fault"] = &event{
				Kind: kindPin, Start: 25 * second, End: 26 * second, Status: http.StatusServiceUnavailable,
			}
		}, violationOldEpoch},
		{"lagging source omitted", func(h testHistory) { h["investigation"].Investigation.LaggingStreams = nil },
			violationHiddenLag},
		{"no_anomaly despite lag", func(h testHistory) { h["investigation"].Investigation.Verdict = "no_anomaly" },
			violationHiddenLag},
		{"batch never acknowledged", func(h testHistory) { h["write 2"].Status = 503 }, violationAvailability},
		{"batch rate limited for ever", func(h testHistory) {
			h["write 2"].Status = 429
			omitSecondBatch(h)
			h.setTotals("unpinned totals", 2, 3)
		}, violationAvailability},
		{"final read fails", func(h testHistory) { h["final totals"].Status = 503 }, violationAvailability},
		{"pinned read keeps failing", func(h testHistory) {
			h["expired read"].Status, h["expired read"].RetryingSince = 503, 40*second
		}, violationAvailability},
		{"write keeps failing", func(h testHistory) { delaySecondBatch(h, 503) }, violationAvailability},
		{"write fails around a rate limit", func(h testHistory) { delaySecondBatch(h, 429) }, violationAvailability},
		{"write is only rate limited", func(h testHistory) {
			delaySecondBatch(h, 429)
			h["first attempt"].Status, h["last attempt"].Status = 429, 429
			const delay = 50 * second // The later reads follow the acknowledgement.
			h["final pin"].ExpiresAt += delay
			for _, later := range h {
				if later.Kind != kindWrite && later.Start >= 30*second {
					later.Start, later.End = later.Start+delay, later.End+delay
				}
			}
		}, ""},
		{"no final snapshot", func(h testHistory) { delete(h, "final") }, violationAvailability},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			history, path := buildValidHistory(), t.TempDir()+"/history.jsonl"
			testCase.modify(history)
			file, err := createRecorder(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, historyEvent := range history {
				file.appendEvent(historyEvent)
			}
			if err := file.close(); err != nil {
				t.Fatal(err)
			}
			events, err := readHistory(path)
			if err != nil {
				t.Fatal(err)
			}
			violations := checkHistory(events, &stocksenders.History{}).violations
			hasExpectedKind := slices.ContainsFunc(violations, func(foundViolation violation) bool {
				return foundViolation.kind == testCase.expectedKind
			})
			if !hasExpectedKind && (testCase.expectedKind != "" || len(violations) > 0) {
				t.Errorf("violations=%v, expected kind=%q", violations, testCase.expectedKind)
			}
		})
	}
}

func TestCheckStockFreshness(t *testing.T) {
	for _, testCase := range []struct {
		name                string
		acknowledgedAt      int64
		recordCount         int
		usesAgent, hasFault bool
		expectedCount       int
	}{
		{name: "absent old batch", acknowledgedAt: 19 * second, expectedCount: 1},
		{name: "visible old batch", acknowledgedAt: 19 * second, recordCount: 5},
		{name: "absent recent batch", acknowledgedAt: 21 * second},
		{name: "acknowledged by the agent", acknowledgedAt: 19 * second, usesAgent: true},
		{name: "during a fault", acknowledgedAt: 19 * second, hasFault: true},
	} {
		history, requestedAt := buildValidHistory(), time.Unix(30, 0)
		if testCase.hasFault {
			history["fault"] = &event{Kind: kindPin, Start: 25 * second, End: 26 * second, Status: 503}
		}
		violations := checkHistory(slices.Collect(maps.Values(history)), &stocksenders.History{
			Streams: []*stocksenders.Stream{{
				UsesAgent: testCase.usesAgent, Instances: []stocksenders.Instance{{Host: "host"}},
				Batches: []*stocksenders.Batch{{AcknowledgedAt: time.Unix(0, testCase.acknowledgedAt)}},
			}},
			Observations: []stocksenders.Observation{{
				RequestedAt: requestedAt, Time: requestedAt,
				RecordCounts: map[string][]int{"host": {testCase.recordCount}},
			}},
		}).violations
		if len(violations) != testCase.expectedCount {
			t.Errorf("%s: violations=%v, expected count=%d", testCase.name, violations, testCase.expectedCount)
		}
	}
}
