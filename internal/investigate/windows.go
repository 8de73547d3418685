package investigate

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/summary"
)

const (
	// maxWindowNanos bounds the summaries that one investigation reads. Only the end of a longer window is compared.
	maxWindowNanos = 24 * 60 * minute
	// onsetSearchNanos is how far before the newest data an onset is searched.
	onsetSearchNanos     = 60 * minute
	defaultBaselineNanos = 15 * minute
	maxWaitLimit         = 10 * time.Minute
)

func toWindow(times model.TimeRange) Window {
	return Window{model.Time(times.Start), model.Time(times.End)}
}

func (w *Window) toRange() model.TimeRange {
	return model.TimeRange{Start: int64(w.Start), End: int64(w.End)}
}

func (w *Window) validate(name string) error {
	const latest = math.MaxInt64 - maxWindowNanos
	switch {
	case w == nil:
		return nil
	case w.End <= w.Start:
		return model.Errorf(model.CodeInvalidArgument, "%s.start=%s must be before %s.end=%s", name, w.Start, name, w.End)
	case w.Start <= 0 || int64(w.End) > latest:
		return model.Errorf(model.CodeInvalidArgument, "%s.start=%s and %s.end=%s are both required and must be in the years 1970 to 2261", name, w.Start, name, w.End)
	default:
		return nil
	}
}

// parseDuration parses an optional duration that must not be negative.
func parseDuration(name, text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return 0, model.Errorf(model.CodeInvalidArgument, "%s=%q is not a non-negative Go duration such as 30s or 168h", name, text)
	}
	return duration, nil
}

func (r *Request) validate() error {
	if err := r.Current.validate("current"); err != nil {
		return err
	}
	if err := r.Baseline.validate("baseline"); err != nil {
		return err
	}
	if r.Baseline != nil && r.BaselineOffset != "" {
		return model.Errorf(model.CodeInvalidArgument, "baseline and baseline_offset=%q exclude each other", r.BaselineOffset)
	}
	if _, err := parseDuration("baseline_offset", r.BaselineOffset); err != nil {
		return err
	}
	_, err := parseDuration("max_wait", r.MaxWait)
	return err
}

// chooseWindows returns the windows of a valid request, and a sentence for each that it shortened.
func (r reader) chooseWindows(ctx context.Context, request Request) (compared windows, notes []string, err error) {
	if request.Current != nil {
		compared.Current = request.Current.toRange()
		compared.Baseline = getPrecedingRange(compared.Current.Start, max(getLength(compared.Current), defaultBaselineNanos))
	} else if compared, err = r.searchOnset(ctx, request.Service); err != nil {
		return compared, nil, err
	}
	if offset, _ := parseDuration("", request.BaselineOffset); offset > 0 {
		if int64(offset) >= compared.Current.Start {
			return compared, nil, model.Errorf(model.CodeInvalidArgument, "baseline_offset=%q moves the baseline before 1970", request.BaselineOffset)
		}
		compared.Baseline = model.TimeRange{Start: compared.Current.Start - int64(offset), End: compared.Current.End - int64(offset)}
	} else if request.Baseline != nil {
		compared.Baseline = request.Baseline.toRange()
	}
	notes = []string{}
	for index, times := range [...]*model.TimeRange{&compared.Baseline, &compared.Current} {
		if getLength(*times) > maxWindowNanos {
			times.Start = times.End - maxWindowNanos
			notes = append(notes, fmt.Sprintf("Only the last 24 hours of the %s window were compared.", [...]string{"baseline", "current"}[index]))
		}
	}
	return compared, notes, nil
}

func getPrecedingRange(endNanos, lengthNanos int64) model.TimeRange {
	return model.TimeRange{Start: endNanos - lengthNanos, End: endNanos}
}

// searchOnset compares several recent periods with the time before them, and returns the windows on both sides of the
// strongest change. Without a change, it returns the shortest period.
func (r reader) searchOnset(ctx context.Context, symptom string) (windows, error) {
	extent, err := r.findRecentExtent(ctx, symptom)
	if err != nil {
		return windows{}, err
	}
	split := func(startNanos int64) windows {
		before := getPrecedingRange(startNanos, max(min(defaultBaselineNanos, startNanos-extent.Start), summary.BucketNanos))
		return windows{Baseline: before, Current: model.TimeRange{Start: startNanos, End: extent.End}}
	}
	eighths := [...]int64{1, 2, 4, 6}
	var candidates [len(eighths)]windows
	var strongest [len(eighths)]anomaly
	err = runConcurrently(ctx, len(eighths), func(ctx context.Context, index int) error {
		candidates[index] = split(model.FloorTime(extent.End-max(getLength(extent)*eighths[index]/8, summary.BucketNanos), summary.BucketNanos))
		surveyed, err := r.surveyScope(ctx, symptom, candidates[index])
		if err != nil {
			return err
		}
		surveyed.connectServices()
		if suspects, _ := surveyed.localize(); len(suspects) > 0 {
			strongest[index] = suspects[0].observations[suspects[0].primary].anomaly
		}
		return nil
	})
	best := 0
	for index := range strongest {
		if strongest[index].Strength > strongest[best].Strength {
			best = index
		}
	}
	if !strongest[best].exists() {
		return candidates[best], err
	}
	// The margin keeps the start of a gradual fault or a rollout out of the baseline.
	margin := min(minute, getLength(extent)/8)
	return split(model.FloorTime(max(strongest[best].Times.Start-margin, extent.Start+margin), summary.BucketNanos)), err
}

// findRecentExtent returns the last hour of the records of a service, or of the tenant. It ends before the newest
// record by a margin that sources normally cover.
func (r reader) findRecentExtent(ctx context.Context, symptom string) (model.TimeRange, error) {
	const marginNanos = 10 * second
	sealedAt := r.snapshot.Epoch.SealedAt
	extent := getPrecedingRange(model.FloorTime(sealedAt-marginNanos, summary.BucketNanos), onsetSearchNanos)
	// The tenant's newest record is used, because a service that has crashed has none.
	newest, isFound, err := r.findExtremeTime(ctx, "", extent, query.OrderDescending)
	if err == nil && !isFound {
		newest, isFound, err = r.findExtremeTime(ctx, symptom, model.TimeRange{End: extent.Start}, query.OrderDescending)
	}
	if err != nil || !isFound {
		return extent, err
	}
	extent = getPrecedingRange(min(extent.End, newest+1), onsetSearchNanos)
	oldest, isFound, err := r.findExtremeTime(ctx, symptom, extent, query.OrderAscending)
	if isFound {
		extent.Start = oldest
	}
	return extent, err
}

// findExtremeTime returns the time of the first record of any signal in the given order.
func (r reader) findExtremeTime(ctx context.Context, serviceName string, times model.TimeRange, order string) (timeNanos int64, isFound bool, err error) {
	request := query.Request{Start: model.Time(times.Start), End: model.Time(times.End), Fields: []string{"service"}, Order: order, Limit: 1}
	if serviceName != "" {
		request.Filter = []query.Filter{filterEqual("service", serviceName)}
	}
	for _, request.Signal = range model.Signals {
		result, err := r.queries.Execute(ctx, r.snapshot, request)
		if err != nil {
			return 0, false, err
		}
		for _, row := range result.Rows {
			if !isFound || (order == query.OrderAscending) == (int64(row.Time) < timeNanos) {
				timeNanos, isFound = int64(row.Time), true
			}
		}
	}
	return timeNanos, isFound, nil
}
