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
	if s.limits.MergeUrgency != 1 {
		t.Errorf("merge_urgency=%v, expected 1", s.limits.MergeUrgency)
	}
}

func TestIngestSettlesAtTheRateOfRollups(t *testing.T) {
	const rollupRate = 1000
	s := newSimulation()
	var pendingRows []int64 // By second.
	for second := range 900 {
		offeredRate := int64(rollupRate / 2)
		if second >= 120 {
			offeredRate = 3 * rollupRate
		}
		rowCount := s.advanceSecond(map[string]int64{"a": offeredRate})["a"]
		s.mergeParts(0, 1e9)
		pendingRows = append(pendingRows, rowCount)
		for budget := int64(rollupRate); budget > 0 && len(pendingRows) > 0; {
			step := min(budget, pendingRows[0])
			if budget, pendingRows[0] = budget-step, pendingRows[0]-step; pendingRows[0] == 0 {
				pendingRows = pendingRows[1:]
			}
		}
		s.sample.RollupLag = time.Duration(len(pendingRows)) * time.Second
		if s.sample.RollupLag > 30*time.Second || rowCount < rollupRate/3 {
			t.Fatalf("second=%d has lag=%s and admits row_count=%d", second, s.sample.RollupLag, rowCount)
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
