package stocksenders

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// buildHistory returns three batches of two hosts. The first snapshot lacks batch 1, and is complete up to it.
func buildHistory() *History {
	start := time.Unix(1_800_000_000, 0)
	stream := &Stream{Signal: "logs", Instances: []Instance{{"orders", "a", 0}, {"orders", "b", pipelineLag}}}
	for range 3 {
		stream.Batches = append(stream.Batches, &Batch{start, start, start.Add(ReorderBound)})
	}
	stream.Batches[0].AcknowledgedAt = start
	return &History{Start: start, Streams: []*Stream{stream}, Observations: []Observation{
		{
			Snapshot: "first", Signal: "logs", Epoch: 1, RecordCounts: map[string][]int{"a": {5, 0, 5}, "b": {5, 0, 5}},
			Claims: []Claim{{Service: "orders", Host: "a", End: start.Add(time.Second)}},
		},
		{
			Snapshot: "final", Signal: "logs", Epoch: 3, RecordCounts: map[string][]int{"a": {5, 5, 5}, "b": {5, 5, 5}},
			IsFinal: true,
		},
		{Signal: "logs", RecordCounts: map[string][]int{"a": {5, 5}, "b": {5, 5}}},
	}}
}

func delayByRefusals(history *History, urls ...string) {
	refusedAt := history.Start.Add(ReorderBound - time.Second)
	for _, url := range urls {
		history.Refusals = append(history.Refusals, Refusal{"logs", url, 3, refusedAt, refusedAt})
	}
	history.Streams[0].Batches[1].AcknowledgedAt = refusedAt.Add(ReorderBound)
}

func TestCheck(t *testing.T) {
	testCases := []struct {
		name     string
		modify   func(history *History, first, final *Observation)
		expected []ViolationKind
	}{
		{"valid history", func(*History, *Observation, *Observation) {}, nil},
		{"window spans an overtaken batch", func(history *History, first, _ *Observation) {
			first.Claims[0].End = history.Start.Add(1001 * time.Millisecond)
		}, []ViolationKind{FalseCompleteness}},
		{"current host covers for a late one", func(_ *History, first, _ *Observation) {
			first.Claims[0].Host = ""
		}, []ViolationKind{FalseCompleteness}},
		{"batch arrives beyond the bound", func(history *History, first, _ *Observation) {
			first.Claims[0].Host = ""
			history.Streams[0].Batches[1].AcknowledgedAt = history.Start.Add(ReorderBound + 1)
		}, nil},
		{"late host starts with a backfill", func(history *History, first, _ *Observation) {
			first.Claims[0].Host = ""
			history.Streams[0].Batches[0].AcknowledgedAt = history.Start.Add(12 * time.Second)
		}, []ViolationKind{FalseCompleteness}},
		{"batch arrives within the bound of an outage", func(history *History, first, _ *Observation) {
			first.Claims[0].Host = ""
			delayByRefusals(history, "node-1", "node-2")
		}, []ViolationKind{FalseCompleteness}},
		{"batch is refused by one node", func(history *History, first, _ *Observation) {
			first.Claims[0].Host = ""
			delayByRefusals(history, "node-1", "node-1")
		}, nil},
		{"known instance has not sent its first logs", func(history *History, first, _ *Observation) {
			first.Claims[0].Host, first.RecordCounts = "", map[string][]int{}
			history.Observations = append(history.Observations,
				Observation{Snapshot: "first", Signal: "traces", RecordCounts: map[string][]int{"a": {5}}})
		}, []ViolationKind{FalseCompleteness}},
		{"final snapshot lacks a batch", func(_ *History, first, final *Observation) {
			final.RecordCounts = first.RecordCounts
		}, []ViolationKind{LostBatch}},
		{"retry is stored again", func(_ *History, _, final *Observation) {
			final.RecordCounts["a"][1] = 10
		}, []ViolationKind{DuplicateRecords}},
		{"batch lacks one host", func(_ *History, first, _ *Observation) {
			first.RecordCounts["a"][1] = 5
		}, []ViolationKind{PartialBatch}},
		{"later epoch lacks a batch", func(_ *History, first, _ *Observation) {
			first.Epoch = 4
		}, []ViolationKind{RegressedSnapshot}},
		{"snapshot skips an acknowledged batch", func(history *History, _, _ *Observation) {
			history.Streams[0].Batches[2].SentAt = history.Start.Add(ReorderBound + 1)
		}, []ViolationKind{PrefixHole}},
		{"read without a snapshot skips an acknowledged batch", func(history *History, _, _ *Observation) {
			history.Streams[0].Batches[1].SentAt = history.Start.Add(1)
			history.Observations[2].RecordCounts = map[string][]int{"a": {0, 5}, "b": {0, 5}}
		}, []ViolationKind{PrefixHole}},
		{"repeated read differs", func(history *History, _, _ *Observation) {
			history.Repeats = []Repeat{{}, {FirstBody: "1", RepeatedBody: "2"}}
		}, []ViolationKind{ChangedRead}},
		{"no final snapshot", func(_ *History, _, final *Observation) {
			final.IsFinal = false
		}, []ViolationKind{FailedRequest}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			history := buildHistory()
			testCase.modify(history, &history.Observations[0], &history.Observations[1])
			if report := Check(history); !slices.Equal(slices.Sorted(maps.Keys(report.Violations)), testCase.expected) {
				t.Errorf("expected violations=%v, got report:\n%v", testCase.expected, report)
			}
		})
	}
}
