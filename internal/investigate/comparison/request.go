package comparison

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	defaultLimit, maxLimit = 10, 50
	defaultRange           = model.Time(15 * time.Minute)
)

// Body is a client.ComparisonRequest whose times can be offsets.
type Body struct {
	Snapshot string `json:"snapshot"`
	Signal   string `json:"signal"`
	setBody
	Selection setBody `json:"selection"`
	Baseline  setBody `json:"baseline"`
	Limit     int     `json:"limit"`
}

type setBody struct {
	Start  model.TimeText  `json:"start"`
	End    model.TimeText  `json:"end"`
	Filter json.RawMessage `json:"filter"`
}

// Request is a resolved Body. Each side has only a signal, a range and filters.
type Request struct {
	Selection, Baseline query.Request
	// definingFilters are those that only one side has. That their fields differ is no finding.
	definingFilters []query.Filter
	limit           int
}

// Resolve validates b, and counts its offsets from now.
func (b *Body) Resolve(now model.Time) (*Request, error) {
	selectionEnd, endErr := cmp.Or(b.Selection.End, b.End).Resolve(now, now)
	selectionStart, startErr := b.Selection.Start.Resolve(now, selectionEnd-defaultRange/2)
	defaults := query.Request{Start: selectionStart - min(selectionEnd-selectionStart, selectionStart), End: selectionEnd}
	if err := errors.Join(startErr, endErr); err != nil {
		return nil, err
	}
	shared, err := b.resolveSet(b.setBody, defaults, now)
	if err != nil {
		return nil, err
	}
	selection, selectionErr := b.resolveSet(b.Selection, shared, now)
	baseline, baselineErr := b.resolveSet(b.Baseline, shared, now)
	if err := errors.Join(selectionErr, baselineErr); err != nil {
		return nil, err
	}
	request := &Request{
		Selection: selection, Baseline: baseline, limit: cmp.Or(b.Limit, defaultLimit),
		definingFilters: slices.Concat(selection.Filter[len(shared.Filter):], baseline.Filter[len(shared.Filter):]),
	}
	switch {
	case b.Limit < 0 || b.Limit > maxLimit:
		return nil, model.Errorf(model.CodeInvalidArgument, "limit=%d is outside [1, %d]", b.Limit, maxLimit)
	case selection.End <= selection.Start:
		return nil, model.Errorf(model.CodeInvalidArgument, "the selection's end=%s is not after its start=%s",
			selection.End, selection.Start)
	case baseline.End <= baseline.Start:
		return nil, model.Errorf(model.CodeInvalidArgument, "the baseline's end=%s is not after its start=%s",
			baseline.End, baseline.Start)
	case len(selection.Filter) == len(shared.Filter) && selection.Start <= baseline.Start && baseline.End <= selection.End:
		return nil, model.Errorf(model.CodeInvalidArgument,
			"the selection has every record of the baseline: give selection a filter, or one side a start and end")
	}
	return request, nil
}

// resolveSet returns the records of set that match the filters of parent, whose range is the default.
func (b *Body) resolveSet(set setBody, parent query.Request, now model.Time) (query.Request, error) {
	data, err := json.Marshal(map[string]any{"signal": b.Signal, "filter": set.Filter})
	if err != nil {
		return parent, err
	}
	request, err := query.ParseRequest(data, now)
	start, startErr := set.Start.Resolve(now, parent.Start)
	end, endErr := set.End.Resolve(now, parent.End)
	request.Start, request.End, request.Filter = start, end, slices.Concat(parent.Filter, request.Filter)
	return request, errors.Join(err, startErr, endErr)
}
