package coverage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

type endKind string

const (
	endedByFact            endKind = "fact"
	endedByMarker          endKind = "staleness marker"
	streamEndedByFact      endKind = "fact about a stream"
	streamEndedBySuccessor endKind = "newer session"
)

// endScenario is an instance that runs until endSecond beside a healthy one. Its last backlogSeconds of records arrive
// at deliverySecond, and the others after delaySeconds.
type endScenario struct {
	kind                                                      endKind
	signal                                                    model.Signal
	endSecond, backlogSeconds, delaySeconds, deliverySecond   int
	intervalSeconds, scrapeSeconds, factDelay, sparseInterval int
}

func (e endScenario) buildCluster(t *testing.T) *testCluster {
	const firstSecond = 600
	healthy, ending := newRelayed("b", e.signal, firstSecond, endOfTests), newRelayed("a", e.signal, firstSecond, e.endSecond)
	if e.kind == streamEndedByFact || e.kind == streamEndedBySuccessor {
		healthy, ending = newDeclaring("b", e.signal, firstSecond, endOfTests), newDeclaring("a", e.signal, firstSecond, e.endSecond)
	}
	ending = ending.withInterval(e.intervalSeconds).withDelay(e.delaySeconds)
	backlog := ending.withReceiveTime(e.deliverySecond)
	ending.last -= e.backlogSeconds
	backlog.first = ending.last + 1
	senders := []sender{healthy, ending, backlog}
	if e.sparseInterval > 0 && !ending.isDeclared && e.signal != model.Logs {
		senders = append(senders, newRelayed("a", model.Logs, firstSecond, ending.last).withInterval(e.sparseInterval))
	}
	switch e.kind {
	case endedByMarker:
		target := newTarget("a", "prometheus", firstSecond, e.endSecond+e.scrapeSeconds).withInterval(e.scrapeSeconds)
		senders = append(senders, target.with(func(s *sender) { s.isStale = true }))
	case streamEndedBySuccessor:
		senders = append(senders, newDeclaring("a", e.signal, e.endSecond+2, endOfTests).with(func(s *sender) { s.session = "new" }))
	case endedByFact, streamEndedByFact:
	}
	cluster := newSenderCluster(t, senders)
	switch e.kind {
	case endedByFact:
		cluster.insertFacts(newFact("a", progress.FactEnded, e.endSecond))
	case streamEndedByFact:
		cluster.insertCommand(0, getTime(e.endSecond+e.factDelay),
			&shard.Command{Tenant: "tenant", RetiredSource: "a", EndTime: getTime(e.endSecond), IsLifecycleFact: true})
	case endedByMarker, streamEndedBySuccessor:
	}
	return cluster
}

func (c *testCluster) readCoverage(signal model.Signal, startSecond, endSecond int) string {
	c.t.Helper()
	snapshot, err := c.state.GetNewestSnapshot("tenant", 0)
	if err != nil {
		c.t.Fatal(err)
	}
	window := model.TimeRange{Start: getTime(startSecond), End: getTime(endSecond)}
	result, err := c.services[0].GetReadCoverage(c.t.Context(), snapshot, signal, []string{"ledger"}, window)
	if err != nil {
		c.t.Fatal(err)
	}
	return result.String()
}

func isCovered(coverage string) bool { return coverage == "complete" || coverage == "estimated" }

func TestNoEndCoversABacklogAndEveryEndCoversADeliveredOne(t *testing.T) {
	kinds := []endKind{endedByFact, endedByMarker, streamEndedByFact, streamEndedBySuccessor}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		scenario := endScenario{
			kind: kinds[seed%4], signal: []model.Signal{model.Logs, model.Traces}[random.IntN(2)],
			endSecond: 1900 + random.IntN(60), deliverySecond: 2600, intervalSeconds: []int{1, 2, 5}[random.IntN(3)],
			scrapeSeconds: []int{10, 15, 30, 60}[random.IntN(4)], factDelay: random.IntN(100),
			sparseInterval: []int{0, 200, 5000}[random.IntN(3)],
		}
		if random.IntN(3) > 0 {
			scenario.backlogSeconds = 150 + random.IntN(200)
			scenario.delaySeconds = []int{0, 40, scenario.backlogSeconds}[random.IntN(3)]
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cluster, endSecond := scenario.buildCluster(t), scenario.endSecond
			for second := endSecond; second < scenario.deliverySecond; second += 1 + random.IntN(100) {
				cluster.sealEpoch(getTime(second))
				actual := cluster.readCoverage(scenario.signal, endSecond-100, endSecond-10)
				if scenario.backlogSeconds > 0 && isCovered(actual) {
					t.Fatalf("%+v: coverage=%s at second=%d lacks the backlog", scenario, actual, second)
				}
				if second < endSecond+scenario.delaySeconds+400 {
					continue
				}
				if later := cluster.readCoverage(scenario.signal, endSecond+70, endSecond+130); !isCovered(later) {
					t.Fatalf("%+v: coverage=%s at second=%d after the end", scenario, later, second)
				}
				if scenario.backlogSeconds == 0 && !isCovered(actual) {
					t.Fatalf("%+v: coverage=%s at second=%d without a backlog", scenario, actual, second)
				}
			}
			cluster.sealEpoch(getTime(scenario.deliverySecond + 200))
			if actual := cluster.readCoverage(scenario.signal, endSecond-100, endSecond+100); !isCovered(actual) {
				t.Errorf("%+v: coverage=%s after the delivery", scenario, actual)
			}
		})
	}
}

func TestOnlyAClosingBatchCompletesTheLastSecondsOfAStream(t *testing.T) {
	open, successor := newDeclaring("a", model.Logs, 0, 1900), newDeclaring("a", model.Logs, 1910, endOfTests)
	successor.session = "new"
	fact := &shard.Command{Tenant: "tenant", RetiredSource: "a", EndTime: getTime(1910), IsLifecycleFact: true}
	retirement := &shard.Command{Tenant: "tenant", RetiredSource: "a", EndTime: getTime(2000), RetiredDelivery: getTick(2000)}
	closed := open.with(func(s *sender) { s.isClosed = true })
	for name, testCase := range map[string]struct {
		senders  []sender
		command  *shard.Command
		expected [3]string // Before, at and after the end.
	}{
		"closing batch":      {[]sender{closed}, nil, [3]string{"complete", "complete", "complete"}},
		"fact after that":    {[]sender{closed}, fact, [3]string{"complete", "complete", "complete"}},
		"retired after it":   {[]sender{closed}, retirement, [3]string{"complete", "complete", "complete"}},
		"newer session":      {[]sender{open, successor}, nil, [3]string{"complete", "estimated", "complete"}},
		"fact":               {[]sender{open}, fact, [3]string{"complete", "estimated", "complete"}},
		"retirement":         {[]sender{open}, retirement, [3]string{"complete", "estimated", "complete"}},
		"it ran on":          {[]sender{newDeclaring("a", model.Logs, 0, 2020)}, fact, [3]string{"complete", "complete", "lagging"}},
		"no end":             {[]sender{open}, nil, [3]string{"complete", "lagging", "lagging"}},
		"retired with stall": {[]sender{newDeclaring("a", model.Logs, 0, 1850)}, retirement, [3]string{"complete", "estimated", "complete"}},
	} {
		cluster := newSenderCluster(t, append(testCase.senders, newDeclaring("b", model.Logs, 0, endOfTests)))
		if testCase.command != nil {
			cluster.insertCommand(0, testCase.command.EndTime, testCase.command)
		}
		cluster.sealEpoch(getTime(2300))
		for index, start := range []int{1700, 1850, 2010} {
			if actual := cluster.readCoverage(model.Logs, start, start+100); actual != testCase.expected[index] {
				t.Errorf("%s: coverage=%s from second=%d, expected %s", name, actual, start, testCase.expected[index])
			}
		}
	}
}

// An investigation accepts the stops of a service unless their traffic exceeds its bound.
func TestBacklogOfOneStreamIsAMeasuredStop(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, 1900), newDeclaring("a", model.Traces, 0, 2000)})
	cluster.insertCommand(0, getTime(2001), &shard.Command{Tenant: "tenant", RetiredSource: "a", EndTime: getTime(2001), IsLifecycleFact: true})
	coverages := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2300)), "ledger")
	if actual := formatCoverage(coverages); actual != "traces:covered logs:unaccounted@1900 unaccounted(a@1900)" || len(coverages[1].Stops) != 1 {
		t.Errorf("coverages=%+v, expected one stop of the logs", coverages)
	}
}

func TestHeartbeatsHideNoBacklogFromAnEnd(t *testing.T) {
	newHeartbeats := func(first, last int) sender {
		return newDeclaring("a", model.Logs, first, last).with(func(s *sender) { s.isHeartbeat = true })
	}
	records := newDeclaring("a", model.Logs, 0, 1800)
	for name, testCase := range map[string]struct {
		senders  []sender
		expected string
	}{
		"a part of the backlog": {[]sender{records, newHeartbeats(1810, 1820).withReceiveTime(1900)}, "unaccounted"},
		"an idle agent": {
			[]sender{records, newHeartbeats(1800, 1800).withReceiveTime(1820), newHeartbeats(1800, 1800).withReceiveTime(1840),
				newHeartbeats(1800, 1850).withDelay(60)}, "estimated",
		},
		"it has caught up": {[]sender{newDeclaring("a", model.Logs, 0, 1600), newHeartbeats(1650, 1850).withDelay(60)}, "estimated"},
	} {
		cluster := newSenderCluster(t, testCase.senders)
		cluster.insertCommand(0, getTime(1911), &shard.Command{Tenant: "tenant", RetiredSource: "a", EndTime: getTime(1910), IsLifecycleFact: true})
		cluster.sealEpoch(getTime(2200))
		if actual := cluster.readCoverage(model.Logs, 1860, 1900); actual != testCase.expected {
			t.Errorf("%s: coverage=%s, expected %s", name, actual, testCase.expected)
		}
	}
}

func TestRunningFactOpensAnEndedStream(t *testing.T) {
	ended, running := newFact("a", progress.FactEnded, 1905), newFact("a", progress.FactRunning, 1920)
	for expected, facts := range map[string][]progress.Fact{
		"complete":    {newFact("a", progress.FactRunning, 0), ended},
		"lagging":     {ended, running},
		"unaccounted": {ended, running, newFact("a", progress.FactEnded, 2050)},
	} {
		cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, 1900)})
		cluster.insertCommand(0, ended.Time, &shard.Command{Tenant: "tenant", RetiredSource: "a", EndTime: ended.Time, IsLifecycleFact: true})
		cluster.insertFacts(facts...)
		cluster.sealEpoch(getTime(2200))
		if actual := cluster.readCoverage(model.Logs, 1950, 2000); actual != expected {
			t.Errorf("facts=%+v has coverage=%s, expected %s", facts, actual, expected)
		}
	}
}

func TestSuccessorCoversTheTimeThatItReplays(t *testing.T) {
	for firstSecond, expected := range map[int]string{1810: "complete", 1900: "unaccounted", 100: "unaccounted"} {
		successor := newDeclaring("a", model.Logs, 1910, endOfTests).with(func(s *sender) { s.session = "new" })
		replay := successor.with(func(s *sender) { s.first, s.last = firstSecond, firstSecond }).withReceiveTime(1905)
		cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, 1800), replay, successor})
		cluster.sealEpoch(getTime(2200))
		if actual := cluster.readCoverage(model.Logs, 1830, 1890); actual != expected {
			t.Errorf("first_second=%d has coverage=%s, expected %s", firstSecond, actual, expected)
		}
	}
}
