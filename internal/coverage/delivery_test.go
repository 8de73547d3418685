package coverage

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestDeliveredThroughFollowsEveryOrigin(t *testing.T) {
	peer := newRelayed("a", model.Traces, 0, endOfTests).withInterval(1)
	newInstance := func(first, last int) sender { return newRelayed("b", model.Traces, first, last).withInterval(1) }
	heartbeats := newDeclaring("b", model.Traces, 1900, endOfTests).with(func(s *sender) { s.isHeartbeat = true })
	for _, testCase := range []struct {
		name     string
		senders  []sender
		expected int64
	}{
		{"timely origins", []sender{newInstance(0, endOfTests)}, 2000},
		{"a timely origin that pauses", []sender{newInstance(0, endOfTests).withInterval(90)}, 2000},
		{"an instance of 20 s has stalled", []sender{newInstance(1940, 1960)}, 1960},
		{"an instance has been late since its start", []sender{newInstance(1950, endOfTests).withDelay(40)}, 1960},
		{
			"an instance logged before its first span",
			[]sender{newInstance(1870, 1960), newRelayed("b", model.Logs, 1825, 1825)}, 1960,
		},
		{"tail sampling", []sender{newInstance(0, endOfTests).withDelay(30)}, 1970},
		{"tail sampling of rare spans", []sender{newInstance(0, endOfTests).withInterval(90).withDelay(30)}, 1970},
		{
			"an agent holds its watermark back",
			[]sender{newDeclaring("b", model.Traces, 0, 1800), heartbeats.withDelay(90)}, 1910,
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := newSenderCluster(t, append(testCase.senders, peer))
			snapshot := cluster.sealEpoch(getTime(2000))
			for _, services := range [][]string{nil, {"ledger"}} {
				coverage := getWindowCoverage(t, cluster.services[0], snapshot, services...)[0]
				if actual := getSeconds(coverage.DeliveredThrough); actual != testCase.expected {
					t.Errorf("services=%q has DeliveredThrough=%d, expected %d", services, actual, testCase.expected)
				}
			}
		})
	}
}

func TestCoverageNeverExceedsADeclaredWatermark(t *testing.T) {
	heartbeats := newDeclaring("b", model.Logs, 1800, 1890).with(func(s *sender) { s.isHeartbeat = true })
	checkCompleteness(t, []completenessCase{{
		"the first metric overtakes the first logs",
		[]sender{
			newDeclaring("a", model.Logs, 0, endOfTests), heartbeats.withDelay(110),
			newDeclaring("b", model.Metrics, 2000, endOfTests),
		},
		2010, "metrics:not_yet_due@1890 logs:not_yet_due@1890",
	}})
}

func TestAnOriginIsMeasuredFromItsOwnFirstRecord(t *testing.T) {
	metrics := newRelayed("a", model.Metrics, 1255, endOfTests)
	checkCompleteness(t, []completenessCase{{
		"continuous logs start after the metrics, and stall",
		[]sender{metrics, newRelayed("a", model.Logs, 1300, 1960).withInterval(1)},
		2130, "metrics:covered logs:lagging@1960 lagging(a@1960)",
	}})
}

func TestUnsentSignalsAreAwaited(t *testing.T) {
	logs, traces := newRelayed("a", model.Logs, 0, endOfTests), newRelayed("b", model.Traces, 0, endOfTests)
	agentTraces := newDeclaring("b", model.Traces, 0, endOfTests)
	heartbeats := newDeclaring("b", model.Logs, 0, 1950).with(func(s *sender) { s.isHeartbeat = true })
	closedTraces := traces.with(func(s *sender) { s.last, s.isClosed, s.sharedShardCount = 1990, true, 0 })
	checkCompleteness(t, []completenessCase{
		{"an old instance has never logged", []sender{logs, traces}, 2095, "traces:not_yet_due@1975 logs:not_yet_due@1975"},
		{"after the lateness bound", []sender{logs, traces}, 2120, "traces:covered logs:covered"},
		{"its service has never logged", []sender{traces}, 2095, "traces:covered logs:not_yet_due@1975"},
		{"its instance has closed", []sender{closedTraces}, 2000, "traces:covered"},
		{"a source declares all its signals", []sender{agentTraces}, 2000, "traces:covered"},
		{
			"an agent cannot deliver the first logs of a service", []sender{agentTraces, heartbeats},
			2400, "traces:covered logs:lagging@1950 lagging(b@1950)",
		},
	})
}

func TestASessionSupersedesOnlyItsOwnSignal(t *testing.T) {
	withSession := func(s sender, session string) sender { return s.with(func(s *sender) { s.session = session }) }
	logs := withSession(newDeclaring("a", model.Logs, 0, 1900), "1")
	directLogs := sender{host: "a", signal: model.Logs, first: 1000, last: 1000, interval: 1}
	checkCompleteness(t, []completenessCase{
		{
			"an agent with a session for each signal is cut off",
			[]sender{logs, withSession(newDeclaring("a", model.Traces, 5, 1900), "2")},
			2100, "traces:lagging@1895 lagging(a@1895) logs:lagging@1900 lagging(a@1900)",
		},
		{
			"a direct batch from the host of an agent", []sender{logs, directLogs},
			2100, "logs:lagging@1900 lagging(a@1900) unaccounted(a@1000)",
		},
	})
}

func TestConvertedOriginIsAwaitedAsContinuous(t *testing.T) {
	origin := progress.New(getTime(1960), getTime(1960), 0)
	origin.AddRecord(getTime(1540), false)
	origin.AssumeNoPause()
	now := clock{Time: getTime(2140), Tick: getTick(2140)}
	if status := now.classifyOrigin(model.Logs, &origin, false); status.state != stateUnaccounted || status.isIdle {
		t.Errorf("status=%+v, expected an unaccounted origin that is not idle", status)
	}
}

func TestChangesHaveOneDeclarationForEachCut(t *testing.T) {
	const serviceCount, batchCount = 400, 100
	var headers []*shard.Header
	for index := range serviceCount + batchCount {
		source := newDeclaring("gateway", model.Logs, 0, endOfTests)
		source.service = fmt.Sprint("service-", index%serviceCount)
		headers = append(headers, source.getHeader(index))
		headers[index].Index = uint64(index + 1)
	}
	log := newChangeLog("tenant", shard.NewTable().Advance(headers, serviceCount))
	if !log.appendHeaders(shard.History{Headers: headers}, serviceCount+batchCount) {
		t.Fatal("appendHeaders() = false, expected true")
	}
	tableBytes := len(log.getChanges(partitionKey{}, model.LogRange{Through: serviceCount}))
	if sizeBytes := log.getSizeBytes(); sizeBytes > 2*log.tableBytes {
		t.Errorf("size_bytes=%d after batch_count=%d, expected about %d", sizeBytes, batchCount, log.tableBytes)
	}
	for _, through := range []uint64{serviceCount + 1, serviceCount + batchCount} {
		changes, view := log.getChanges(partitionKey{}, model.LogRange{After: serviceCount, Through: through}), &partitionView{}
		if err := view.applyChanges([][]byte{changes}, math.MaxInt); err != nil || len(changes) != tableBytes {
			t.Fatalf("through=%d has error=%v and size_bytes=%d, expected %d", through, err, len(changes), tableBytes)
		}
		if actual := view.services[0].instances[0].declarations[0].watermark; actual != getTime(int(through)-1) {
			t.Errorf("through=%d has watermark=%d, expected %d", through, getSeconds(actual), through-1)
		}
	}
}

func TestRetiredGatewayEndsOnlyTheOriginsThatItAloneCarries(t *testing.T) {
	relayed := func(host, gateway string, last int) sender {
		return newRelayed(host, model.Logs, 0, last).with(func(s *sender) { s.gateway, s.sharedShardCount = gateway, 0 })
	}
	var headers []*shard.Header
	for _, s := range []sender{relayed("a", "second", 1895), relayed("a", "first", 1900), relayed("b", "first", 1900)} {
		for second := s.first; second <= s.last; second += s.interval {
			header := s.getHeader(second)
			header.Index, header.Stream.Source = uint64(len(headers)+1), s.gateway
			headers = append(headers, header)
		}
	}
	cluster := newTestCluster(t, 1, []shard.History{{Base: shard.NewTable(), Headers: headers}})
	cluster.logs[0].Headers = append(cluster.logs[0].Headers, &shard.Header{
		Index: uint64(len(headers) + 1), ReceiveTime: getTime(1950),
		Command: &shard.Command{Tenant: "tenant", RetiredSource: "first", RetiredDelivery: getTick(1950)},
	})
	const expected = "logs:unaccounted@1900 unaccounted(a@1900)"
	snapshot := cluster.sealEpoch(getTime(2100))
	if actual := formatCoverage(getWindowCoverage(t, cluster.services[0], snapshot, "ledger")); actual != expected {
		t.Errorf("coverage is %q, expected %q", actual, expected)
	}
}

func TestFirstDeliveryOfALateOriginCanOvertakeARequest(t *testing.T) {
	checkCompleteness(t, []completenessCase{{
		"40 s late",
		[]sender{newRelayed("a", model.Logs, 0, endOfTests), newRelayed("b", model.Logs, 2030, endOfTests).withDelay(40)},
		2080, "logs:not_yet_due@1980",
	}})
}

func TestNewOriginThatKeepsDeliveringLateLags(t *testing.T) {
	live := newRelayed("a", model.Logs, 1901, endOfTests).withInterval(1).withDelay(90)
	checkCompleteness(t, []completenessCase{
		{"from its first record", []sender{live}, 1997, "logs:lagging@1781 lagging(a@1907)"},
		{
			"after a backlog", []sender{newRelayed("a", model.Logs, 700, 1900).withInterval(1).withReceiveTime(1990), live},
			2010, "logs:lagging@1920 lagging(a@1920)",
		},
	})
}
