package progress

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/knownbugtest"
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
			batch.AddRecord(drawTime(), rapid.Bool().Draw(t, "isStale"))
			batch.IsClosed = rapid.Bool().Draw(t, "isClosed")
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

// collectOrigins formats the origins of a batch of resources as INSTANCE@SECOND:IS_STALE.
func collectOrigins(t *testing.T, resources ...string) string {
	t.Helper()
	payload, err := otlp.ConvertJSON(model.Metrics, []byte(`{"resourceMetrics":[`+strings.Join(resources, ",")+`]}`))
	if err != nil {
		t.Fatal(err)
	}
	batch, err := otlp.Decode(payload, otlp.Options{Signal: model.Metrics})
	if err != nil {
		t.Fatal(err)
	}
	var words []string
	for origin := range Collect(batch.Records, Delivery{MaxTime: testStartTime + 10e9, Instance: "gateway"}).Origins() {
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

func TestMarkersOfAllSeriesEndATargetWithoutUp(t *testing.T) {
	var violation error
	actual := collectOrigins(t, formatResource("a", "", "m", 4, 0), formatResource("a", "", "m", 5, 1))
	if expected := "a@5:true"; actual != expected {
		violation = fmt.Errorf("origins=%q, expected %q", actual, expected)
	}
	knownbugtest.ExpectFailure(t, "removed_target_without_up_stays_silent", violation)
}
