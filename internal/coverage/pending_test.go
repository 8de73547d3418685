package coverage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// Host b has carried only tax. A pod of ledger can have started there.
func TestWindowWaitsForTheStreamsOfOtherServices(t *testing.T) {
	other := newDeclaring("b", model.Logs, 0, endOfTests).with(func(s *sender) { s.service = "tax" })
	stalled := other.with(func(s *sender) { s.last = 1900 })
	newEnd := func(second int) *shard.Command {
		return &shard.Command{Tenant: "tenant", RetiredSource: "b", EndTime: getTime(second), IsLifecycleFact: true}
	}
	complete, late, silent := [3]string{"complete", "complete", "complete"}, [3]string{"not_yet_due", "complete", "complete"},
		[3]string{"not_yet_due", "estimated", "estimated"}
	for name, testCase := range map[string]struct {
		senders  []sender
		command  *shard.Command
		expected [3]string // At seconds 2010, 2130 and 2400.
	}{
		"on time":                 {[]sender{other}, nil, complete},
		"15 s late":               {[]sender{other.withDelay(15)}, nil, late},
		"90 s late":               {[]sender{other.withDelay(90)}, nil, late},
		"200 s late":              {[]sender{other.withDelay(200)}, nil, [3]string{"not_yet_due", "estimated", "complete"}},
		"without any service":     {[]sender{other.with(func(s *sender) { s.isHeartbeat = true }).withDelay(40)}, nil, late},
		"silent":                  {[]sender{stalled}, nil, silent},
		"ended with a backlog":    {[]sender{stalled}, newEnd(2000), silent},
		"ended on time":           {[]sender{stalled}, newEnd(1905), silent},
		"ended before the window": {[]sender{other.with(func(s *sender) { s.last = 1500 })}, newEnd(1590), complete},
		"closed":                  {[]sender{stalled.with(func(s *sender) { s.isClosed = true })}, nil, complete},
		"restarted":               {[]sender{stalled, other.with(func(s *sender) { s.first, s.session = 1910, "new" })}, nil, silent},
		"one process":             {[]sender{stalled.with(func(s *sender) { s.isAnonymous = true })}, nil, complete},
		"another signal":          {[]sender{stalled.with(func(s *sender) { s.signal = model.Traces })}, nil, complete},
	} {
		logs := buildLogs([]sender{newDeclaring("a", model.Logs, 0, endOfTests)})
		logs[2] = buildLogs(testCase.senders)[0]
		cluster := newTestCluster(t, 3, logs)
		if testCase.command != nil {
			cluster.insertCommand(2, testCase.command.EndTime, testCase.command)
		}
		for index, second := range []int{2010, 2130, 2400} {
			snapshot, expected := cluster.sealEpoch(getTime(second)), testCase.expected[index]
			if actual := cluster.readCoverage(model.Logs, 1700, 2000); actual != expected {
				t.Errorf("%s: coverage=%s at second=%d, expected %s", name, actual, second, expected)
			}
			if actual := cluster.readCoverage(model.Logs, 1600, 1800); actual != "complete" {
				t.Errorf("%s: coverage=%s at second=%d before all watermarks", name, actual, second)
			}
			isListed := slices.ContainsFunc(getWindowCoverage(t, cluster.services[0], snapshot), func(coverage Coverage) bool {
				return coverage.Service == "ledger" && (!coverage.Complete || coverage.IsEstimated)
			})
			if isListed != (expected != "complete") {
				t.Errorf("%s: a request for all services has is_listed=%t at second=%d", name, isListed, second)
			}
		}
	}
}

// The window of ledger ends at second 2380, and the epoch is sealed at second 2400.
func TestOnlyADeliveringStreamDelaysOtherServices(t *testing.T) {
	newHost := func(name string, last int) sender {
		return newDeclaring(name, model.Logs, 0, last).with(func(s *sender) { s.service = "tax" })
	}
	var deadHosts []sender
	for last := 1000; last <= 2200; last += 10 {
		deadHosts = append(deadHosts, newHost(fmt.Sprint("dead-", last), last).with(func(s *sender) { s.first = last - 20 }))
	}
	type outcome struct{ coverage, lateSource, silentSource string }
	for name, testCase := range map[string]struct {
		senders  []sender
		expected outcome
	}{
		"on time":          {[]sender{newHost("b", endOfTests)}, outcome{"complete", "", ""}},
		"60 s late":        {[]sender{newHost("b", endOfTests).withDelay(60)}, outcome{"not_yet_due", "b", ""}},
		"300 s late":       {[]sender{newHost("b", endOfTests).withDelay(300)}, outcome{"not_yet_due", "b", ""}},
		"silent for 110 s": {[]sender{newHost("b", 2290)}, outcome{"not_yet_due", "b", ""}},
		"silent for 130 s": {[]sender{newHost("b", 2270)}, outcome{"estimated", "", "b"}},
		"closed":           {[]sender{newHost("b", 2270).with(func(s *sender) { s.isClosed = true })}, outcome{"complete", "", ""}},
		"many are silent":  {append(slices.Clone(deadHosts), newHost("b", endOfTests)), outcome{"estimated", "", "dead-2200"}},
		"silent and late":  {append(slices.Clone(deadHosts), newHost("b", endOfTests).withDelay(60)), outcome{"not_yet_due", "b", "dead-2200"}},
	} {
		cluster := newSenderCluster(t, append(testCase.senders, newDeclaring("a", model.Logs, 0, endOfTests)))
		snapshot := cluster.sealEpoch(getTime(2400))
		coverages, err := cluster.services[0].GetWindowCoverage(t.Context(), snapshot, []string{"ledger"},
			model.TimeRange{Start: getTime(2300), End: getTime(2380)})
		if err != nil {
			t.Fatal(err)
		}
		entry := coverages[0]
		actual := outcome{cluster.readCoverage(model.Logs, 2300, 2380), entry.LateSource, entry.SilentSource}
		if actual != testCase.expected || !entry.Complete && (len(entry.NotYetDue) != 1 || entry.NotYetDue[0].Source != "b") {
			t.Errorf("%s: outcome=%+v not_yet_due=%v, expected %+v", name, actual, entry.NotYetDue, testCase.expected)
		}
	}
}

func TestEmptyBatchKeepsALateSourceLagging(t *testing.T) {
	newHeartbeats := func(first, delay int) sender {
		return newDeclaring("a", model.Logs, first, endOfTests).withDelay(delay).with(func(s *sender) { s.isHeartbeat = true })
	}
	records := newDeclaring("a", model.Logs, 0, 1500)
	heldRecords := records.with(func(s *sender) { s.hold = 50 })
	for name, testCase := range map[string]struct {
		senders  []sender
		sealedAt int
		expected string
	}{
		"45 s late":                   {[]sender{records.withDelay(45), newHeartbeats(1510, 45)}, 1560, "lagging"},
		"45 s late for minutes":       {[]sender{records.withDelay(45), newHeartbeats(1510, 45)}, 2000, "lagging"},
		"150 s late":                  {[]sender{records.withDelay(150), newHeartbeats(1510, 150)}, 1700, "lagging"},
		"it has caught up":            {[]sender{records.withDelay(45), newHeartbeats(1550, 0)}, 1560, "current"},
		"its records were on time":    {[]sender{records, newHeartbeats(1510, 45)}, 1560, "current"},
		"it holds its watermark back": {[]sender{heldRecords.withDelay(45), newHeartbeats(1510, 50)}, 1560, "current"},
		"it holds it only while idle": {[]sender{records.withDelay(45), newHeartbeats(1550, 0).with(func(s *sender) { s.hold = 120 })}, 1680, "current"},
	} {
		cluster := newSenderCluster(t, testCase.senders)
		cluster.sealEpoch(getTime(testCase.sealedAt))
		if page := listOrigins(t, cluster.services[0]); page.Counts[testCase.expected] != 1 {
			t.Errorf("%s: counts=%v, expected state=%s", name, page.Counts, testCase.expected)
		}
	}
}

// A rule that names its service waits for CoveredByOwnOrigins. Host b is 50 s late.
func TestLateStreamDelaysOnlyTheRulesOfItsService(t *testing.T) {
	for service, isDelayExpected := range map[string]bool{"tax": false, "ledger": true} {
		cluster := newSenderCluster(t, []sender{
			newDeclaring("a", model.Logs, 0, endOfTests),
			newDeclaring("b", model.Logs, 0, endOfTests).withDelay(50).with(func(s *sender) { s.service = service }),
		})
		window := model.TimeRange{Start: getTime(2300), End: getTime(2380)}
		coverages, err := cluster.services[0].GetWindowCoverage(t.Context(), cluster.sealEpoch(getTime(2400)), []string{"ledger"}, window)
		if err != nil {
			t.Fatal(err)
		}
		if entry := coverages[0]; entry.Complete || (entry.CoveredByOwnOrigins < window.End) != isDelayExpected {
			t.Errorf("service=%s of the late host gives coverage=%+v, expected is_delayed=%t", service, entry, isDelayExpected)
		}
	}
}

// The epoch is sealed at second 2400, and the window of ledger ends at windowEnd.
func TestLateStreamIsNamedWhileItDelivers(t *testing.T) {
	other := newDeclaring("b", model.Logs, 0, endOfTests).with(func(s *sender) { s.service = "tax" })
	for name, testCase := range map[string]struct {
		sender     sender
		windowEnd  int
		isExpected bool
	}{
		"on time":              {other, 2400, false},
		"60 s late":            {other.withDelay(60), 2380, true},
		"after the window":     {other.withDelay(60), 2300, false},
		"in an estimated time": {other.withDelay(300), 2200, true},
		"silent":               {other.with(func(s *sender) { s.last = 2100 }), 2200, false},
		"of the service":       {newDeclaring("b", model.Logs, 0, endOfTests).withDelay(60), 2380, false},
	} {
		cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests), testCase.sender})
		window := model.TimeRange{Start: getTime(2000), End: getTime(testCase.windowEnd)}
		coverages, err := cluster.services[0].GetWindowCoverage(t.Context(), cluster.sealEpoch(getTime(2400)), []string{"ledger"}, window)
		if err != nil {
			t.Fatal(err)
		}
		if stream := coverages[0].LateStream; (stream.Source == "b" && window.Contains(stream.Watermark)) != testCase.isExpected {
			t.Errorf("%s: late_stream=%+v, expected is_named=%t", name, stream, testCase.isExpected)
		}
	}
}

// Host b is 50 s late, and more services are on time than a request for all services lists.
func TestOwnCoverageWaitsOnlyForTheOriginsOfTheService(t *testing.T) {
	senders := []sender{newDeclaring("b", model.Logs, 2000, endOfTests).withDelay(50).with(func(s *sender) { s.service = "tax" })}
	for index := range 2 * maxTimelySignals * shard.PartitionCount {
		name := fmt.Sprint("punctual-", index)
		senders = append(senders, newDeclaring(name, model.Logs, 2200, 2400).with(func(s *sender) { s.service = name }))
	}
	cluster := newSenderCluster(t, senders)
	snapshot, window := cluster.sealEpoch(getTime(2400)), model.TimeRange{Start: getTime(2300), End: getTime(2380)}
	for _, services := range [][]string{nil, {"punctual-0", "tax"}} {
		coverages, err := cluster.services[0].GetOwnCoverage(t.Context(), snapshot, services, window)
		if err != nil || len(coverages) < 2 {
			t.Fatalf("services=%q: coverages=%+v, error=%v", services, coverages, err)
		}
		for _, entry := range coverages {
			isPunctual := entry.Service != "tax"
			if entry.Complete != isPunctual || entry.OmittedCount > 0 || !window.Contains(entry.PendingFrom) ||
				(entry.LateSource == "b") != isPunctual {
				t.Errorf("services=%q: coverage=%+v, expected complete=%t", services, entry, isPunctual)
			}
		}
	}
}
