package report

import (
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A projection measures spans by the fields that the rollups store, if those can select them. One replica then answers
// the query for any window, whereas the recent rows of a service are on every node, and old ones in the object store.

// isInRollups reports whether the kind, the operation and the peer of a span decide whether it belongs to s.
func (s spanSelection) isInRollups() bool {
	needsParent := s.isInternal && !s.isOutbound && s.example == nil
	needsHost := s.example != nil && s.peer.Name == "" && s.example.Host != ""
	return s.field == "" && !needsParent && !needsHost
}

// planRolledUpSpans is planSpans for spans that are in the rollups, without a separator or sampling weights.
func (p *CausePlan) planRolledUpSpans(spans spanSelection, kind detect.Kind, windows callgraph.Windows) measurement {
	const countColumn, durationColumn, badCountColumn, microsPerMilli = 0, 1, 2, 1000
	request := query.Request{
		Signal: model.Traces, Filter: spans.filterKinds(),
		Aggregates: []query.Aggregate{countRows, {Op: query.OpAvg, Field: kernel.FieldDurationMicros}},
	}
	if spans.name != "" {
		operation := string(summary.AppendMaskedName(nil, []byte(spans.name)))
		request.Filter = append(request.Filter, FilterEqual(kernel.FieldOperation, operation))
	}
	if spans.peer.Name != "" {
		request.Filter = append(request.Filter, FilterEqual(kernel.FieldPeer, spans.peer.Name))
	}
	subject := "Count and mean duration of " + spans.String()
	name, unit, outcome := describeSpanFigure(kind)
	if outcomeName := semconv.OutcomeNames[outcome]; outcome != semconv.OutcomeOK {
		request.Aggregates = append(request.Aggregates,
			query.Aggregate{Op: query.OpCount, Filter: []query.Filter{FilterEqual(kernel.FieldOutcome, outcomeName)}})
		subject += ", and then the count of the " + outcomeName + " ones"
	}
	windows.Baseline, windows.Current = selectWholeCells(windows.Baseline), selectWholeCells(windows.Current)
	result := p.addComparison(subject, windows, request)
	result.figure.Name, result.figure.Unit = name+spans.String(), unit
	result.computeLevel = func(q *Query) float64 {
		switch unit {
		case detect.UnitMillis:
			return computeMean(q, countColumn, durationColumn) / microsPerMilli
		case detect.UnitPerSecond:
			return sumColumn(q, countColumn) / q.getSeconds()
		default:
			return sumColumn(q, badCountColumn) / sumColumn(q, countColumn)
		}
	}
	return result
}

// selectWholeCells returns the cells of the rollups that times contains or, if those are only one, times. A part of a
// cell is read from the rows.
func selectWholeCells(times model.TimeRange) model.TimeRange {
	cells := model.TimeRange{
		Start: -model.FloorTime(-times.Start, summary.BucketNanos), End: model.FloorTime(times.End, summary.BucketNanos),
	}
	if cells.End-cells.Start < 2*summary.BucketNanos {
		return times
	}
	return cells
}
