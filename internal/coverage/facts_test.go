package coverage

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

func newFact(name string, kind progress.FactKind, second int) progress.Fact {
	return progress.Fact{Name: []byte(name), Kind: kind, Time: getTime(second)}
}

// newScrape returns the fact of a successful scrape of a target with a name of progress.TargetHashBytes.
func newScrape(target string, second int) progress.Fact {
	name := progress.FormatScrapeName(binary.LittleEndian.Uint64([]byte(target)), getTime(second))
	return newFact(string(name), progress.FactScraped, second)
}

// insertFacts adds each fact to a log at its own time.
func (c *testCluster) insertFacts(facts ...progress.Fact) {
	for _, fact := range facts {
		builder := progress.NewBuilder()
		builder.AddFact(fact, getTick(int(getSeconds(fact.Time))))
		c.insertCommand(1, fact.Time, &shard.Command{Transfers: []shard.Transfer{{Tenant: "tenant", Origins: builder.Finish()}}})
	}
}

// The instance has its last record at second 1900, and is classified at second 2200.
func TestFactsDecideTheStateOfAStoppedInstance(t *testing.T) {
	const name, ended, running, observed = "node/payments/ledger-0/app/7", progress.FactEnded, progress.FactRunning, progress.FactObserved
	newProcess := func(process string, first, last int) sender {
		return newRelayed("node", model.Traces, first, last).with(func(s *sender) { s.process = process })
	}
	unlisted := newFact("ledger-0"+"target-1", progress.FactUnlisted, 1905)
	restarted, neighbor := newProcess("/payments/ledger-0/app/8", 1920, endOfTests), newProcess("/payments/ledger-1/app/7", 0, endOfTests)
	for caseName, testCase := range map[string]struct {
		facts    []progress.Fact
		other    sender
		expected string
	}{
		"no fact":                 {nil, neighbor, "unaccounted"},
		"its name has ended":      {[]progress.Fact{newFact(name, ended, 1905)}, neighbor, "ended"},
		"its host has ended":      {[]progress.Fact{newFact("node", ended, 1905)}, neighbor, "ended"},
		"its pod has ended":       {[]progress.Fact{newFact("ledger-0", running, 0), newFact("ledger-0", ended, 1905)}, neighbor, "ended"},
		"its container has ended": {[]progress.Fact{newFact("ledger-0/app", progress.FactObservedEnded, 2190), newFact("ledger-0", observed, 2190)}, neighbor, "ended"},
		"other names have ended": {
			[]progress.Fact{newFact("ledger-0/init", ended, 1905), newFact("app", ended, 1905), newFact("ledger-1", ended, 1905)},
			neighbor, "unaccounted",
		},
		"a scrape has lacked it":    {[]progress.Fact{unlisted, newScrape("target-1", 1905), newScrape("target-1", 1915)}, neighbor, "ended"},
		"that scrape has failed":    {[]progress.Fact{unlisted, newScrape("target-1", 1895), newScrape("target-1", 1915)}, neighbor, "unaccounted"},
		"another target is scraped": {[]progress.Fact{unlisted, newScrape("target-2", 1905)}, neighbor, "unaccounted"},
		"it has listed a new pod of its name": {
			[]progress.Fact{unlisted, newScrape("target-1", 1905), newFact("ledger-0", observed, 2190)}, restarted, "ended",
		},
		"the next scrape has it": {
			[]progress.Fact{unlisted, newScrape("target-1", 2190), newFact("ledger-0", observed, 2190)}, neighbor, "lagging",
		},
		"it has later records":         {[]progress.Fact{newFact(name, ended, 1800)}, neighbor, "unaccounted"},
		"it is stated to run":          {[]progress.Fact{newFact("ledger-0", running, 0)}, neighbor, "lagging"},
		"it is observed to run":        {[]progress.Fact{newFact("ledger-0", observed, 2190)}, neighbor, "lagging"},
		"the observations have ceased": {[]progress.Fact{newFact("ledger-0", observed, 2000)}, neighbor, "unaccounted"},
		"a pod of its name has ended":  {[]progress.Fact{newFact("ledger-0", observed, 2190), newFact("ledger-0", ended, 2190)}, neighbor, "lagging"},
		"its pod has a new process":    {[]progress.Fact{newFact("ledger-0", running, 0)}, restarted, "unaccounted"},
		"a new pod has its name":       {[]progress.Fact{newFact("ledger-0", ended, 1905), newFact("ledger-0", running, 1915)}, restarted, "ended"},
		"that one delivers nothing":    {[]progress.Fact{newFact("ledger-0", ended, 1905), newFact("ledger-0", running, 1915)}, neighbor, "lagging"},
	} {
		cluster := newSenderCluster(t, []sender{newProcess(strings.TrimPrefix(name, "node"), 0, 1900), testCase.other})
		cluster.insertFacts(testCase.facts...)
		getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2000))) // The next view is derived.
		coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2200)), "ledger")[0]
		for _, origin := range listOrigins(t, cluster.services[0]).Origins {
			if expected := map[bool]string{false: "current", true: testCase.expected}[origin.Instance == name]; origin.State != expected {
				t.Errorf("%s: origin=%+v, expected state=%s", caseName, origin, expected)
			}
		}
		if coverage.Complete != (testCase.expected == "ended") {
			t.Errorf("%s: coverage=%+v, expected that of state=%s", caseName, coverage, testCase.expected)
		}
	}
}

func TestMarkerOfAnExporterEndsOnlyTheSeriesThatItHasDescribed(t *testing.T) {
	newSeries := func(target string, signal model.Signal, first, last int) sender {
		return newRelayed("pod", signal, first, last).with(func(s *sender) { s.process = "/shop/" + target })
	}
	for name, testCase := range map[string]struct {
		stopped    sender
		isComplete bool
	}{
		"its series":        {newSeries("old:80@east", model.Metrics, 0, 1900), true},
		"another server's":  {newSeries("old:80@west", model.Metrics, 0, 1900), false},
		"later ones":        {newSeries("old:80@east", model.Metrics, 0, 1950), false},
		"logs of that name": {newSeries("old:80@east", model.Logs, 0, 1900).withInterval(1), false},
	} {
		cluster := newSenderCluster(t, []sender{testCase.stopped, newSeries("new:80@east", model.Metrics, 1910, endOfTests)})
		cluster.insertFacts(newFact("pod", progress.FactObserved, 2190), newFact("old:80@east", progress.FactTargetEnded, 1905))
		cluster.sealEpoch(getTime(2200))
		if actual := cluster.readCoverage(testCase.stopped.signal, 1700, 2000); isCovered(actual) != testCase.isComplete {
			t.Errorf("%s: coverage=%s, expected is_covered=%t", name, actual, testCase.isComplete)
		}
	}
}

func TestFirstRecordsOfASignalCanBeLate(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, endOfTests)})
	cluster.sealEpoch(getTime(2040))
	for end, expected := range map[int]string{2000: "not_yet_due", 1920: "estimated"} {
		if actual := cluster.readCoverage(model.Traces, 1700, end); actual != expected {
			t.Errorf("end=%d has coverage=%s, expected %s", end, actual, expected)
		}
	}
}

func TestRecordsOfAnEndedInstanceCanStillBeQueued(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, 1990)})
	cluster.insertFacts(newFact("a", progress.FactEnded, 1995))
	for _, step := range []completenessCase{{sealedAt: 2110, expected: "logs:not_yet_due@1990"}, {sealedAt: 2115, expected: "logs:covered"}} {
		coverages := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(step.sealedAt)), "ledger")
		if actual := formatCoverage(coverages); actual != step.expected {
			t.Errorf("sealed_at=%d has coverage %q, expected %q", step.sealedAt, actual, step.expected)
		}
	}
}

func TestLastPauseOfAnEndedInstanceKeepsTheLatenessBound(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, 1920).withInterval(60)})
	cluster.insertFacts(newFact("a", progress.FactEnded, 1985))
	cluster.sealEpoch(getTime(2060))
	if actual := cluster.readCoverage(model.Logs, 1900, 1985); isCovered(actual) {
		t.Errorf("coverage=%s, but a record of second 1980 can still arrive", actual)
	}
	cluster.sealEpoch(getTime(2400))
	if actual := cluster.readCoverage(model.Logs, 2100, 2200); actual != "estimated" {
		t.Errorf("coverage=%s after the last origin without watermarks, expected estimated", actual)
	}
}

func TestOnlyAnInstanceThatIsKnownToRunLags(t *testing.T) {
	asProcess := func(s sender, process string) sender { return s.with(func(s *sender) { s.process = process }) }
	logs := newRelayed("a", model.Logs, 0, 1900).withInterval(1)
	checkCompleteness(t, []completenessCase{
		{
			"its metrics go on each minute", []sender{logs, newRelayed("a", model.Metrics, 0, endOfTests).withInterval(60)},
			1975, "metrics:not_yet_due@1920 logs:lagging@1900 lagging(a@1900)",
		},
		{
			"its last metrics came with its last logs", []sender{logs, newRelayed("a", model.Metrics, 41, 1901).withInterval(60)},
			1975, "metrics:unaccounted@1901 unaccounted(a@1901) logs:unaccounted@1900 unaccounted(a@1900)",
		},
		{
			"its host sends spans under another name", []sender{logs, asProcess(newRelayed("a", model.Traces, 0, endOfTests), "/7")},
			2200, "traces:covered logs:lagging@1900 lagging(a@1900)",
		},
		{
			"another process of its host has logged for 15 minutes",
			[]sender{asProcess(logs, "/7"), asProcess(newRelayed("a", model.Logs, 1905, endOfTests), "/8")},
			2900, "logs:unaccounted@1900 unaccounted(a/7@1900)",
		},
	})
}

func TestOnlyWatermarksMakeAReadComplete(t *testing.T) {
	inService := func(s sender, service string) sender { return s.with(func(s *sender) { s.service = service }) }
	cluster := newSenderCluster(t, []sender{
		newDeclaring("a", model.Logs, 0, endOfTests), inService(newRelayed("b", model.Logs, 0, endOfTests), "stock"),
		inService(newRelayed("c", model.Traces, 0, 1900), "stopped"),
	})
	snapshot := cluster.sealEpoch(getTime(2200))
	for _, testCase := range []struct {
		signal              model.Signal
		services            []string
		end, expectedEnd    int
		expectedDescription string
	}{
		{model.Logs, []string{"ledger"}, 2000, 2000, "estimated"}, {model.Logs, nil, 2000, 2000, "estimated"},
		{model.Logs, []string{"ledger", "unknown"}, 2000, 2000, "estimated"},
		{model.Logs, []string{"ledger"}, 2300, 2200, "not_yet_due"}, {model.Traces, nil, 2000, 1900, "unaccounted"},
	} {
		window := model.TimeRange{Start: testWindow.Start, End: getTime(testCase.end)}
		actual, err := cluster.services[0].GetReadCoverage(t.Context(), snapshot, testCase.signal, testCase.services, window)
		if err != nil || actual.String() != testCase.expectedDescription || actual.CoveredThrough != getTime(testCase.expectedEnd) {
			t.Errorf("coverage=%#v error=%v, expected %+v", actual, err, testCase)
		}
	}
}

func TestEndOfAnOverdueInstanceAccountsOnlyForLaterWindows(t *testing.T) {
	for _, facts := range [][]progress.Fact{
		{newFact("a", progress.FactEnded, 2000)},
		{newFact("a", progress.FactObserved, 1970), newFact("a", progress.FactObservedEnded, 2000)},
	} {
		cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, 1900).withInterval(1)})
		cluster.insertFacts(facts...)
		snapshot := cluster.sealEpoch(getTime(2300))
		for start, expected := range map[int]string{1990: "logs:unaccounted@1900 unaccounted(a@1900)", 2000: "logs:covered"} {
			window := model.TimeRange{Start: getTime(start), End: getTime(2100)}
			coverages, err := cluster.services[0].GetWindowCoverage(t.Context(), snapshot, []string{"ledger"}, window)
			if actual := formatCoverage(coverages); err != nil || actual != expected {
				t.Errorf("facts=%+v start=%d has coverage %q and error=%v, expected %q", facts, start, actual, err, expected)
			}
		}
		if page := listOrigins(t, cluster.services[0]); page.Counts["ended"] != 1 {
			t.Errorf("facts=%+v has counts=%v, expected an ended origin", facts, page.Counts)
		}
	}
}

func TestPauseOfARestartHidesNoLaterStall(t *testing.T) {
	senders := []sender{newRelayed("a", model.Logs, 0, 1838).withInterval(1), newRelayed("a", model.Logs, 1860, 1900).withInterval(1)}
	checkCompleteness(t, []completenessCase{{"140 s after the stall", senders, 2040, "logs:not_yet_due@1900"}})
}
