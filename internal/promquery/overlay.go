package promquery

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// Overlay has, by metric name, samples that are not stored yet: the results of the earlier rules of a group.
type Overlay map[string][]promql.Sample

// Add adds samples, which can be staleness markers.
func (o Overlay) Add(samples []promql.Sample) {
	for _, added := range samples {
		name := added.Metric.Get(nameLabel)
		o[name] = append(o[name], added)
	}
}

func (o Overlay) selectSamples(matchers []*labels.Matcher) (selected []promql.Sample) {
	requiredName := findRequiredValue(matchers, nameLabel)
	for name, samples := range o {
		if requiredName != "" && name != requiredName {
			continue
		}
		for _, candidate := range samples {
			if !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool {
				return !matcher.Matches(candidate.Metric.Get(matcher.Name))
			}) {
				selected = append(selected, candidate)
			}
		}
	}
	return selected
}

// SetOverlay makes Evaluate read overlay as if it were stored.
func (r *Reader) SetOverlay(overlay Overlay) { r.overlay = overlay }

// applyOverlay returns series with samples, sorted by labels. Of several samples of one series, the first counts.
func applyOverlay(series []storage.Series, samples []promql.Sample) []storage.Series {
	if len(samples) == 0 {
		return series
	}
	result, byLabels := make([]storage.Series, 0, len(series)), make(map[string]*overlaidSeries, len(samples))
	for _, added := range samples {
		if key := string(added.Metric.Bytes(nil)); byLabels[key] == nil {
			byLabels[key] = &overlaidSeries{added: added}
			result = append(result, byLabels[key])
		}
	}
	for _, stored := range series {
		if overlaid := byLabels[string(stored.Labels().Bytes(nil))]; overlaid != nil {
			overlaid.stored = stored
		} else {
			result = append(result, stored)
		}
	}
	slices.SortFunc(result, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return result
}

// overlaidSeries implements storage.Series.
type overlaidSeries struct {
	stored storage.Series // Nil for a new series.
	added  promql.Sample
}

func (s *overlaidSeries) Labels() labels.Labels { return s.added.Metric }

func (s *overlaidSeries) Iterator(buffer chunkenc.Iterator) chunkenc.Iterator {
	iterator := resetIterator(buffer)
	if s.stored != nil {
		iterator = s.stored.Iterator(iterator).(*sampleIterator)
	}
	index, exists := slices.BinarySearchFunc(iterator.samples, s.added.T, func(stored sample, timeMillis int64) int {
		return int(stored.time - timeMillis)
	})
	if !exists {
		added := sample{time: s.added.T, value: s.added.F}
		if s.added.H != nil {
			added.histogram = s.added.H.Copy()
		}
		iterator.samples = slices.Insert(iterator.samples, index, added)
		setCounterResetHints(iterator.samples)
	}
	return iterator
}

// ListJobServices returns the services under which series of job can be stored, or nil if that is any service.
func ListJobServices(job string) []string {
	if filters := newServiceFilter(job); filters != nil {
		return filters[0].Value.([]string)
	}
	return nil
}
