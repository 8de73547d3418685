package promquery

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/epochstore/epochstore/internal/model"
)

// Overlay has, by metric name, samples that are not stored: the results of the earlier rules of a group, or corrections.
type Overlay map[string]overlaidMetric

type overlaidMetric struct {
	samples  []promql.Sample
	replaced model.TimeRange // The stored samples of these times, in milliseconds, are hidden.
}

// Add adds samples, which can be staleness markers.
func (o Overlay) Add(samples []promql.Sample) {
	for _, added := range samples {
		name := added.Metric.Get(nameLabel)
		o[name] = overlaidMetric{append(o[name].samples, added), o[name].replaced}
	}
}

// Replace hides the stored samples of the metric name during steps, and adds samples before those that o has. It does not
// affect a shallow copy of o.
func (o Overlay) Replace(name string, steps Steps, samples []promql.Sample) {
	replaced := o[name].replaced.Union(model.TimeRange{Start: steps.Start, End: steps.End + 1})
	o[name] = overlaidMetric{slices.Concat(samples, o[name].samples), replaced}
}

// selectMetrics returns the metrics whose series matchers can select, with only the samples that match.
func (o Overlay) selectMetrics(matchers []*labels.Matcher) Overlay {
	requiredName, selected := findRequiredValue(matchers, nameLabel), Overlay{}
	for name, metric := range o {
		if requiredName != "" && name != requiredName {
			continue
		}
		result := overlaidMetric{replaced: metric.replaced}
		for _, candidate := range metric.samples {
			if !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool {
				return !matcher.Matches(candidate.Metric.Get(matcher.Name))
			}) {
				result.samples = append(result.samples, candidate)
			}
		}
		if len(result.samples) > 0 || !result.replaced.IsEmpty() {
			selected[name] = result
		}
	}
	return selected
}

// SetOverlay makes Evaluate read overlay as if it were stored.
func (r *Reader) SetOverlay(overlay Overlay) { r.overlay = overlay }

// applyOverlay returns series with overlay, sorted by labels. Of several samples of one series and time, the first counts.
func applyOverlay(series []storage.Series, overlay Overlay) []storage.Series {
	if len(overlay) == 0 {
		return series
	}
	result, byLabels := make([]storage.Series, 0, len(series)), map[string]*overlaidSeries{}
	var key []byte
	findSeries := func(seriesLabels labels.Labels) *overlaidSeries {
		if key = seriesLabels.Bytes(key); byLabels[string(key)] == nil {
			added := &overlaidSeries{labels: seriesLabels}
			added.replaced, byLabels[string(key)], result = overlay[seriesLabels.Get(nameLabel)].replaced, added, append(result, added)
		}
		return byLabels[string(key)]
	}
	for _, metric := range overlay {
		for _, added := range metric.samples {
			overlaid := findSeries(added.Metric)
			overlaid.samples = append(overlaid.samples, added)
		}
	}
	for _, stored := range series {
		findSeries(stored.Labels()).stored = stored
	}
	slices.SortFunc(result, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return result
}

// overlaidSeries implements storage.Series.
type overlaidSeries struct {
	overlaidMetric
	labels labels.Labels
	stored storage.Series // Nil for a new series.
}

func (s *overlaidSeries) Labels() labels.Labels { return s.labels }

func (s *overlaidSeries) Iterator(buffer chunkenc.Iterator) chunkenc.Iterator {
	iterator := resetIterator(buffer)
	if s.stored != nil {
		iterator = s.stored.Iterator(iterator).(*sampleIterator)
	}
	samples := slices.DeleteFunc(iterator.samples, func(stored sample) bool {
		return s.replaced.Start <= stored.time && stored.time < s.replaced.End
	})
	for _, source := range s.samples {
		added := sample{time: source.T, value: source.F}
		if source.H != nil {
			added.histogram = source.H.Copy()
		}
		samples = append(samples, added)
	}
	slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	iterator.samples = slices.CompactFunc(samples, func(a, b sample) bool { return a.time == b.time })
	setCounterResetHints(iterator.samples)
	return iterator
}

// ListJobServices returns the services under which series of job can be stored, or nil if that is any service.
func ListJobServices(job string) []string {
	if filters := newServiceFilter(job); filters != nil {
		return filters[0].Value.([]string)
	}
	return nil
}
