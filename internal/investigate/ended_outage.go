package investigate

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// A wide episode degrades hundreds of services, and not all of those are its members. After its end they must not be
// suspects, because a search of each would only find that episode again.

func isEndedOutage(episode *analysis.Episode) bool {
	return episode.HasEnded && episode.Diagnosis.IsWide()
}

// skipEndedOutages returns layout, a result of layOutTotals, with current cells that follow the ended wide episodes.
// A regression without an onset is in those too. It returns layout itself if the current window has no such cell.
func (p *projection) skipEndedOutages(layout cellLayout) cellLayout {
	cells := layout.Grids[1]
	times := cells.GetTimes()
	for _, episode := range p.record.Episodes {
		if isEndedOutage(episode) && episode.Times.Overlaps(cells.GetTimes()) {
			times.Start = max(times.Start, episode.Times.End+summary.BucketNanos)
		}
	}
	if times.Start == cells.GetTimes().Start {
		return layout
	}
	settledEnd := p.record.Current.End - summary.BucketNanos
	for _, option := range [...]struct{ stepNanos, endNanos int64 }{
		{cells.StepNanos, times.End}, {minute, settledEnd}, {minute / 2, settledEnd},
	} {
		step := option.stepNanos
		later := model.TimeRange{Start: ceilTime(times.Start, step), End: model.FloorTime(option.endNanos, step)}
		later.End = min(later.End, later.Start+int64(cells.CellCount)*step)
		if !later.IsEmpty() && later.Overlaps(p.windows.current) {
			layout.Grids = summary.Grids{layout.Grids[0], summary.NewGrid(later, step)}
			break
		}
	}
	return layout
}

// isOfEndedOutage reports whether symptom, which has ended, has lasted only during an ended wide episode, in a member
// of that or in a caller of one. The cells of symptom can last a minute.
func (p *projection) isOfEndedOutage(symptom *detect.Symptom) bool {
	times := p.scope.Timeline.GetTimes(symptom.Cells)
	return slices.ContainsFunc(p.record.Episodes, func(episode *analysis.Episode) bool {
		return isEndedOutage(episode) && times.Overlaps(episode.Times) &&
			times.Start >= episode.Times.Start-minute && times.End <= episode.Times.End+minute &&
			(episode.HasMember(symptom.Service) ||
				slices.ContainsFunc(p.scope.Graph.ListCallees(symptom.Service), episode.HasMember))
	})
}
