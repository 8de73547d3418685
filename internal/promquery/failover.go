package promquery

import "slices"

// Replicas scrape at different moments, so their merged samples have one irregular interval at a failover. Beside it, a
// short window has a single sample, or is not extrapolated to its end. A function of a counter therefore reads such a
// window from one replica, if any has all of it.

// listFailoverTimes appends the times of the merged samples whose near neighbor is from another replica.
func listFailoverTimes(millis []int64, samples []sample) []int64 {
	var previous *sample
	for index := range samples {
		if current := &samples[index]; !current.isMarker() {
			if previous != nil && previous.replicaIndex != current.replicaIndex &&
				current.time-previous.time <= marginMillis/2 {
				millis = append(millis, previous.time, current.time)
			}
			previous = current
		}
	}
	return millis
}

// correctFailovers replaces the results of the windows that have one of s.samples.failoverMillis.
func (s *seriesEvaluator) correctFailovers(series *storedSeries) {
	var steps []int
	for step, current := range s.windows.windows {
		if times := s.samples.failoverMillis; current.first < current.end {
			index, _ := slices.BinarySearch(times, s.samples.millis[current.first])
			if index < len(times) && times[index] <= s.samples.millis[current.end-1] {
				steps = append(steps, step)
			}
		}
	}
	results := slices.Clone(s.results)
	for chunks := range splitByReplica(series.chunks, (*chunk).getReplica) {
		// The merge has counted the conflicts.
		replica := storedSeries{reader: series.reader, chunks: chunks, hasCountedConflicts: true}
		if len(steps) == 0 || !s.samples.decodeSeries(&replica, s.readsStartTimes) {
			continue
		}
		s.windows.update(s.samples.millis)
		s.computeResults()
		steps = slices.DeleteFunc(steps, func(step int) bool {
			isCovered := s.coversWindow(step)
			if isCovered {
				results[step] = s.results[step]
			}
			return isCovered
		})
	}
	copy(s.results, results)
}

// coversWindow reports whether rate extrapolates s.samples to both ends of the window of step.
func (s *seriesEvaluator) coversWindow(step int) bool {
	current := s.windows.windows[step]
	millis := s.samples.millis[current.first:current.end]
	if len(millis) < 2 {
		return false
	}
	firstMillis, lastMillis := millis[0], millis[len(millis)-1]
	endMillis := s.windows.getEndMillis(step)
	maxDistance := max(firstMillis-(endMillis-s.rangeMillis), endMillis-lastMillis)
	return 10*maxDistance*int64(len(millis)-1) < 11*(lastMillis-firstMillis)
}
