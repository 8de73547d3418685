package history

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

var testStream = Stream{Source: "source", Signal: "logs"}

// validHistory names the events of a history without violations. Batch n has 10 records and the checksum 100n.
type validHistory struct {
	sends                                 [3]Event
	repeat, snapshot, read, reread, count Event
	finalSnapshot, finalRead              Event
	extra                                 []Event
}

func createValidHistory() *validHistory {
	createEvent := func(seconds int, event Event) Event {
		event.Start = time.Duration(seconds) * time.Second
		event.End = event.Start + time.Millisecond
		return event
	}
	createSend := func(sequence uint64) *Send {
		return &Send{
			Stream: testStream, Totals: Totals{10, 100 * int64(sequence), sequence},
			WatermarkNanos: int64(sequence), IsAcknowledged: true, AckedSequence: sequence,
		}
	}
	createRead := func(snapshot string, totals Totals) *Read {
		return &Read{
			Snapshot: snapshot, Request: "totals", Digest: "a", Signal: "logs",
			SourceTotals: map[string]Totals{"source": totals},
		}
	}
	h := &validHistory{
		repeat: createEvent(4, Event{Send: createSend(1)}),
		snapshot: createEvent(5, Event{
			Snapshot: &Snapshot{ID: "first", Coverage: []Position{{testStream, 2, 2}}},
		}),
		read:   createEvent(6, Event{Read: createRead("first", Totals{20, 300, 2})}),
		reread: createEvent(7, Event{Read: createRead("first", Totals{20, 300, 2})}),
		count: createEvent(8, Event{
			Read: &Read{Snapshot: "first", Request: "count", Signal: "logs", RecordCount: new(int64(20))},
		}),
		finalSnapshot: createEvent(60, Event{
			Snapshot: &Snapshot{ID: "final", IsFinal: true, Coverage: []Position{{testStream, 3, 3}}},
		}),
		finalRead: createEvent(61, Event{Read: createRead("final", Totals{30, 600, 3})}),
	}
	h.repeat.Send.IsRepeat, h.repeat.Send.IsDuplicate = true, true
	for index := range h.sends {
		h.sends[index] = createEvent(index+1, Event{Send: createSend(uint64(index + 1))})
	}
	return h
}

func (h *validHistory) delaySnapshot() {
	h.snapshot.Start, h.snapshot.End = 14*time.Second, 15*time.Second
}

func TestCheck(t *testing.T) {
	setTotals := func(totals Totals) func(*validHistory) {
		return func(h *validHistory) { h.read.Read.SourceTotals["source"] = totals }
	}
	loseLastBatch := func(h *validHistory) {
		h.finalSnapshot.Snapshot.Coverage[0], h.finalRead.Read.SourceTotals["source"] = Position{testStream, 2, 2},
			Totals{20, 300, 2}
	}
	testCases := []struct {
		name     string
		mutate   func(*validHistory)
		expected Kind // Empty for no violation.
	}{
		{"valid", func(*validHistory) {}, ""},
		{"acknowledged batch is not in the final snapshot", loseLastBatch, LostBatch},
		{"unacknowledged batch is not in the final snapshot", func(h *validHistory) {
			loseLastBatch(h)
			h.sends[2].Send.IsAcknowledged = false
		}, ""},
		{"commit token is ignored",
			func(h *validHistory) { h.snapshot.Snapshot.Required = []Position{{testStream, 3, 0}} }, LostBatch},
		{"sequence is assigned twice", func(h *validHistory) { h.sends[2].Send.AckedSequence = 2 }, LostBatch},
		{"batch is read twice", setTotals(Totals{30, 400, 2}), Duplicate},
		{"batch is counted twice", func(h *validHistory) { *h.count.Read.RecordCount = 30 }, Duplicate},
		{"repeat is stored", func(h *validHistory) { h.repeat.Send.IsDuplicate = false }, Duplicate},
		{"record is missing", setTotals(Totals{19, 290, 2}), PartialBatch},
		{"valid record is rejected", func(h *validHistory) { h.sends[0].Send.RejectedRecords = 1 }, PartialBatch},
		{"first batch is missing", setTotals(Totals{10, 200, 2}), PrefixHole},
		{"duplicate hides a missing batch", setTotals(Totals{20, 400, 2}), PrefixHole},
		{"stream is missing", func(h *validHistory) { h.read.Read.SourceTotals = nil }, PrefixHole},
		{"later batch is visible", setTotals(Totals{30, 600, 3}), BeyondCoverage},
		{"watermark is ahead", func(h *validHistory) { h.snapshot.Snapshot.Coverage[0].WatermarkNanos = 3 },
			WrongCoverage},
		{"batch was never sent", func(h *validHistory) { h.finalSnapshot.Snapshot.Coverage[0].Sequence = 4 },
			WrongCoverage},
		{"later snapshot has less", func(h *validHistory) {
			h.extra = []Event{
				{Start: 9 * time.Second, End: 10 * time.Second, Snapshot: &Snapshot{
					Coverage: []Position{{testStream, 1, 1}},
				}},
			}
		}, RegressedSnapshot},
		{"body differs", func(h *validHistory) { h.reread.Read.Digest = "b" }, ChangedRead},
		{"old batch is not visible", (*validHistory).delaySnapshot, StaleSnapshot},
		{"old batch is not visible during a fault", func(h *validHistory) {
			h.delaySnapshot()
			h.extra = []Event{{Start: 3 * time.Second, End: 12 * time.Second, Fault: &Fault{}}}
		}, ""},
		{"permanent refusal", func(h *validHistory) { h.extra = []Event{{Failure: &Failure{}}} }, FailedRequest},
		{"final snapshot is not read", func(h *validHistory) { h.finalRead = Event{} }, IncompleteHistory},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			h, path := createValidHistory(), filepath.Join(t.TempDir(), "history.jsonl")
			testCase.mutate(h)
			recorder, err := NewRecorder(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, event := range slices.Concat(h.sends[:], h.extra,
				[]Event{h.repeat, h.snapshot, h.read, h.reread, h.count, h.finalSnapshot, h.finalRead}) {
				recorder.Record(event)
			}
			if err := recorder.Close(); err != nil {
				t.Fatal(err)
			}
			events, err := ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			report := Check(events, 10*time.Second)
			if actual := append(report.Violations, Violation{})[0].Kind; actual != testCase.expected {
				t.Errorf("first violation=%q, expected %q\n%s", actual, testCase.expected, report)
			}
		})
	}
}
