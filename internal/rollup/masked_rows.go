package rollup

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// An erasure changes stored rows, which no log shows. Each replica therefore turns their cells into gaps when it passes
// an epoch of such a change, whether it follows the logs, replays its journal or attaches.

// isInternalTenant reports whether tenant has the store's own records. It has no rollups, which nothing would read, and
// whose templates would keep erased values.
func isInternalTenant(tenant string) bool { return strings.HasPrefix(tenant, "\x00") }

// getMaskedTimes returns the times of the cells that can depend on the selected rows.
func getMaskedTimes(rows catalog.Selector) segment.TimeSet {
	if rows.Times = rows.Times.Intersect(summary.ValidTimes); !rows.Times.IsEmpty() && hasPoints(rows) {
		rows.Times = addSuccessorTimes(rows.Times)
	}
	return segment.NewTimeSet(rows.Times).Align(summary.MinuteNanos)
}

func hasPoints(rows catalog.Selector) bool {
	return len(rows.Signals) == 0 || slices.Contains(rows.Signals, model.Metrics)
}

// discardMaskedRows returns the gaps for the rows that erasures change between the position of r and next. A masked
// point has another stream, so it raises the horizons of the counters.
func (r *replica) discardMaskedRows(erasures []*catalog.Erasure, next *position) (gaps []*segment.Region) {
	for _, erasure := range erasures {
		if current, _ := r.getPosition(); current.Epoch == 0 || !erasure.ChangesRowsIn(current.Epoch, next.Epoch) {
			continue
		}
		rows, services := erasure.ChangedRows, []string{segment.AllServices}
		if len(rows.Services) > 0 {
			services = slices.DeleteFunc(slices.Clone(rows.Services), func(service string) bool {
				return GetPartition(rows.Tenant, service) != r.partition
			})
		}
		tables := summary.Activity
		for _, signal := range model.Signals {
			if len(rows.Signals) == 0 || slices.Contains(rows.Signals, signal) {
				tables |= summary.GetSignalTables(signal)
			}
		}
		for _, service := range services {
			gaps = append(gaps, newGap(rows.Tenant, service, tables, getMaskedTimes(rows)))
		}
		if len(services) > 0 && hasPoints(rows) {
			r.counters.raiseHorizons(map[string]int64{rows.Tenant: rows.Times.End})
		}
	}
	return gaps
}

// listChangingTimes returns the times whose rebuild an erasure that is still rewriting rows of tenant would undo.
func (s *replicaSet) listChangingTimes(tenant string) (times segment.TimeSet) {
	erasures := s.options.Catalog.State().ListErasures()
	for index := range erasures {
		if erasure := &erasures[index]; erasure.Phase == catalog.ErasingRows && erasure.Selector.Tenant == tenant {
			times = times.Union(getMaskedTimes(erasure.ChangedRows))
		}
	}
	return times
}

// FindLastMaskEpoch is catalog.State.FindLastMaskEpoch for snapshot. It is zero for a Reader without a Store.
func (r *Reader) FindLastMaskEpoch(snapshot catalog.Snapshot) model.EpochNumber {
	if r.store == nil {
		return 0
	}
	return r.store.options.Catalog.State().FindLastMaskEpoch(snapshot.Tenant, snapshot.Epoch.Number)
}
