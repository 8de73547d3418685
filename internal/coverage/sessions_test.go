package coverage

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

// Processes of one host number their batches without X-Source-Id, so all have the host as their source.
func TestAnonymousSessionDoesNotEndWithAnotherOfItsHost(t *testing.T) {
	newSession := func(session, service string, first, last int) sender {
		return newDeclaring("a", model.Logs, first, last).with(func(s *sender) {
			s.session, s.service, s.isAnonymous = session, service, true
		})
	}
	withSource := func(s sender) sender { return s.with(func(s *sender) { s.isAnonymous = false }) }
	stalled, restarted := newSession("1", "ledger", 0, 1900), newSession("2", "ledger", 1910, endOfTests)
	otherService := newSession("3", "mail", 1910, endOfTests)
	const unaccounted, lagging, covered = "logs:unaccounted@1900 unaccounted(a@1900)", "logs:lagging@1900 lagging(a@1900)", "logs:covered"
	checkCompleteness(t, []completenessCase{
		{"another service starts", []sender{stalled, otherService}, 2100, lagging},
		{"another worker runs", []sender{stalled, newSession("2", "ledger", 500, endOfTests)}, 2100, unaccounted},
		{"an agent starts", []sender{stalled, withSource(otherService)}, 2100, unaccounted},
		{"a process starts beside an agent", []sender{withSource(stalled), otherService}, 2100, lagging},
		{"it restarts", []sender{stalled, restarted}, 2100, unaccounted},
		{"it closes and restarts", []sender{stalled.with(func(s *sender) { s.isClosed = true }), restarted}, 2100, covered},
		{"it restarts with a source", []sender{stalled, withSource(restarted)}, 2100, covered},
		{"it restarts without one", []sender{withSource(stalled), restarted}, 2100, covered},
		{
			"another service stalls",
			[]sender{newSession("2", "mail", 500, 1900), newSession("1", "ledger", 0, endOfTests)}, 2100, covered,
		},
	})
}

func TestSignalsOfAnAnonymousSessionAreOneProcess(t *testing.T) {
	newStream := func(session, service string, signal model.Signal, first, last int) sender {
		return newDeclaring("a", signal, first, last).with(func(s *sender) {
			s.session, s.service, s.isAnonymous = session, service, true
		})
	}
	traces, endedTraces := newStream("1", "ledger", model.Traces, 0, endOfTests), newStream("1", "ledger", model.Traces, 0, 1900)
	logs, otherLogs := newStream("1", "ledger", model.Logs, 0, 1900), newStream("1", "mail", model.Logs, 0, 1900)
	newTraces := newStream("2", "ledger", model.Traces, 1910, endOfTests)
	newLogs := newStream("2", "ledger", model.Logs, 1910, endOfTests)
	const stopped = "traces:unaccounted@1900 unaccounted(a@1900) logs:unaccounted@1900 unaccounted(a@1900)"
	const stalled = "traces:covered logs:lagging@1900 lagging(a@1900)"
	checkCompleteness(t, []completenessCase{
		{"it has logged only for another service", []sender{traces, otherLogs}, 2130, stalled},
		{"another worker starts", []sender{traces, logs, newTraces, newLogs}, 2130, stalled},
		{"it restarts", []sender{endedTraces, logs, newTraces, newLogs}, 2130, stopped},
		{
			"it restarts with metrics",
			[]sender{newStream("1", "ledger", model.Metrics, 0, 1900), newStream("2", "ledger", model.Metrics, 1910, endOfTests)},
			2130, "metrics:unaccounted@1900 unaccounted(a@1900)",
		},
		{"it restarts without logs", []sender{endedTraces, otherLogs, newTraces}, 2130, stopped},
	})
}

func TestLateBatchOfAFormerSessionHidesNoStall(t *testing.T) {
	stalled := newDeclaring("a", model.Logs, 1800, 1900).with(func(s *sender) { s.session = "current" })
	former := newDeclaring("a", model.Logs, 1790, 1790).with(func(s *sender) { s.isClosed = true })
	checkCompleteness(t, []completenessCase{
		{"it arrives late", []sender{stalled, former.withReceiveTime(1890)}, 2100, "logs:lagging@1900 lagging(a@1900)"},
		{"a successor overlaps briefly", []sender{stalled, newDeclaring("a", model.Logs, 1885, endOfTests)}, 2100, "logs:covered"},
	})
}

func TestSessionThatRunsBesideItsSuccessorDoesNotEndWithIt(t *testing.T) {
	newSession := func(session string, first, last int) sender {
		return newDeclaring("a", model.Logs, first, last).with(func(s *sender) { s.session = session })
	}
	earlier, successor := newSession("1", 0, 1900), newSession("2", 1860, endOfTests)
	checkCompleteness(t, []completenessCase{
		{"it stalls", []sender{earlier, successor}, 2200, "logs:unaccounted@1900 unaccounted(a@1900)"},
		{"it delivers its backlog", []sender{earlier, newSession("1", 1910, 2050).withReceiveTime(2150), successor}, 2200, "logs:covered"},
		{"it closes", []sender{earlier.with(func(s *sender) { s.isClosed = true }), successor}, 2200, "logs:covered"},
		{"only its backlog follows that start", []sender{newSession("1", 0, 1850).withDelay(50), successor}, 2200, "logs:covered"},
		{"a third session follows both", []sender{earlier, newSession("2", 1860, 1900), newSession("3", 1910, endOfTests)}, 2200, "logs:covered"},
	})
}

func TestEarlierRestoredSessionsStayDistinct(t *testing.T) {
	newSession := func(session, service string, first, last int) sender {
		return newDeclaring("a", model.Logs, first, last).with(func(s *sender) { s.session, s.service = session, service })
	}
	histories := buildLogs([]sender{
		newSession("1", "ledger", 0, 1500), newSession("2", "ledger", 1510, 1800), newSession("3", "ledger", 1900, endOfTests),
	})
	restoredCount := countHeaders(histories[0], getTime(1900))
	log := &histories[0]
	log.Base, log.Headers = log.Base.Advance(log.Headers, uint64(restoredCount)), log.Headers[restoredCount:]
	for key, stream := range log.Base.Streams {
		stream.FirstIndex = map[string]uint64{"3": 1}[key.Session]
	}
	cluster := newTestCluster(t, 1, histories)
	snapshot := cluster.sealEpoch(getTime(2100))
	for range 30 { // The order of a map must not select one of them.
		cluster.services[0].ClearCaches()
		const expected = "logs:unaccounted@1800 unaccounted(a@1800)"
		if actual := formatCoverage(getWindowCoverage(t, cluster.services[0], snapshot, "ledger")); actual != expected {
			t.Fatalf("coverage is %q, expected %q", actual, expected)
		}
	}
}

// The streams of a backup have one FirstIndex.
func TestRestoredStreamsAreDistinct(t *testing.T) {
	newSession := func(session string, last int) sender {
		return newDeclaring("a", model.Logs, 0, last).with(func(s *sender) { s.session, s.isAnonymous = session, true })
	}
	logs, metrics := newDeclaring("a", model.Logs, 0, endOfTests), newDeclaring("a", model.Metrics, 0, endOfTests)
	for name, testCase := range map[string]struct {
		senders  []sender
		expected string
	}{
		"signals":  {[]sender{newDeclaring("a", model.Logs, 0, 1900), metrics}, "metrics:covered logs:lagging@1900 lagging(a@1900)"},
		"sources":  {[]sender{logs, newDeclaring("b", model.Logs, 0, endOfTests)}, "logs:covered"},
		"sessions": {[]sender{newSession("1", 1900), newSession("2", endOfTests)}, "logs:unaccounted@1900 unaccounted(a@1900)"},
	} {
		histories := buildLogs(testCase.senders)
		const restoredCount = 10
		log := &histories[0]
		log.Base, log.Headers = log.Base.Advance(log.Headers, restoredCount), log.Headers[restoredCount:]
		for _, stream := range log.Base.Streams {
			stream.FirstIndex = 1
		}
		cluster := newTestCluster(t, 3, histories)
		coverages := getWindowCoverage(t, cluster.services[1], cluster.sealEpoch(getTime(2100)), "ledger")
		if actual := formatCoverage(coverages); actual != testCase.expected {
			t.Errorf("%s: coverage is %q, expected %q", name, actual, testCase.expected)
		}
	}
}
