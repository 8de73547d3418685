package breakdown

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/semconv"
)

// FindLargerRequests returns the field of an integer whose mean has at least doubled, and the segment that has the large
// values, if one does. Unless the key names a size, there must be one: an effect of a slowdown would reach all records.
func (w Windows) FindLargerRequests() (field string, segment Segment) {
	const minRatio, usualQuantile, minCount = 2, 0.98, 20
	valuesByKey := map[string]*[2][]int64{}
	for window, records := range w {
		for _, record := range records {
			for _, c := range record.Conditions {
				if value, isInteger := c.Value.(int64); isInteger {
					if valuesByKey[c.Key] == nil {
						valuesByKey[c.Key] = new([2][]int64)
					}
					valuesByKey[c.Key][window] = append(valuesByKey[c.Key][window], value)
				}
			}
		}
	}
	maxDeviance := 2.0 * minDeviance
	for _, name := range slices.Sorted(maps.Keys(valuesByKey)) {
		values, isSize := valuesByKey[name], semconv.DescribesSize(name)
		if min(len(values[0]), len(values[1])) < minCount || !isSize && !semconv.CanBeSize(name) ||
			computeSortedMean(values[1]) < minRatio*max(computeSortedMean(values[0]), 1) {
			continue
		}
		limit := values[0][int(usualQuantile*float64(len(values[0])))]
		marked := w.markRecords(func(record *Record) bool {
			return slices.ContainsFunc(record.Conditions, func(c Condition) bool {
				value, _ := c.Value.(int64)
				return c.Key == name && value > limit
			})
		})
		counts := marked.CountRecords(nil)
		deviance := changepoint.ComputeBinomialDeviance(counts[0], counts[1])
		if deviance <= maxDeviance || counts[1].GetLevel() < counts[0].GetLevel() {
			continue
		}
		segments := marked.removeKey(name).FindSegments([2]float64{})
		if len(segments) == 1 {
			field, segment, maxDeviance = "attr."+name, segments[0], deviance
		} else if isSize {
			field, segment, maxDeviance = "attr."+name, nil, deviance
		}
	}
	return field, segment
}

// DurationField is the name of a span's duration in a query.
const DurationField = "duration_ns"

// FindLongerRequests returns the value whose spans have come to take much of the time of all, because each takes far
// longer than the others. A queue alone would delay all alike.
func (w Windows) FindLongerRequests() (segment Segment) {
	const minShare, minRatio, minCount = 0.3, 2.5, 10
	s := newSearch(w, [2]float64{1, 1})
	for window := range w {
		w[window] = slices.Clone(w[window])
		for index := range w[window] {
			w[window][index].BadCount = w[window][index].DurationMicros
		}
	}
	total, maxGain := w.CountRecords(nil), 0.0
	for c, times := range w.countConditions(nil) {
		others := changepoint.Sample{Sum: total[1].Sum - times[1].Sum, Weight: total[1].Weight - times[1].Weight}
		share, usualShare := times[1].Sum/total[1].Sum, times[0].Sum/total[0].Sum
		if !s.isInput[c.Key] || min(times[1].Weight, others.Weight) < minCount || share < max(minShare, 2*usualShare) ||
			times[1].GetLevel() < minRatio*others.GetLevel() {
			continue
		}
		if gain := share - times[1].Weight/total[1].Weight; gain > maxGain || gain == maxGain && compareConditions(c, segment[0]) < 0 {
			segment, maxGain = Segment{c}, gain
		}
	}
	return segment
}

// computeSortedMean sorts values, so that their order does not affect the rounding.
func computeSortedMean(values []int64) (mean float64) {
	slices.Sort(values)
	for _, value := range values {
		mean += float64(value)
	}
	return mean / float64(len(values))
}

func (w Windows) removeKey(key string) Windows {
	for window := range w {
		w[window] = slices.Clone(w[window])
		for index, record := range w[window] {
			w[window][index].Conditions = slices.DeleteFunc(slices.Clone(record.Conditions),
				func(c Condition) bool { return c.Key == key })
		}
	}
	return w
}

// FindMisses returns the attribute value that states a cache miss, if its share among the records with its key has
// at least doubled.
func (w Windows) FindMisses() Segment {
	table, totals := w.countConditions(nil), map[string][2]float64{}
	var misses []Condition
	for c, counts := range table {
		totals[c.Key] = [2]float64{totals[c.Key][0] + counts[0].Weight, totals[c.Key][1] + counts[1].Weight}
		if counts[1].Weight >= minDeviance && semconv.IsCacheMiss(c.Key, c.Value) {
			misses = append(misses, c)
		}
	}
	slices.SortFunc(misses, compareConditions)
	for _, c := range misses {
		baseline := changepoint.Sample{Sum: table[c][0].Weight, Weight: totals[c.Key][0]}
		current := changepoint.Sample{Sum: table[c][1].Weight, Weight: totals[c.Key][1]}
		if baseline.Weight > 0 && current.GetLevel() >= 2*baseline.GetLevel() &&
			changepoint.ComputeBinomialDeviance(baseline, current) >= minDeviance {
			return Segment{c}
		}
	}
	return nil
}

// FindCache returns the only one of peers that records name together with a cache product, or "".
func (w Windows) FindCache(peers []string) (cache string) {
	for _, peer := range peers {
		counts := w.markRecords(func(record *Record) bool {
			return slices.ContainsFunc(record.Conditions, func(c Condition) bool { return c.Value == peer }) &&
				slices.ContainsFunc(record.Conditions, func(c Condition) bool { return semconv.IsCacheProduct(c.Value) })
		}).CountRecords(nil)
		if isCache := counts[0].Sum+counts[1].Sum > 0; isCache && cache != "" {
			return ""
		} else if isCache {
			cache = peer
		}
	}
	return cache
}
