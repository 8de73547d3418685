package suite

import (
	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
)

// listShortened has each recording without the start of its baseline, and without the end of its current window. That
// shows which answers are right only by a narrow margin.
func (o Options) listShortened() (cases []Case, _ error) {
	originals, err := o.listRecorded(false)
	for _, original := range originals {
		for _, window := range [...]string{"baseline", "current"} {
			cases = append(cases, Case{Family: original.Family, ID: original.ID + "/" + window, Load: func() (*store.Input, score.Label, error) {
				input, label, err := original.Load()
				if baseline, current := &input.Request.Baseline, &input.Request.Current; window == "baseline" {
					baseline.Start = baseline.Start.Add(baseline.End.Sub(baseline.Start) * 4 / 10)
				} else {
					current.End = current.End.Add(-current.End.Sub(current.Start) * 3 / 10)
				}
				return input, label, err
			}})
		}
	}
	return cases, err
}
