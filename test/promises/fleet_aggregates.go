package main

import (
	"fmt"
	"time"
)

const (
	// fleetRange has over a million logs and spans at 1/100 scale, above which counts come from rollups.
	fleetRange = 5 * time.Minute
	// Rollups can answer a count at rollupStep, but not at rowStep.
	rollupStep, rowStep = 30 * time.Second, 15 * time.Second
)

// aggregateFleet checks that counts from rollups equal those from rows, and repeats an aggregation of values.
func (w *workload) aggregateFleet(pinnedSnapshot *snapshot) {
	signal := pickRandom([]string{"logs", "traces"})
	groupBy := pickRandom([][]string{{"service"}, {"service", "host"}})
	buildAggregation := func(step time.Duration, aggregates []object) request {
		return buildQuery(pinnedSnapshot, "fleet_aggregate", object{
			"signal": signal, "group_by": groupBy, "step": step.String(), "aggregates": aggregates, "limit": 100_000,
			"start": formatTime(pinnedSnapshot.SealedAt.Add(-fleetRange).UnixNano()),
			"end":   formatTime(pinnedSnapshot.SealedAt.UnixNano()),
		})
	}
	counts, field := []object{{"op": "count"}}, "severity_number"
	if signal == "traces" {
		isError := object{"field": "status", "op": "=", "value": "error"}
		counts, field = append(counts, object{"op": "count", "filter": []object{isError}}), "duration_ns"
	}
	var rollupDigest string
	w.sendWithRetries(withParser(buildAggregation(rollupStep, counts), func(_ *event, decodedRows countRows) error {
		rollupDigest = decodedRows.computeDigest()
		return nil
	}))
	fromRows := buildAggregation(rowStep, counts)
	fromRows.ExpectedDigest = rollupDigest
	w.sendWithRetries(withParser(fromRows, func(historyEvent *event, decodedRows countRows) error {
		historyEvent.Digest = decodedRows.computeDigest()
		return nil
	}))
	w.sendWithRetries(buildAggregation(time.Minute, []object{
		{"op": "avg", "field": field}, {"op": "max", "field": field}, {"op": "quantile", "field": field, "q": 0.99},
	}))
}

type countRows struct {
	Rows []struct {
		Time   time.Time
		Group  object
		Values []int64
	}
}

// computeDigest returns a digest of the sums in each group and rollupStep.
func (c countRows) computeDigest() string {
	sums := map[string]int64{}
	for _, row := range c.Rows {
		for index, value := range row.Values {
			sums[fmt.Sprint(row.Time.Truncate(rollupStep).Unix(), row.Group, index)] += value
		}
	}
	return computeDigest(encodeJSON(sums))
}
