package promquery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// buildSeriesPair returns a reader of two series of the metric m that differ only in key.
func buildSeriesPair(key string, isRemoteWrite bool) *Reader {
	return newTestReader(newRowEngine(slices.Concat(
		buildCounter(blocktest.Row{key: "a", "remote_write": isRemoteWrite}, 10, 0, 600),
		buildCounter(blocktest.Row{key: "b", "remote_write": isRemoteWrite}, 10, 7, 600))))
}

func TestReplicasOfThanosCountOnce(t *testing.T) {
	result, _, err := buildSeriesPair("attr.replica", true).Evaluate(t.Context(), "count(m)", Steps{Start: 600_000, End: 600_000}, 0)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if count := result.(promql.Vector)[0].F; count != 1 {
		violation = fmt.Errorf("count=%g for two replicas of one series", count)
	}
	knownbugtest.ExpectFailure(t, "thanos_replica_counts_twice", violation)
}

func TestSuccessionHasOneValueInEveryRange(t *testing.T) {
	buildWorker := func(id, startSeconds, endSeconds int) []blocktest.Row {
		return buildCounter(blocktest.Row{"resource.worker.id": id}, 1, startSeconds, endSeconds)
	}
	engine := newRowEngine(slices.Concat(buildWorker(1, 7, 300), buildWorker(2, 0, 1800), buildWorker(3, 1800, 2400)))
	instant := evaluateTotals(t, engine, "count(m)", Steps{Start: 1_860_000, End: 1_860_000})[1_860_000]
	if instant != 1 {
		t.Fatalf("count=%g after worker 3 has replaced worker 2, expected 1", instant)
	}
	var violation error
	count := evaluateTotals(t, engine, "count(m)", Steps{End: 1_860_000, Interval: 60_000})[1_860_000]
	if count != instant {
		violation = fmt.Errorf("count=%g in a range in which worker 1 is concurrent, expected 1", count)
	}
	knownbugtest.ExpectFailure(t, "promql_labels_depend_on_range", violation)
}

func TestListingHasSeriesFromBeforeManyRestarts(t *testing.T) {
	rows := buildCounter(blocktest.Row{"resource.worker.id": "concurrent"}, 1, 7, 200)
	for index := range 2 * maxCollisionWindowCount {
		rows = append(rows, buildCounter(blocktest.Row{"resource.worker.id": index}, 1, 600*index, 600*(index+1))...)
	}
	series, err := newTestReader(newRowEngine(rows)).ListSeries(t.Context(), Selection{
		End: 86_400_000, Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "m")}},
	})
	if err != nil || len(series) == 0 {
		t.Fatalf("series=%v error=%v", series, err)
	}
	var violation error
	if len(series) == 1 {
		violation = fmt.Errorf("series=%v, but a query has one for each worker", series)
	}
	knownbugtest.ExpectFailure(t, "listing_merges_series", violation)
}

// The second process starts at 570 s, and first exports 5 s after the last export of the first.
func TestInstantRateOfOverlappingProcesses(t *testing.T) {
	second := buildCounter(blocktest.Row{"scope_version": "2", "start_time": int(570e9)}, 10, 590, 900)
	for _, row := range second {
		row["value"] = row["value"].(int) - 5700
	}
	engine := newRowEngine(slices.Concat(buildCounter(blocktest.Row{"scope_version": "1"}, 10, 0, 586), second))
	var violation error
	if rate := evaluateTotals(t, engine, "sum(irate(m[5m]))", Steps{Start: 591_000, End: 591_000})[591_000]; rate > 20 {
		violation = fmt.Errorf("irate=%g for two processes with a rate of 10", rate)
	}
	knownbugtest.ExpectFailure(t, "irate_spikes_at_short_overlap", violation)
}
