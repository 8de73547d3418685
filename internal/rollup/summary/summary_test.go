package summary_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const startNanos = 500_000 * summary.HourNanos

var minuteGrid = summary.Grid{StartNanos: startNanos, StepNanos: summary.MinuteNanos, CellCount: 10}

func getTime(seconds int) int64 { return startNanos + int64(seconds)*int64(time.Second) }

func buildPartials(signal model.Signal, rows ...blocktest.Row) []summary.Partial {
	return summary.Build(blocktest.Build("tenant", signal, rows...), 0, len(rows), summary.AllTables)
}

func combinePartials(t testing.TB, streams *summary.Streams, partials []summary.Partial) []summary.Piece {
	t.Helper()
	pieces, err := new(summary.Combiner).AppendPieces(nil, partials, streams, summary.BucketNanos)
	if err != nil {
		t.Fatal(err)
	}
	return pieces
}

func decodePieces(t testing.TB, pieces []summary.Piece, grids ...summary.Grid) *summary.Summary {
	t.Helper()
	decoder := summary.Decoder{Grids: grids, Tables: summary.AllTables}
	decodedSummary, err := decoder.Decode("service", slices.Repeat([][]summary.Piece{pieces}, len(grids)), nil)
	if err != nil {
		t.Fatal(err)
	}
	return decodedSummary
}

func summarizeRows(t testing.TB, signal model.Signal, rows ...blocktest.Row) *summary.Summary {
	t.Helper()
	return decodePieces(t, combinePartials(t, summary.NewStreams(), buildPartials(signal, rows...)), minuteGrid)
}

func expectEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func TestSpansAreClassifiedByTheConventions(t *testing.T) {
	newSpan := func(kind int, name string, attributes blocktest.Row) blocktest.Row {
		attributes["time"], attributes["duration_ns"], attributes["host"] = getTime(70), 20*time.Millisecond, "host"
		attributes["kind"], attributes["name"], attributes["resource.service.namespace"] = kind, name, "shop"
		return attributes
	}
	actual := summarizeRows(t, model.Traces,
		newSpan(semconv.KindServer, "GET /orders/12345", blocktest.Row{"attr.http.status_code": "503"}),
		newSpan(semconv.KindServer, "GET /orders/7", blocktest.Row{"attr.http.response.status_code": 429}),
		newSpan(semconv.KindServer, "GET /orders/8", blocktest.Row{"extra": []byte("\x1a\x07ot=th:c")}),
		newSpan(semconv.KindClient, "SELECT", blocktest.Row{"attr.db.system": "postgresql", "status": 2}),
	)
	requests := actual.Requests[1]
	expectEqual(t, "requests", []int64{requests.Count, requests.FailureCount, requests.RejectionCount},
		[]int64{3, 1, 1})
	expectEqual(t, "adjusted count", requests.GetAdjustedCount(), 6.0)
	expectEqual(t, "slow spans", requests.SlowCounts, [summary.SlowOctaveCount]int64{1: 3})
	expectEqual(t, "failed calls", actual.Calls[1].FailureCount, int64(1))
	expectEqual(t, "activity", actual.Activity[1], summary.ActivityCell{SpanCount: 4, ErrorStatusCount: 1})
	peer := summary.Peer{Name: "postgresql", Kind: semconv.PeerDatabase, Field: semconv.FieldDatabaseSystem}
	expectEqual(t, "peers", actual.Peers, []summary.Peer{peer})
	expectEqual(t, "operations", actual.Operations, []summary.Operation{
		{Role: semconv.RoleEntry, Kind: semconv.KindServer, Name: "GET /orders/<*>", Cells: actual.Requests},
		{Role: semconv.RoleOutbound, Kind: semconv.KindClient, Name: "SELECT", Peer: peer, Cells: actual.Calls},
	})
	instance := actual.Instances[0]
	expectEqual(t, "cells with records", []int{instance.FirstCell, instance.EndCell}, []int{1, 2})
	expectEqual(t, "instance", fmt.Sprint(instance.Namespace, instance.Host, instance.Cells[1].RequestCount),
		"shophost3")
}

func newCounterPoint(seconds int, host string, value float64) blocktest.Row {
	return blocktest.Row{
		"time": getTime(seconds), "host": host, "name": "requests_failed_total", "value": value,
		"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true,
	}
}

// Otherwise their delay would make their service seem to have stopped.
func TestPointsOfRulesAreNoActivity(t *testing.T) {
	recorded := newCounterPoint(1, "host-2", 5)
	recorded["source"] = model.RuleSourcePrefix + "0"
	sent := newCounterPoint(1, "host-1", 5)
	expectEqual(t, "summary", summarizeRows(t, model.Metrics, recorded, sent, recorded), summarizeRows(t, model.Metrics, sent))
}

func TestCounterIncreases(t *testing.T) {
	withStart := func(row blocktest.Row, seconds int) blocktest.Row {
		row["start_time"] = getTime(seconds)
		return row
	}
	for _, testCase := range []struct {
		name              string
		rows              []blocktest.Row
		expectedSum       float64
		expectedIntervals int64
	}{
		{"first point", []blocktest.Row{newCounterPoint(420, "a", 900)}, 0, 0},
		{"predecessor in an earlier cell", []blocktest.Row{newCounterPoint(420, "a", 9), newCounterPoint(60, "a", 2)},
			7, 1},
		{"predecessor too old", []blocktest.Row{newCounterPoint(59, "a", 2), newCounterPoint(420, "a", 9)}, 0, 0},
		{"reset", []blocktest.Row{newCounterPoint(420, "a", 90), newCounterPoint(430, "a", 4.5)}, 4.5, 1},
		{"new host", []blocktest.Row{
			newCounterPoint(420, "a", 1), newCounterPoint(425, "b", 700), newCounterPoint(430, "a", 3),
		}, 2, 1},
		{"workers that differ only in their start time", []blocktest.Row{
			withStart(newCounterPoint(420, "a", 10), 0), withStart(newCounterPoint(425, "a", 5000), -5000),
			withStart(newCounterPoint(430, "a", 20), 0), withStart(newCounterPoint(435, "a", 5010), -5000),
		}, 20, 2},
		{"staleness marker", []blocktest.Row{
			newCounterPoint(420, "a", 1), newCounterPoint(425, "a", math.NaN()), newCounterPoint(430, "a", 3),
		}, 2, 1},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			actual := summarizeRows(t, model.Metrics, testCase.rows...)
			expectEqual(t, "health metrics", actual.HealthMetrics, actual.Metrics)
			expectEqual(t, "sum", actual.Metrics[0].Cells[7].GetSum(), testCase.expectedSum)
			expectEqual(t, "intervals", actual.Metrics[0].Cells[7].IntervalCount, testCase.expectedIntervals)
		})
	}
}

func TestStreamsReportPointsWhosePredecessorIsUncertain(t *testing.T) {
	streams := summary.NewStreams()
	addPoint := func(seconds int, host string) (isDisordered bool) {
		streams.Disorder = nil
		combinePartials(t, streams, buildPartials(model.Metrics, newCounterPoint(seconds, host, float64(seconds))))
		return streams.HasDisorder(model.TimeRange{Start: getTime(seconds), End: getTime(seconds) + 1})
	}
	expectEqual(t, "ascending points", addPoint(10, "a") || addPoint(30, "a") || addPoint(0, "b"), false)
	expectEqual(t, "late point", addPoint(20, "a"), true)
	streams.ForgetIdleStreams(getTime(1000))
	streams.ForgetIdleStreams(getTime(1000))
	expectEqual(t, "successor of a forgotten point", addPoint(40, "a"), true)
	expectEqual(t, "later points", addPoint(50, "a") || addPoint(400, "b"), false)
}

func TestGaugesKeepTheirExtremesAndTables(t *testing.T) {
	newPoint := func(name, partition string, value float64) blocktest.Row {
		return blocktest.Row{"time": getTime(0), "name": name, "attr.partition": partition, "value": value}
	}
	actual := summarizeRows(t, model.Metrics, newPoint("kafka_consumergroup_lag", "0", -2.5),
		newPoint("kafka_consumergroup_lag", "1", 4000), newPoint("cart.items", "0", 0), newPoint("build_info", "0", 1))
	expectEqual(t, "series", []int{len(actual.HealthMetrics), len(actual.Metrics)}, []int{1, 4})
	expectEqual(t, "labels", actual.Metrics[3].Labels, []summary.Label{{Key: "partition", Value: "1"}})
	cells := actual.HealthMetrics[0].Cells
	expectEqual(t, "values", []float64{cells[0].GetMin(), cells[0].GetMax(), cells[0].GetSum(), cells[1].GetMin()},
		[]float64{-2.5, 4000, 3997.5, 0})
}

func generateLogs(random *rand.Rand, count int) (rows []blocktest.Row) {
	for index := range count {
		// The first group overflows in single buckets, the second only in longer cells, and the third overflows its
		// class.
		template, seconds := fmt.Sprint("login failed for user", index), random.IntN(30)
		switch index % 4 {
		case 1:
			template, seconds = fmt.Sprint("cache miss for key", random.IntN(150)), random.IntN(600)
		case 2:
			template, seconds = fmt.Sprint("user", index, " left"), random.IntN(20)
		case 3:
			template, seconds = "ledger write has failed", random.IntN(600)
		}
		rows = append(rows, blocktest.Row{"time": getTime(seconds), "template": template, "severity_number": 17})
	}
	return rows
}

func TestOverflowIsConfinedToItsGroup(t *testing.T) {
	totals := map[string]int64{}
	rows := generateLogs(rand.New(rand.NewPCG(1, 1)), 2400)
	for _, template := range summarizeRows(t, model.Logs, rows...).Templates {
		for _, count := range template.Cells {
			totals[fmt.Sprint(template.Text, "/", template.IsOverflow)] += count
		}
	}
	expectEqual(t, "totals", totals,
		map[string]int64{"login/true": 600, "cache/true": 600, "/true": 600, "ledger write has failed/false": 600})
}

func TestSummaryDoesNotDependOnPiecesOrMerges(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows := [model.SignalCount][]blocktest.Row{model.Logs: generateLogs(random, 1+random.IntN(2400))}
		for index := range 600 {
			point := newCounterPoint(index, fmt.Sprint("host-", random.IntN(3)), float64(index%200)*1.1)
			point["attr.code"], point["attr.route"] = 200+300*random.IntN(2), random.IntN(3)
			rows[model.Metrics] = append(rows[model.Metrics], point)
			rows[model.Traces] = append(rows[model.Traces], blocktest.Row{
				"time": getTime(random.IntN(600)), "kind": random.IntN(6),
				"name":        fmt.Sprint("operation", random.IntN(4)),
				"duration_ns": random.Int64N(1e9), "status": random.IntN(3),
				"attr.peer.service": fmt.Sprint("peer", index%3),
			})
		}
		var whole, dividedPieces []summary.Piece
		streams := summary.NewStreams()
		for _, signal := range model.Signals {
			whole = append(whole, combinePartials(t, summary.NewStreams(), buildPartials(signal, rows[signal]...))...)
			for batch := range slices.Chunk(rows[signal], 20+random.IntN(300)) {
				dividedPieces = append(dividedPieces, combinePartials(t, streams, buildPartials(signal, batch...))...)
			}
		}
		for _, step := range []int64{summary.BucketNanos, summary.MinuteNanos, summary.FiveMinuteNanos} {
			dividedPieces = mergeRandomly(t, random, dividedPieces, step)
			first := summary.Grid{StartNanos: startNanos + step*random.Int64N(2), StepNanos: step,
				CellCount: 1 + random.IntN(9)}
			second := summary.Grid{StartNanos: startNanos + summary.FiveMinuteNanos, StepNanos: step,
				CellCount: random.IntN(3)}
			if !reflect.DeepEqual(decodePieces(t, dividedPieces, first, second),
				decodePieces(t, whole, first, second)) {
				t.Fatalf("seed=%d step_nanos=%d: the merged pieces have another summary than the rows", seed, step)
			}
		}
	}
}

func mergeRandomly(
	t *testing.T, random *rand.Rand, pieces []summary.Piece, stepNanos int64,
) (mergedPieces []summary.Piece) {
	var merger summary.Merger
	for table := range summary.AllTables.All() {
		selectedPieces := slices.DeleteFunc(slices.Clone(pieces), func(piece summary.Piece) bool {
			return piece.Table != table
		})
		for inputs := range slices.Chunk(selectedPieces, 1+random.IntN(30)) {
			var err error
			mergedPieces, err = merger.AppendMerged(mergedPieces, inputs, stepNanos, stepNanos*random.Int64N(4))
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	return mergedPieces
}
