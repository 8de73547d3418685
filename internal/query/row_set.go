package query

import (
	"cmp"
	"context"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

// RowSet is a RowsID that also tells at which times the rows of two snapshots can differ. It is immutable.
type RowSet struct {
	Hash  dispatch.UnitsHash
	times model.TimeRange
	units []timedUnit // Sorted.
}

type timedUnit struct {
	hash  dispatch.UnitsHash
	times model.TimeRange
}

func compareTimedUnits(a, b timedUnit) int { return cmp.Compare(a.hash.Lo, b.hash.Lo) }

// DescribeRows returns the RowSet of the arguments of IdentifyRows, or nil if its plan takes several steps.
func (e *Engine) DescribeRows(
	ctx context.Context, snapshot catalog.Snapshot, signal model.Signal, services []string, times model.TimeRange,
) (*RowSet, error) {
	plan, err := e.dispatcher.PlanHeldUnits(ctx, snapshot.Epoch, catalog.Selector{
		Tenant: snapshot.Tenant, Signals: []model.Signal{signal}, Services: services, Times: times,
		Limit: catalog.PlanLimit{MaxPartCount: e.getMaxStepPartCount(ctx)},
	})
	defer plan.Release()
	if err != nil || !plan.RemainingTimes.IsEmpty() {
		return nil, err
	}
	rows := &RowSet{Hash: dispatch.HashUnits(plan.Units), times: times, units: make([]timedUnit, len(plan.Units))}
	for index := range plan.Units {
		rows.units[index] = timedUnit{dispatch.HashUnits(plan.Units[index : index+1]), plan.Units[index].Times}
	}
	slices.SortFunc(rows.units, compareTimedUnits)
	return rows, nil
}

// GetMemoryBytes returns the heap size of s.
func (s *RowSet) GetMemoryBytes() int64 {
	return int64(len(s.units)) * int64(unsafe.Sizeof(timedUnit{}))
}

// ListChangedTimes returns ranges, in no order and possibly empty, outside which s has only the rows of other and all
// of them. Both must be of one tenant, signal and list of services.
func (s *RowSet) ListChangedTimes(other *RowSet) []model.TimeRange {
	changed := []model.TimeRange{{Start: s.times.Start, End: other.times.Start},
		{Start: other.times.End, End: s.times.End}}
	for _, pair := range [][2]*RowSet{{s, other}, {other, s}} {
		for _, unit := range pair[0].units {
			index, exists := slices.BinarySearchFunc(pair[1].units, unit, compareTimedUnits)
			if !exists || pair[1].units[index].hash != unit.hash {
				changed = append(changed, unit.times)
			}
		}
	}
	return changed
}

// GetEvaluationCache returns the cache for what a query language derives from a RowSet. Keys include the tenant.
func (e *Engine) GetEvaluationCache() *cache.Cache[xxh3.Uint128, any] { return e.evaluations }
