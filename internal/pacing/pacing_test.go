package pacing

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const rowBytes = 100

// simulation is a cluster that flushes one part a second.
type simulation struct {
	estimator Estimator
	sample    Sample
	limits    Limits
}

func newSimulation() *simulation {
	return &simulation{sample: Sample{MergeDelay: time.Minute, MinBytesPerSecond: 10 * rowBytes}}
}

// advanceSecond flushes what the limits admit of offeredRows, and returns that by tenant.
func (s *simulation) advanceSecond(offeredRows map[string]int64) map[string]int64 {
	s.sample.LeaseTime += time.Second
	entry := &catalog.Part{ID: model.PartID(s.sample.LeaseTime), CreatedAt: s.sample.LeaseTime, SizeBytes: 1}
	admittedRows := maps.Clone(offeredRows)
	for tenant, rowCount := range offeredRows {
		rowCount = min(rowCount, cmp.Or(s.limits.RowsPerSecond[tenant], rowCount))
		admittedRows[tenant] = rowCount
		entry.Segments = append(entry.Segments,
			model.Segment{Tenant: tenant, RowCount: rowCount, RawBytes: rowCount * rowBytes})
	}
	s.sample.UnmergedParts = append(s.sample.UnmergedParts, entry)
	s.limits = s.estimator.Update(s.sample)
	return admittedRows
}

// mergeParts merges the parts from firstIndex that have at most rowCount rows, and returns the rest of rowCount.
func (s *simulation) mergeParts(firstIndex int, rowCount float64) float64 {
	for len(s.sample.UnmergedParts) > firstIndex {
		inputs := s.sample.UnmergedParts[firstIndex : firstIndex+1]
		if sumRawBytes(inputs) > rowCount*rowBytes {
			return rowCount
		}
		rowCount -= sumRawBytes(inputs) / rowBytes
		s.estimator.ObserveMerge(inputs, 1)
		s.sample.UnmergedParts = slices.Delete(s.sample.UnmergedParts, firstIndex, firstIndex+1)
	}
	return 0
}

func TestIngestSettlesAtTheRateOfMerges(t *testing.T) {
	const mergeRate, jobSeconds = 1000, 30
	for _, offeredRate := range []int64{1500, 3000, 10_000} {
		s, remainingRows := newSimulation(), 0.0
		for second := range 7200 {
			rows := s.advanceSecond(map[string]int64{"large": offeredRate, "small": 10})
			if second%jobSeconds == 0 {
				remainingRows = s.mergeParts(0, remainingRows+mergeRate*jobSeconds)
			}
			if second == 5000 {
				s.estimator = Estimator{} // Another node becomes the planner.
			}
			minRate, maxRate := int64(mergeRate/4), offeredRate
			if second > 4500 {
				minRate, maxRate = mergeRate*2/3, 2*mergeRate
			}
			if rows["large"] < minRate || rows["large"] > maxRate || rows["small"] != 10 {
				t.Fatalf("offered_rate=%d: second=%d admits rows=%v, expected %d to %d and 10",
					offeredRate, second, rows, minRate, maxRate)
			}
		}
	}
}

func TestOneStalledJobRefusesNothing(t *testing.T) {
	s := newSimulation()
	for second := range 1200 {
		if rows := s.advanceSecond(map[string]int64{"a": 1000}); rows["a"] != 1000 {
			t.Fatalf("second=%d admits rows=%v of 1000", second, rows)
		}
		if second%60 == 0 {
			s.mergeParts(60*(second/600), 1e9) // The job of the tenth minute never ends.
		}
	}
}

func TestDeferredMergesLimitIngestOnlyBeyondTheirBound(t *testing.T) {
	for deferredSeconds, expectsLimit := range map[int]bool{570: false, 1200: true} {
		s, hasLimit := newSimulation(), false
		s.sample.MaxDeferral = 10 * time.Minute
		for second := range 3600 {
			s.sample.IsDeferring = second >= 300 && second < 300+deferredSeconds
			hasLimit = s.advanceSecond(map[string]int64{"a": 1000})["a"] < 1000 || hasLimit
			if second%30 == 0 && !s.sample.IsDeferring {
				s.mergeParts(0, 1300*30)
			}
			if second == 1000 {
				s.estimator = Estimator{} // Another node becomes the planner.
			}
		}
		if backlogCount := len(s.sample.UnmergedParts); hasLimit != expectsLimit || backlogCount > 30 {
			t.Errorf("deferred_seconds=%d: has_limit=%t and unmerged_count=%d, expected %t and at most 30",
				deferredSeconds, hasLimit, backlogCount, expectsLimit)
		}
	}
}

func TestTenantsGetMaxMinFairShares(t *testing.T) {
	estimator := Estimator{flushRates: map[string]tenantRate{
		"small": {100, 1}, "short rows": {2000, 200}, "long rows": {9000, 90},
	}}
	expected := map[string]int64{"short rows": 100, "long rows": 10}
	if actual := estimator.divideRate(2100); !maps.Equal(actual, expected) {
		t.Errorf("rows_per_second=%v, expected %v", actual, expected)
	}
}
