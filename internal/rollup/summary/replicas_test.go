package summary_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// buildScrape returns one replica's points of a counter that rises by 10 a second, and of a gauge, from two hosts.
func buildScrape(replica string, seconds int) (rows []blocktest.Row) {
	for _, host := range []string{"a", "b"} {
		rows = append(rows, newCounterPoint(seconds, host, float64(10*seconds)),
			blocktest.Row{"time": getTime(seconds), "host": host, "name": "up", "value": 1})
	}
	for _, row := range rows {
		row["remote_write"], row["attr.prometheus_replica"] = true, replica
	}
	return rows
}

func buildHealthPartials(rows []blocktest.Row) []summary.Partial {
	return summary.Build(blocktest.Build("tenant", model.Metrics, rows...), 0, len(rows), summary.HealthMetrics)
}

func TestReplicasCountOnceAcrossAFailover(t *testing.T) {
	for _, stoppedReplica := range []string{"none", "0", "1"} {
		var rows []blocktest.Row
		for seconds := 0; seconds <= 580; seconds += 10 {
			if replica := fmt.Sprint(seconds / 10 % 2); replica != stoppedReplica || seconds < 200 || seconds > 400 {
				rows = append(rows, buildScrape(replica, seconds)...)
			}
		}
		pieces := combinePartials(t, summary.NewStreams(), buildHealthPartials(rows))
		metrics := decodePieces(t, pieces, minuteGrid).HealthMetrics
		expectEqual(t, "metric count", len(metrics), 2)
		for _, metric := range metrics {
			var total summary.MetricCell
			for index := range metric.Cells {
				total.Add(&metric.Cells[index])
			}
			if total.Count < 2*28 || total.Count > 2*31 ||
				metric.Name != "up" && (total.GetSum() < 2*5600 || total.GetSum() > 2*5800) {
				t.Errorf("stopped_replica=%s: %s has count=%d and sum=%v, expected those of one replica",
					stoppedReplica, metric.Name, total.Count, total.GetSum())
			}
		}
	}
}

// Cells outside the reported disorder must equal those from all rows at once, and a healthy pair must report none.
func TestReplicasInTheOrderOfArrival(t *testing.T) {
	const durationSeconds = 3600
	grid := summary.Grid{StartNanos: startNanos, StepNanos: summary.MinuteNanos, CellCount: durationSeconds / 60}
	for seed := range uint64(30) {
		random, isHealthy := rand.New(rand.NewPCG(seed, 0)), seed%3 == 0
		var allRows []blocktest.Row
		rowsByArrival := map[int][]blocktest.Row{}
		for replica := range 2 + seed%2 {
			for seconds, arrival := random.IntN(15), 0; seconds < durationSeconds; seconds += 15 {
				arrival = max(arrival, seconds+random.IntN(6))
				if !isHealthy && random.IntN(200) == 0 {
					arrival += random.IntN(120)
				}
				rows := buildScrape(fmt.Sprint(replica), seconds)
				allRows, rowsByArrival[arrival] = append(allRows, rows...), append(rowsByArrival[arrival], rows...)
				if !isHealthy && random.IntN(40) == 0 {
					seconds += 15 * random.IntN(30)
				}
			}
		}
		streams := summary.NewStreams()
		var pieces []summary.Piece
		var gaps []model.TimeRange
		for _, arrival := range slices.Sorted(maps.Keys(rowsByArrival)) {
			pieces = append(pieces, combinePartials(t, streams, buildHealthPartials(rowsByArrival[arrival]))...)
			for _, times := range streams.Disorder {
				gaps = append(gaps, model.TimeRange{Start: times.Start, End: times.End + summary.LookbackNanos})
				if isHealthy && arrival > 60 {
					t.Errorf("seed=%d: a healthy pair has disorder at second %d", seed, arrival)
				}
			}
			streams.Disorder = nil
		}
		actual := decodePieces(t, pieces, grid).HealthMetrics
		expected := decodePieces(t, combinePartials(t, summary.NewStreams(), buildHealthPartials(allRows)), grid)
		for index, metric := range expected.HealthMetrics {
			for minute, cell := range metric.Cells {
				times := model.TimeRange{Start: getTime(60 * minute), End: getTime(60*minute + 60)}
				if !slices.ContainsFunc(gaps, times.Overlaps) {
					expectEqual(t, fmt.Sprintf("seed=%d minute=%d", seed, minute), actual[index].Cells[minute], cell)
				}
			}
		}
	}
}
