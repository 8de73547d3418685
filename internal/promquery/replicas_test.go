package promquery

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
)

func buildReplica(name string, startSeconds, endSeconds int) []blocktest.Row {
	return buildCounter(blocktest.Row{
		"remote_write": true, "kind": block.Sum, "monotonic": true, "attr.prometheus_replica": name,
	}, 10, startSeconds, endSeconds)
}

func buildMarker(name string, seconds int) []blocktest.Row {
	rows := buildReplica(name, seconds, seconds+1)
	rows[0]["flags"] = block.FlagNoRecordedValue
	return rows
}

func TestReplicasCountOnce(t *testing.T) {
	for name, rows := range map[string][][]blocktest.Row{
		"steady":        {buildReplica("a", 1, 600), buildReplica("b", 8, 600)},
		"equal times":   {buildReplica("a", 1, 600), buildReplica("b", 1, 600)},
		"first stops":   {buildReplica("a", 1, 400), buildReplica("b", 8, 600)},
		"second stops":  {buildReplica("a", 1, 600), buildReplica("b", 8, 400)},
		"first starts":  {buildReplica("a", 451, 600), buildReplica("b", 8, 600)},
		"missed scrape": {buildReplica("a", 1, 450), buildReplica("a", 466, 600), buildReplica("b", 8, 600)},
		"failed scrape": {buildReplica("a", 8, 590), buildMarker("a", 593), buildReplica("b", 14, 600)},
	} {
		t.Run(name, func(t *testing.T) {
			checkResults(t, slices.Concat(rows...), 600_000, map[string]string{
				"round(sum(rate(m[5m])), 0.01)": "{} => 10", "count_over_time(m[5m])": "{} => 20", "count(m)": "{} => 1",
			})
		})
	}
}

func TestNamedReplicaLabelKeepsAllSamples(t *testing.T) {
	checkResults(t, slices.Concat(buildReplica("a", 1, 600), buildReplica("b", 8, 600)), 600_000, map[string]string{
		`count_over_time(m{prometheus_replica="b"}[5m])`: `{prometheus_replica="b"} => 20`,
		"count(count by (prometheus_replica) (m))":       "{} => 2",
	})
}

func TestMarkersOfAllReplicasEndASeries(t *testing.T) {
	rows := slices.Concat(buildReplica("a", 1, 450), buildMarker("a", 451), buildReplica("b", 8, 450), buildMarker("b", 458))
	checkResults(t, rows, 460_000, map[string]string{"count(m offset 5s)": "{} => 1", "count(m)": ""})
}

func TestClockSkewOfAReplicaIsNoReset(t *testing.T) {
	skewedRows := buildReplica("b", 8, 600)
	for _, row := range skewedRows {
		row["time"] = row["time"].(int) + 30e9
	}
	checkResults(t, slices.Concat(buildReplica("a", 1, 400), skewedRows), 600_000,
		map[string]string{"resets(m[5m])": "{} => 0"})
}
