package coverage

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// The store refuses batches from second 1960, before the end of testWindow, to second 2160.
func TestSilenceDuringAnOutageIsNoEvidence(t *testing.T) {
	const outageStart, outageEnd = 1960, 2160
	sparseLogs := newRelayed("a", model.Logs, 0, 1950).withInterval(30)
	newLogs := newRelayed("a", model.Logs, outageEnd, endOfTests).withInterval(30)
	withSession := func(s sender, session string) sender { return s.with(func(s *sender) { s.session = session }) }
	const unaccountedFleet = "a session starts without the refused batches of the former"
	fleets := map[string][]sender{
		unaccountedFleet: {
			withSession(newDeclaring("a", model.Logs, 0, outageStart), "old"),
			withSession(newDeclaring("a", model.Logs, outageEnd, endOfTests), "new"),
		},
		"new logs overtake the refused ones": {sparseLogs, newLogs},
		"the host declares its metrics": {
			sparseLogs, newDeclaring("a", model.Metrics, 0, outageStart),
			newDeclaring("a", model.Metrics, outageEnd, endOfTests),
		},
		"an instance starts": {sparseLogs, newLogs, newRelayed("b", model.Logs, outageEnd-30, endOfTests)},
		"a session starts": {
			withSession(newDeclaring("a", model.Logs, 0, outageStart), "old"),
			withSession(newDeclaring("a", model.Logs, outageStart, outageEnd), "old").withReceiveTime(outageEnd + 100),
			withSession(newDeclaring("a", model.Logs, outageEnd, endOfTests), "new"),
		},
	}
	outages := map[string]func(*testCluster){
		"a shard has no quorum": func(c *testCluster) { c.sealEpoch(getTime(outageEnd), 3) },
		"the catalog has no leader": func(c *testCluster) {
			c.commitSeal(catalog.SealCommand{WallTime: getTime(outageEnd), Elapsed: time.Millisecond})
		},
		"the catalog's leader is paused": func(c *testCluster) {
			c.commitSeal(catalog.SealCommand{WallTime: getTime(outageEnd)})
		},
		"the tenant is throttled": func(c *testCluster) {
			for second := outageStart + 10; second <= outageEnd; second += 10 {
				c.commitSeal(catalog.SealCommand{
					WallTime: getTime(second), Refusals: []catalog.RefusalKey{{Tenant: "tenant", Signal: model.Logs}},
				})
			}
		},
	}
	for outageName, runOutage := range outages {
		for fleetName, senders := range fleets {
			t.Run(outageName+"/"+fleetName, func(t *testing.T) {
				cluster := newSenderCluster(t, senders)
				cluster.sealEpoch(getTime(outageStart - 10))
				cluster.sealEpoch(getTime(outageStart))
				runOutage(cluster)
				for _, second := range []int{outageEnd + 5, outageEnd + 50, outageEnd + 500} {
					coverages := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(second)), "ledger")
					logs, expected := coverages[len(coverages)-1], second > outageEnd+50
					if expected && fleetName == unaccountedFleet {
						if expected = false; len(logs.Unaccounted) != 1 {
							t.Errorf("second=%d has coverage=%+v, expected one unaccounted origin", second, logs)
						}
					}
					if logs.Complete != expected {
						t.Errorf("second=%d has coverage=%+v, expected complete=%t", second, logs, expected)
					}
				}
			})
		}
	}
}

func TestRefusalsDelayOnlyTheirTenantAndSignal(t *testing.T) {
	senders := []sender{
		newDeclaring("a", model.Metrics, 0, endOfTests), newRelayed("a", model.Traces, 0, endOfTests),
		newRelayed("a", model.Logs, 0, endOfTests),
	}
	refusals := []catalog.RefusalKey{
		{Tenant: "tenant", Signal: model.Metrics}, {Tenant: "other", Signal: model.Traces},
		{Tenant: "tenant", Signal: model.Logs},
	}
	cluster := newSenderCluster(t, senders)
	cluster.sealEpoch(getTime(1990))
	expectedCoverages := map[int]string{
		2040: "metrics:covered traces:not_yet_due@1975 logs:not_yet_due@1935",
		2200: "metrics:covered traces:covered logs:not_yet_due@1635",
		2800: "metrics:covered traces:covered logs:covered", // A Collector has dropped the window's requests.
	}
	for second := 2000; second <= 2800; second += 10 {
		snapshot := cluster.commitSeal(catalog.SealCommand{WallTime: getTime(second), Refusals: refusals})
		if expected, exists := expectedCoverages[second]; exists {
			if actual := formatCoverage(getWindowCoverage(t, cluster.services[0], snapshot, "ledger")); actual != expected {
				t.Errorf("second=%d has coverage %q, expected %q", second, actual, expected)
			}
		}
	}
}

func TestSparseOriginWaitsForRetriesAfterItsOwnOutage(t *testing.T) {
	senders := []sender{
		newRelayed("a", model.Logs, 0, 1950).withInterval(30), newRelayed("a", model.Logs, 2160, endOfTests).withInterval(30),
	}
	checkCompleteness(t, []completenessCase{
		{"a new request has overtaken the others", senders, 2165, "logs:not_yet_due@1950"},
		{"after the reorder bound", senders, 2230, "logs:covered"},
	})
}

func TestClockThatWasAheadHidesNoLaterStall(t *testing.T) {
	for _, s := range []sender{newRelayed("a", model.Logs, 0, 1960), newDeclaring("a", model.Logs, 0, 1960)} {
		s.sharedShardCount = 0
		stalledStatus := map[bool]Status{false: StatusUnaccounted, true: StatusLagging}[s.isDeclared]
		for last, expected := range map[int]Status{1960: stalledStatus, 2120: StatusCovered} {
			s.last = last
			cluster := newSenderCluster(t, []sender{s})
			header := cluster.logs[0].Headers[100]
			header.Watermark = getTime(3500)
			if !s.isDeclared {
				builder := progress.NewBuilder()
				builder.Add(&progress.Origin{
					Service: []byte("ledger"), Instance: []byte("a"), HostLength: 1,
					Progress: progress.New(getTime(3500), getTime(3500), header.Delivery),
				})
				header.Origins = builder.Finish()
			}
			coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2120)), "ledger")[0]
			if coverage.Status != expected {
				t.Errorf("sender=%+v has coverage=%+v, expected status=%s", s, coverage, expected)
			}
		}
	}
}

// Another service gets one refusal at second 1965, which stops the clock of all logs.
func TestRefusalHidesNoStall(t *testing.T) {
	traces, stalledLogs := newRelayed("a", model.Traces, 0, endOfTests), newRelayed("a", model.Logs, 0, 1960)
	testCases := map[string]struct {
		logs     sender
		expected Status
	}{
		"stalled logs": {stalledLogs.withInterval(1), StatusLagging},
		"timely logs":  {newRelayed("a", model.Logs, 0, endOfTests), StatusNotYetDue},
		"idle logs":    {newRelayed("a", model.Logs, 0, 1850).withInterval(30), StatusNotYetDue},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			cluster := newSenderCluster(t, []sender{traces, testCase.logs})
			cluster.sealEpoch(getTime(1960))
			cluster.commitSeal(catalog.SealCommand{
				WallTime: getTime(1965), Refusals: []catalog.RefusalKey{{Tenant: "tenant", Signal: model.Logs}},
			})
			logs := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2010)), "ledger")[1]
			if logs.Status != testCase.expected || (logs.TimelyCount == 0) != (testCase.expected == StatusLagging) {
				t.Errorf("coverage=%+v, expected status=%s", logs, testCase.expected)
			}
		})
	}
}

// refuseLogs seals an epoch each second from 1700 through 2000, and returns the last one's coverage of logs. Each
// refusal is reported for 3 s. Each seal has ages.
func refuseLogs(t *testing.T, refusalSeconds []int, ages ...catalog.RefusalAge) Coverage {
	t.Helper()
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, endOfTests)})
	var snapshot catalog.Snapshot
	for second := 1700; second <= 2000; second++ {
		command := catalog.SealCommand{WallTime: getTime(second), RefusalAges: ages}
		if slices.ContainsFunc(refusalSeconds, func(first int) bool { return second >= first && second <= first+3 }) {
			command.Refusals = []catalog.RefusalKey{{Tenant: "tenant", Signal: model.Logs}}
		}
		snapshot = cluster.commitSeal(command)
	}
	return getWindowCoverage(t, cluster.services[0], snapshot, "ledger")[0]
}

func TestOnlyPossibleRetriesExtendRefusals(t *testing.T) {
	sporadic := refuseLogs(t, []int{1780, 1820, 1860, 1900, 1940, 1980})
	if sporadic.CoveredThrough < getTime(1900) || sporadic.DeliveredThrough < getTime(1975) {
		t.Errorf("a refusal every 40 s gives coverage=%+v, expected it to stop only at the last one", sporadic)
	}
	// The shortest backoffs of a Collector, each followed by the longest next one.
	for _, seconds := range [][]int{
		{1800, 1812, 1828, 1850, 1880, 1923, 1972}, {1800, 1803, 1807, 1813, 1843, 1886, 1935, 1984},
		{1800, 1803, 1807, 1813, 1821, 1864, 1913, 1962},
	} {
		if retried := refuseLogs(t, seconds); retried.DeliveredThrough > getTime(1800) {
			t.Errorf("refusalSeconds=%v give coverage=%+v, expected it to stop at the first one", seconds, retried)
		}
	}
}

func TestFrequentRefusalsOfOtherBatchesDelayCoverageOnlyBriefly(t *testing.T) {
	var refusalSeconds []int
	for second := 1710; second < 2000; second += 15 {
		refusalSeconds = append(refusalSeconds, second)
	}
	key := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}
	coverage := refuseLogs(t, refusalSeconds, catalog.RefusalAge{Key: key, Age: 25 * time.Second})
	if coverage.CoveredThrough < getTime(1900) || coverage.DeliveredThrough != getTime(1975) {
		t.Errorf("coverage=%+v, expected it to stop at the oldest batch that can be in backoff", coverage)
	}
	coverage = refuseLogs(t, refusalSeconds, catalog.RefusalAge{Key: key, Age: math.MaxInt64})
	if coverage.DeliveredThrough > getTime(1710) {
		t.Errorf("an unknown age gives coverage=%+v, expected it to stop at the first refusal", coverage)
	}
}

func TestRecordingWaitsForItsRefusedRequests(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 1000, 2500).withReceiveTime(9000)})
	cluster.sealEpoch(getTime(8999))
	cluster.commitSeal(catalog.SealCommand{
		WallTime: getTime(9000), Refusals: []catalog.RefusalKey{{Tenant: "tenant", Signal: model.Logs}},
	})
	for _, second := range []int{9001, 9045, 9060} {
		coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(second)), "ledger")[0]
		if expected := second == 9060; coverage.Complete != expected {
			t.Errorf("second=%d has coverage=%+v, expected complete=%t", second, coverage, expected)
		}
	}
}

func TestNodeOutageIsAnAssumptionOfOriginsWithoutWatermarks(t *testing.T) {
	cluster := newSenderCluster(t,
		[]sender{newDeclaring("a", model.Metrics, 0, endOfTests), newRelayed("a", model.Logs, 0, endOfTests)})
	cluster.sealEpoch(getTime(2095))
	for _, step := range []struct {
		second   int
		status   catalog.NodeStatus
		expected bool
	}{
		{2100, catalog.NodeStatus{}, false}, {2105, catalog.NodeStatus{Up: true}, false},
		{2110, catalog.NodeStatus{}, false}, {2115, catalog.NodeStatus{}, false}, {2121, catalog.NodeStatus{}, true},
		{2125, catalog.NodeStatus{Up: true}, true}, {2174, catalog.NodeStatus{Up: true}, true},
		{2176, catalog.NodeStatus{Up: true}, false}, {2200, catalog.NodeStatus{}, false},
		{2900, catalog.NodeStatus{Lost: true}, true},
	} {
		cluster.sealEpoch(getTime(step.second - 1))
		step.status.ID = 3
		nodes := []catalog.NodeStatus{{ID: 1, Up: true}, {ID: 2, Up: true}, step.status}
		snapshot := cluster.commitSeal(catalog.SealCommand{WallTime: getTime(step.second), Nodes: nodes})
		coverages := getWindowCoverage(t, cluster.services[0], snapshot, "ledger")
		hasOutage := func(coverage Coverage) bool { return coverage.HasNodeOutage }
		if coverages[0].HasNodeOutage || coverages[1].HasNodeOutage != step.expected ||
			slices.ContainsFunc(getWindowCoverage(t, cluster.services[0], snapshot), hasOutage) != step.expected {
			t.Errorf("second=%d has coverages=%+v, expected has_node_outage=%t for logs", step.second, coverages, step.expected)
		}
	}
}

func TestWindowWithALossIsNeverCovered(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests)})
	before := cluster.sealEpoch(getTime(2010))
	cluster.apply(catalog.Command{Recover: &catalog.RecoverCommand{WallTime: getTime(2010), Shards: []catalog.ShardRecovery{{Shard: 3}}}})
	after := cluster.sealEpoch(getTime(2020))
	after.Epoch.Cuts[3] = 0 // The log of the test is still empty.
	for snapshot, expected := range map[*catalog.Snapshot]Status{&before: StatusCovered, &after: StatusLost} {
		read, err := cluster.services[0].GetReadCoverage(t.Context(), *snapshot, model.Logs, nil, testWindow)
		coverages := append(getWindowCoverage(t, cluster.services[0], *snapshot), Coverage{DeliveredThrough: testWindow.End})
		if err != nil || read.Status != expected || coverages[0].Status != expected ||
			(coverages[0].DeliveredThrough < testWindow.End) != (expected == StatusLost) {
			t.Errorf("read=%+v error=%v coverages=%+v, expected status=%s", read, err, coverages, expected)
		}
	}
	lossStart := cluster.services[0].options.Catalog.State().ListLosses(after.Epoch, after.Tenant)[0].Start
	for age, expected := range map[time.Duration]Status{10 * time.Minute: StatusLost, maxLostBacklog: StatusCovered} {
		window := model.TimeRange{Start: lossStart - int64(age+time.Minute), End: lossStart - int64(age)}
		if read, err := cluster.services[0].GetReadCoverage(t.Context(), after, model.Logs, nil, window); err != nil || read.Status != expected {
			t.Errorf("a window of age=%s at the loss has read=%+v and error=%v, expected status=%s", age, read, err, expected)
		}
	}
}

func TestNoWindowBeforeALossIsProvenComplete(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests)})
	before := cluster.sealEpoch(getTime(2010))
	// The lost entries of the shard can have had a backfill of any age.
	cluster.apply(catalog.Command{Recover: &catalog.RecoverCommand{WallTime: getTime(2010), Shards: []catalog.ShardRecovery{{Shard: 3}}}})
	after := cluster.sealEpoch(getTime(2020))
	after.Epoch.Cuts[3] = 0 // The log of the test is still empty.
	window := model.TimeRange{Start: getTime(-20_000), End: getTime(-19_000)}
	for snapshot, expected := range map[*catalog.Snapshot]string{&before: "complete", &after: "estimated"} {
		read, err := cluster.services[0].GetReadCoverage(t.Context(), *snapshot, model.Logs, nil, window)
		if err != nil || read.String() != expected {
			t.Errorf("read=%s error=%v, expected %s", read, err, expected)
		}
		coverages, err := cluster.services[0].GetWindowCoverage(t.Context(), *snapshot, nil, window)
		isEstimated := slices.ContainsFunc(coverages, func(entry Coverage) bool { return entry.IsEstimated })
		if err != nil || isEstimated != (expected == "estimated") {
			t.Errorf("coverages=%+v error=%v, expected %s", coverages, err, expected)
		}
	}
}

func TestNoWindowWithinTheClockSkewAfterALossIsProvenComplete(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests)})
	cluster.sealEpoch(getTime(2010))
	cluster.apply(catalog.Command{Recover: &catalog.RecoverCommand{WallTime: getTime(2010), Shards: []catalog.ShardRecovery{{Shard: 3}}}})
	snapshot := cluster.sealEpoch(getTime(2020))
	for startSecond, expected := range map[int]bool{2030: true, 6000: false} {
		window := model.TimeRange{Start: getTime(startSecond), End: getTime(startSecond + 60)}
		if loss := cluster.services[0].findLoss(snapshot, window); loss.StartTime != 0 || loss.IsPossible != expected {
			t.Errorf("start_second=%d: loss=%+v, expected no start time and is_possible=%t", startSecond, loss, expected)
		}
	}
}

func TestLossExtendsByTheLeadOfAClock(t *testing.T) {
	for name, aheadSender := range map[string]sender{
		"watermarks": newDeclaring("b", model.Logs, 0, 4000), "gateway": newRelayed("b", model.Logs, 0, 4000),
	} {
		t.Run(name, func(t *testing.T) {
			aheadSender.service, aheadSender.delay, aheadSender.sharedShardCount = "ahead", -600, min(aheadSender.sharedShardCount, 1)
			cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests), aheadSender})
			cluster.sealEpoch(getTime(2010))
			cluster.apply(catalog.Command{Recover: &catalog.RecoverCommand{WallTime: getTime(2010), Shards: []catalog.ShardRecovery{{Shard: 3}}}})
			snapshot := cluster.sealEpoch(getTime(endOfTests))
			snapshot.Epoch.Cuts[3], snapshot.Epoch.ReportedAt[3] = 0, snapshot.Epoch.SealedAt // The log of the test is still empty.
			for _, testCase := range []struct {
				services    []string
				startSecond int
				isLost      bool
			}{{[]string{"ahead"}, 2500, true}, {nil, 2500, true}, {[]string{"ledger"}, 2500, false}, {nil, 2700, false}} {
				window := model.TimeRange{Start: getTime(testCase.startSecond), End: getTime(testCase.startSecond + 60)}
				read, err := cluster.services[0].GetReadCoverage(t.Context(), snapshot, model.Logs, testCase.services, window)
				if err != nil || (read.Status == StatusLost) != testCase.isLost {
					t.Errorf("case=%+v has read=%s and error=%v", testCase, read, err)
				}
				coverages, err := cluster.services[0].GetWindowCoverage(t.Context(), snapshot, testCase.services, window)
				isLost := slices.ContainsFunc(coverages, func(entry Coverage) bool { return entry.Status == StatusLost })
				hasDoubt := slices.ContainsFunc(coverages, func(entry Coverage) bool { return entry.HasPossibleLoss })
				if err != nil || isLost != testCase.isLost || !hasDoubt {
					t.Errorf("case=%+v has coverages=%+v and error=%v", testCase, coverages, err)
				}
			}
		})
	}
}
