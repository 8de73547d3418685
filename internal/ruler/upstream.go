package ruler

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// upstreamTimeout is the time without progress, beyond its own wait for data, after which a group is not awaited.
const upstreamTimeout = time.Minute

// computeRemainingWait returns the time after which a group with the progress current is no longer awaited.
func (w *inputWait) computeRemainingWait(current *progress, now time.Time) time.Duration {
	return upstreamTimeout - min(now.Sub(w.deadline), now.Sub(current.advancedAt))
}

// pendingUpstream is an upstream group that has yet to evaluate an earlier time. The zero value is none.
type pendingUpstream struct {
	source   *group
	progress *progress
}

// findPendingUpstream returns the awaited upstream group whose evaluation is the last before w.time. Groups that read
// each other thus wake each other in order, instead of all polling. It keeps its previous result while that is awaited.
func (w *inputWait) findPendingUpstream(previous pendingUpstream, now time.Time) (last pendingUpstream) {
	considerGroup := func(source *group) {
		if current := w.getProgress(source.tenant, source.key); current != nil && current.next.Before(w.time) &&
			(last.source == nil || current.next.After(last.progress.next)) && w.computeRemainingWait(current, now) > 0 {
			last = pendingUpstream{source, current}
		}
	}
	if previous.source != nil && previous.source.set == w.group.set {
		considerGroup(previous.source)
	}
	if last.source == nil {
		for source := range w.group.iterateUpstream {
			considerGroup(source)
		}
	}
	return last
}

// checkResults reports whether the wait for the earlier samples of source is over. Its progress is nil before its start.
func (w *inputWait) checkResults(result *inputs, source *group, current *progress, now time.Time) (isOver bool) {
	if current == nil {
		return false
	}
	isSealed := func(position model.LogPosition) bool {
		return result.snapshot.Epoch.Cuts.GetIndex(position.Shard) >= position.Index
	}
	// A wait for an epoch after each evaluation would limit groups that can read each other to two a second.
	if !current.next.Before(w.time) && (isSealed(current.position) ||
		source != w.group && isSealed(current.previousPosition) && !w.group.canSelectSamples(current.storedState)) {
		result.addLateOrigins(current.lateOrigins)
		return true
	}
	if w.computeRemainingWait(current, now) > 0 {
		return false
	}
	result.isCovered = false
	result.lateOrigins = append(result.lateOrigins, newUnscopedOrigin(fmt.Sprintf("the results of group %q", source.Name)))
	return true
}

// canSelectSamples returns false only if no rule of g selects a sample of state, which is nil if it is unknown.
func (g *group) canSelectSamples(state *groupState) bool {
	var request prompb.WriteRequest
	if state == nil || request.Unmarshal(state.buildBatch()) != nil {
		return true
	}
	builder := labels.NewScratchBuilder(0)
	return slices.ContainsFunc(request.Timeseries, func(series prompb.TimeSeries) bool {
		metric := series.ToLabels(&builder, nil)
		isExcluding := func(matcher *labels.Matcher) bool { // A read can omit a label, such as that of a replica.
			return !matcher.Matches(metric.Get(matcher.Name)) && !matcher.Matches("")
		}
		return slices.ContainsFunc(g.Rules, func(rule *rulefile.Rule) bool {
			return slices.ContainsFunc(rule.Selectors, func(selector rulefile.Selector) bool {
				return selector.Signal == model.Metrics && !slices.ContainsFunc(selector.Matchers, isExcluding)
			})
		})
	})
}
