package progress

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

const testStartTime = 1_800_000_000e9

// TestJoinIsIndependentOfGrouping joins batches in order, and through random runs that repeat some of them.
func TestJoinIsIndependentOfGrouping(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expected Progress
		var batches []Progress
		var runs []Run
		for range rapid.IntRange(1, 12).Draw(t, "batchCount") {
			drawTime := func() int64 { return testStartTime + rapid.Int64Range(0, 30).Draw(t, "time")*47_300_000_001 }
			batch := New(drawTime(), drawTime(), Tick(rapid.IntRange(0, 200).Draw(t, "tick")))
			isStale := rapid.Bool().Draw(t, "isStale")
			batch.addRecord(drawTime(), isStale, isStale && rapid.Bool().Draw(t, "isSeriesMarker"))
			if rapid.Bool().Draw(t, "hasUp") {
				batch.up = newUpRecord(batch.NewestTime, rapid.Bool().Draw(t, "isUpStale"))
			}
			batch.LateDelivery = Tick(rapid.IntRange(0, 2).Draw(t, "lateDelivery"))
			batch.IsClosed = rapid.Bool().Draw(t, "isClosed")
			batch.Sender = rapid.SampledFrom([]Sender{0, 0x01020301, 0x04050601}).Draw(t, "sender")
			expected.Join(&batch)
			builder := NewBuilder()
			builder.Add(&Origin{Service: []byte("s"), Instance: []byte("host/1"), HostLength: 4, Progress: batch})
			batches, runs = append(batches, batch), append(runs, builder.Finish())
		}
		for runs = append(runs, runs[0]); len(runs) > 1; {
			runs = rapid.Permutation(runs).Draw(t, "order")
			builder := NewBuilder()
			builder.AddRun(runs[0])
			builder.AddRun(runs[1])
			runs = append(runs[2:], builder.Finish())
		}
		var actual []Origin
		for origin := range runs[0].Origins() {
			actual = append(actual, origin)
		}
		if len(actual) != 1 || actual[0].Progress != expected || actual[0].HostLength != 4 {
			t.Fatalf("origins=%+v, expected one with progress=%+v", actual, expected)
		}
		tick, upperBound, lowerBound := Tick(rapid.IntRange(0, 250).Draw(t, "queriedTick")), int64(0), int64(0)
		for _, batch := range batches {
			if batch.LastDelivery < tick {
				upperBound = max(upperBound, batch.NewestTime)
			}
			if batch.LastDelivery <= tick-periodTicks && tick >= expected.LastDelivery-(periodCount-1)*periodTicks {
				lowerBound = max(lowerBound, batch.NewestTime-int64(time.Second))
			}
		}
		if newest := expected.GetNewestTimeBefore(tick); newest > upperBound || newest < lowerBound {
			t.Fatalf("GetNewestTimeBefore(%d) = %d, expected %d to %d", tick, newest, lowerBound, upperBound)
		}
	})
}

func TestIntervals(t *testing.T) {
	origin := New(testStartTime, 0, 0)
	for _, second := range []int64{15, 75, 90, 210, 225, 240} {
		origin.AddRecord(testStartTime+second*1e9, false)
	}
	if interval, duration := origin.GetLongestInterval(), origin.GetContinuousDuration(); interval != 2*time.Minute ||
		duration != 45*time.Second {
		t.Errorf("longest_interval=%s continuous_duration=%s, expected 2m and 45s", interval, duration)
	}
}

func formatResource(host, processID, metric string, second, flags int) string {
	return fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"s"}},
		{"key":"host.name","value":{"stringValue":%q}},
		{"key":"process.pid","value":{"stringValue":%q}}]},"scopeMetrics":
		[{"metrics":[{"name":%q,"gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":1,"flags":%d}]}}]}]}`,
		host, processID, metric, testStartTime+int64(second)*1e9, flags)
}

func collectRun(t *testing.T, delivery Delivery, resources ...string) Run {
	t.Helper()
	payload, err := otlp.ConvertJSON(model.Metrics, []byte(`{"resourceMetrics":[`+strings.Join(resources, ",")+`]}`))
	if err != nil {
		t.Fatal(err)
	}
	batch, err := otlp.Decode(payload, otlp.Options{Signal: model.Metrics})
	if err != nil {
		t.Fatal(err)
	}
	return Collect(batch.Records, delivery)
}

// collectOrigins formats the origins of a batch of resources as INSTANCE@SECOND:IS_STALE.
func collectOrigins(t *testing.T, resources ...string) string {
	t.Helper()
	var words []string
	for origin := range collectRun(t, Delivery{MaxTime: testStartTime + 10e9, Instance: "gateway"}, resources...).Origins() {
		words = append(
			words,
			fmt.Sprintf("%s@%d:%t", origin.Instance, (origin.NewestTime-testStartTime)/1e9, origin.IsStale),
		)
	}
	return strings.Join(words, " ")
}

func TestCollect(t *testing.T) {
	actual := collectOrigins(t,
		formatResource("a", "1", "m", 9, 0), formatResource("a", "2", "m", 3, 0), formatResource("a", "1", "up", 9, 1),
		formatResource("b", "", "m", 4, 0), formatResource("b", "", "m", 5, 1), formatResource("b", "", "up", 5, 1),
		formatResource("c", "", "m", 4, 0), formatResource("c", "", "m", 5, 1), formatResource("", "", "m", 99, 0),
	)
	if expected := "gateway@10:false c@4:false b@5:true a/2@3:false a/1@9:false"; actual != expected {
		t.Errorf("origins=%q, expected %q", actual, expected)
	}
}

func TestMarkersEndRuleResultsAndPushgatewayGroups(t *testing.T) {
	actual := collectOrigins(t,
		formatResource("", "", "ALERTS", 4, 0), formatResource("", "", "ALERTS", 5, 1),
		formatResource("a", "", "push_time_seconds", 4, 0), formatResource("a", "", "push_time_seconds", 5, 1),
	)
	if expected := "a@5:true gateway@5:true"; actual != expected {
		t.Errorf("origins=%q, expected %q", actual, expected)
	}
}

// Each resource of a case is a batch of its own, and then all are one batch.
func TestOnlyTheMarkerOfUpEndsATarget(t *testing.T) {
	formatScrape := func(second, flags, seriesCount int) (resources []string) {
		for index := range seriesCount {
			resources = append(resources, formatResource("a", "", fmt.Sprint("m", index), second, flags))
		}
		return resources
	}
	formatUp := func(second int) []string { return []string{formatResource("a", "", "up", second, 0)} }
	scrape, upMarker := formatScrape(4, 0, 50), []string{formatResource("a", "", "up", 5, 1)}
	testCases := map[string]struct {
		resources     []string
		isTargetEnded bool
	}{
		"all series end":                    {slices.Concat(formatScrape(3, 0, 99), scrape, formatScrape(5, 1, 50)), false},
		"a stall after one marker":          {slices.Concat(scrape, formatScrape(5, 1, 1)), false},
		"one series goes on":                {slices.Concat(scrape, formatScrape(5, 1, 50), formatScrape(5, 0, 1)), false},
		"the target returns":                {slices.Concat(scrape, formatScrape(5, 1, 50), formatScrape(6, 0, 50)), false},
		"only markers have arrived":         {formatScrape(5, 1, 50), false},
		"up ends":                           {slices.Concat(scrape, formatScrape(5, 1, 1), upMarker), true},
		"a rule outlives up":                {slices.Concat(scrape, upMarker, formatScrape(6, 0, 1), formatScrape(7, 1, 1)), true},
		"a rule goes on":                    {slices.Concat(scrape, upMarker, formatScrape(6, 0, 1)), false},
		"an alert ends between two scrapes": {slices.Concat(scrape, formatUp(4), formatScrape(6, 0, 1), formatScrape(7, 1, 1)), false},
		"the same after the target returned": {
			slices.Concat(upMarker, formatUp(6), formatScrape(7, 0, 1), formatScrape(8, 1, 1)), false,
		},
		"an alert ends after up": {slices.Concat(scrape, upMarker, formatScrape(6, 1, 1)), true},
	}
	for name, testCase := range testCases {
		delivery, builder := Delivery{MaxTime: testStartTime + 10e9, IsRemoteWrite: true}, NewBuilder()
		for _, resource := range slices.Backward(testCase.resources) {
			builder.AddRun(collectRun(t, delivery, resource))
		}
		for _, run := range []Run{builder.Finish(), collectRun(t, delivery, testCase.resources...)} {
			origin := slices.Collect(run.Origins())[0]
			if origin.HasTargetEnded() != testCase.isTargetEnded {
				t.Errorf("%s: origin=%+v, expected HasTargetEnded=%t",
					name, origin, testCase.isTargetEnded)
			}
		}
	}
}

func TestCollectRecordsALateDelivery(t *testing.T) {
	delivery := Delivery{Tick: 7, ReceiveTime: testStartTime + 60e9, MaxTime: testStartTime + 60e9}
	for resource, expected := range map[string]Tick{
		formatResource("a", "", "m", 9, 0): 7, formatResource("a", "", "m", 10, 0): 0, formatResource("a", "", "up", 0, 1): 0,
	} {
		run := collectRun(t, delivery, resource, formatResource("a", "", "m", 60, 0))
		if actual := slices.Collect(run.Origins())[0].LateDelivery; actual != expected {
			t.Errorf("resource=%s has LateDelivery=%d, expected %d", resource, actual, expected)
		}
	}
}

func TestDelayDuringAFaultOfTheStoreIsNotLate(t *testing.T) {
	delivery := Delivery{
		Tick: 7, ReceiveTime: testStartTime + 160e9, MaxTime: testStartTime + 160e9,
		FaultDuration: 100 * time.Second,
	}
	for second, expected := range map[int]Tick{9: 7, 10: 0} {
		run := collectRun(t, delivery, formatResource("a", "", "m", second, 0))
		if actual := slices.Collect(run.Origins())[0].LateDelivery; actual != expected {
			t.Errorf("second=%d has LateDelivery=%d, expected %d", second, actual, expected)
		}
	}
}

func TestJoinRunsBuildsAFractionOfALargeInputAtATime(t *testing.T) {
	const originCount = 100_000
	var runs []Run
	for _, recordTime := range []int64{1e18, 2e18} {
		builder := NewBuilder()
		for number := range originCount {
			builder.Add(&Origin{
				Service: []byte("ledger"), Instance: fmt.Appendf(nil, "%012d", number), Progress: New(recordTime, recordTime, 1),
			})
		}
		runs = append(runs, builder.Finish())
	}
	names := map[string]bool{}
	for run := range JoinRuns(slices.Values(runs)) {
		previousCount := len(names)
		for origin := range run.Origins() {
			if names[string(origin.Instance)] || origin.NewestTime != 2e18 || origin.GetFirstTime() != 1e18 {
				t.Fatalf("origin=%+v is repeated or not joined", origin)
			}
			names[string(origin.Instance)] = true
		}
		if count := len(names) - previousCount; count > originCount/3 {
			t.Errorf("one pass has origin_count=%d of %d", count, originCount)
		}
	}
	if len(names) != originCount {
		t.Errorf("origin_count=%d, expected %d", len(names), originCount)
	}
}

// The run is of release 0.4.0, with series sketches and a sender filter. Target a has the marker of one series, target b that
// of up, and target c has had two senders.
func TestRunOfRelease040Decodes(t *testing.T) {
	run, err := hex.DecodeString("01737a00bc54f977e2fa1800016380808012008bc8ceb40d020105fde13fe95d638f4e0094d180400161898080" +
		"1271cba20400000000ffa7d6b90789c8ceb40d010103fde13fe95d638f4e80a8d6b907fde13fe95d638f4e0162" +
		"81808016ffa7d6b90789c8ceb40d010103ffffffffffffffff00ffffffffffffffff01")
	if err != nil {
		t.Fatal(err)
	}
	var words []string
	for origin := range Run(run).Origins() {
		words = append(words, fmt.Sprintf("%s@%d:%t", origin.Instance, (origin.NewestTime-testStartTime)/1e9, origin.HasTargetEnded()))
	}
	if slices.Sort(words); strings.Join(words, " ") != "a@5:false b@5:true c@6:false" {
		t.Errorf("origins=%q, expected three of which only b has ended", words)
	}
}

func TestLateSenderKeepsAdvancingInRealTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const delaySeconds, firstTick = 600, 1000
		intervalSeconds := rapid.IntRange(1, 15).Draw(t, "interval_seconds")
		var origin Progress
		for second := 0; second < 60; second += intervalSeconds {
			latencySeconds := rapid.IntRange(0, 10).Draw(t, "latency_seconds")
			recordTime := testStartTime + int64(second)*1e9
			batch := New(recordTime, recordTime+int64(delaySeconds+latencySeconds)*1e9, Tick(firstTick+second+latencySeconds))
			batch.AddRecord(recordTime-int64(intervalSeconds-1)*1e9, false)
			origin.Join(&batch)
			if second > 0 && origin.LastDelivery-origin.FirstDelivery >= 5 && !origin.AdvancesInRealTime() {
				t.Fatalf("origin=%+v is taken for an upload at second=%d", origin, second)
			}
		}
	})
}

func TestUploadDoesNotAdvanceInRealTime(t *testing.T) {
	for _, recordSecondsPerTick := range []int64{-60, 0, 10, 60} {
		var origin Progress
		for tick := range int64(50) {
			batch := New(testStartTime+tick*recordSecondsPerTick*1e9, testStartTime+(7200+tick)*1e9, Tick(1000+tick))
			origin.Join(&batch)
			if origin.AdvancesInRealTime() {
				t.Errorf("an upload with record_seconds_per_tick=%d is taken for a live sender at tick=%d", recordSecondsPerTick, tick)
			}
		}
	}
}
