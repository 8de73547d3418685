package summary

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

const testMinute = 30_000_000

func getTestTime(offset time.Duration) int64 { return testMinute*MinuteNanos + int64(offset) }

func drawRows(random *rand.Rand, signal model.Signal, rowCount int) (rows []blocktest.Row) {
	for range rowCount {
		row := blocktest.Row{
			"time": getTestTime(time.Duration(random.Int64N(3 * MinuteNanos))), "service": "ledger",
			"version": fmt.Sprint("v", random.IntN(2)), "host": fmt.Sprint("host-", random.IntN(3)),
		}
		switch signal {
		case model.Traces:
			row["name"], row["kind"], row["status"], row["duration_ns"] = fmt.Sprint("operation", random.IntN(3)), random.IntN(6), random.IntN(3), random.Int64N(1e10)
			if random.IntN(2) == 0 {
				row["attr."+PeerKeys[random.IntN(len(PeerKeys))]], row["parent_span_id"] = fmt.Sprint("peer", random.IntN(2)), 1
			}
		case model.Logs:
			row["body"], row["severity_number"] = []string{"payment accepted", "payment declined"}[random.IntN(2)], random.IntN(24)
		case model.Metrics:
			index := random.IntN(3)
			row["name"], row["kind"], row["monotonic"] = fmt.Sprint("metric", index), block.MetricKind(index), true
			row["value"] = []any{random.NormFloat64() * 1e6, random.Int64N(1e12), math.NaN(), math.Copysign(0, -1), 1e300}[random.IntN(5)]
			row["attr.code"], row["start_time"] = random.IntN(2), random.Int64N(2)
		}
		rows = append(rows, row)
	}
	return rows
}

func buildSummary(signal model.Signal, rows ...blocktest.Row) *Summary {
	return Build(blocktest.Build("tenant", signal, rows...), 0, len(rows))[0].Summary
}

func TestSummaryIsIndependentOfOrderAndDivisionAndSurvivesEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var whole, pieces []*Summary
	for _, signal := range model.Signals {
		rows := drawRows(random, signal, 2000)
		whole = append(whole, buildSummary(signal, rows...))
		random.Shuffle(len(rows), func(left, right int) { rows[left], rows[right] = rows[right], rows[left] })
		shuffled := blocktest.Build("tenant", signal, rows...)
		for first := 0; first < len(rows); {
			end := min(first+1+random.IntN(300), len(rows))
			decoded, err := Decode(Build(shuffled, first, end)[0].Summary.AppendEncoded(nil))
			if err != nil {
				t.Fatal(err)
			}
			pieces, first = append(pieces, decoded), end
		}
	}
	random.Shuffle(len(pieces), func(left, right int) { pieces[left], pieces[right] = pieces[right], pieces[left] })
	expected, actual := Merge(whole...), Merge(Merge(pieces[:5]...), nil, Merge(pieces[5:]...))
	if !reflect.DeepEqual(actual, expected) || !bytes.Equal(actual.AppendEncoded(nil), expected.AppendEncoded(nil)) {
		t.Error("the merged pieces differ from the summary of all rows")
	}
	var minutes []*Summary
	for offset := time.Duration(0); offset < 3*time.Minute; offset += time.Minute {
		minutes = append(minutes, expected.Slice(model.TimeRange{Start: getTestTime(offset) + 1, End: getTestTime(offset + time.Minute)}))
	}
	if !reflect.DeepEqual(Merge(minutes...), expected) {
		t.Error("the merged minutes differ from the summary")
	}
}

func TestBuildCountsSpans(t *testing.T) {
	built := buildSummary(model.Traces,
		blocktest.Row{"time": getTestTime(0), "name": "GET /orders/17", "kind": spanKindServer, "duration_ns": time.Millisecond},
		blocktest.Row{"time": getTestTime(9 * time.Second), "name": "GET /orders/8f3a-2210-77", "kind": spanKindServer, "duration_ns": 3 * time.Millisecond, "status": statusCodeError},
		blocktest.Row{"time": getTestTime(55 * time.Second), "name": "SELECT", "kind": spanKindClient, "attr.db.system": "postgresql", "attr.server.address": "db-1"},
	)
	actual := map[Operation][BucketsPerMinute]SpanCounts{}
	for _, row := range built.Operations {
		actual[ParseOperation(row.Key)] = row.Counts.Buckets
	}
	expected := map[Operation][BucketsPerMinute]SpanCounts{
		{Role: RoleEntry, Name: "GET /orders/<*>"}:                                    {0: {Count: 2, ErrorCount: 1, LevelSum: 159 + 184, DurationMicros: 4000}},
		{Role: RoleOutbound, PeerKey: "server.address", Peer: "db-1", Name: "SELECT"}: {5: {Count: 1}},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("operations = %v, expected %v", actual, expected)
	}
	if buckets := built.Instances[0].Counts.Buckets; buckets[0].RequestCount != 2 || buckets[5].RequestCount != 0 {
		t.Errorf("instance buckets = %v, expected only the two entry spans as requests", buckets)
	}
}

func TestIdentityOfCumulativeMetricChangesWithARestart(t *testing.T) {
	var rows []blocktest.Row
	for index, startTime := range []int{1, 1, 2} {
		rows = append(rows, blocktest.Row{
			"time": getTestTime(time.Duration(index) * time.Minute), "name": "requests", "kind": block.Sum, "monotonic": true, "value": 1.5 + float64(index), "start_time": startTime,
		})
	}
	metrics := buildSummary(model.Metrics, rows...).Metrics
	first, second, third := metrics[0].Counts, metrics[1].Counts, metrics[2].Counts
	if first.Identity != second.Identity || second.Identity == third.Identity || second.GetSum()-first.GetSum() != 1 {
		t.Errorf("counts = %+v, %+v, %+v, expected an increase of 1 and then a new identity", first, second, third)
	}
}

func TestGetSeverity(t *testing.T) {
	for _, testCase := range []struct {
		number   int64
		text     string
		expected Severity
	}{{0, "", SeverityInfo}, {9, "ERROR", SeverityInfo}, {13, "", SeverityWarning}, {21, "", SeverityError}, {0, "Warning", SeverityWarning}, {0, "SEVERE", SeverityError}} {
		if actual := GetSeverity(testCase.number, []byte(testCase.text)); actual != testCase.expected {
			t.Errorf("GetSeverity(%d, %q) = %d, expected %d", testCase.number, testCase.text, actual, testCase.expected)
		}
	}
}

func TestDecodeRejectsTruncatedInput(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var summaries []*Summary
	for _, signal := range model.Signals {
		summaries = append(summaries, buildSummary(signal, drawRows(random, signal, 10)...))
	}
	encoded := Merge(summaries...).AppendEncoded(nil)
	for length := range encoded {
		if _, err := Decode(encoded[:length]); !model.HasCode(err, model.CodeCorrupt) {
			t.Fatalf("Decode of length=%d of %d bytes returned err=%v, expected CodeCorrupt", length, len(encoded), err)
		}
	}
}
