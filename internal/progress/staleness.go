package progress

// isUpSeries reports whether a series lasts as long as its target. Prometheus writes up for as long as it scrapes one,
// and a Pushgateway has push_time_seconds for as long as a group exists.
func isUpSeries(name []byte) bool { return string(name) == "up" || string(name) == "push_time_seconds" }

// upRecord is twice the time of a record of an isUpSeries, plus 1 unless it is a staleness marker. Zero stands for none.
// The newest one decides whether the target exists, because the series of rules begin and end at other times.
type upRecord uint64

func newUpRecord(recordTime int64, isStale bool) upRecord {
	if isStale {
		return 2 * upRecord(recordTime)
	}
	return 2*upRecord(recordTime) + 1
}

func (r upRecord) isMarker() bool { return r != 0 && r%2 == 0 }

// HasTargetEnded reports whether a staleness marker has ended the whole target, and so its host.
func (p *Progress) HasTargetEnded() bool {
	return p.IsStale && (!p.hasOnlySeriesMarkers || p.up.isMarker())
}
