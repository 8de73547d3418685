package progress

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// seriesSketch is the MinHash of a set of series, in four registers of 16 bits. Zero stands for all series.
type seriesSketch uint64

// emptySketch is also that of a marker that ends a whole target, after which no series is left.
const emptySketch seriesSketch = math.MaxUint64

// newSeriesSketch returns the sketch of one encoded series. It omits the metadata, which a staleness marker can lack.
// isUp is the result of isUpSeries.
func newSeriesSketch(series []byte) (sketch seriesSketch, isUp bool) {
	const lowestBits = 0x0001_0001_0001_0001
	descriptor, _, attributes := block.ParseDescriptor(series)
	return seriesSketch(xxh3.HashSeed(attributes, xxh3.Hash(descriptor.Name)) | lowestBits), isUpSeries(descriptor.Name)
}

// isUpSeries reports whether a series lasts as long as its target. Prometheus writes up for as long as it scrapes one,
// and a Pushgateway has push_time_seconds for as long as a group exists.
func isUpSeries(name []byte) bool { return string(name) == "up" || string(name) == "push_time_seconds" }

// upRecord is twice the time of a record of an isUpSeries, plus 1 unless it is a staleness marker. Zero stands for none.
// The newest one decides whether the target exists, because the series of rules begin and end at other times.
type upRecord uint64

// maxUpAge is the age from which a sample of up no longer shows that remote write includes that series.
const maxUpAge = 15 * time.Minute

func newUpRecord(recordTime int64, isStale bool) upRecord {
	if isStale {
		return 2 * upRecord(recordTime)
	}
	return 2*upRecord(recordTime) + 1
}

func (r upRecord) isMarker() bool { return r != 0 && r%2 == 0 }

func (r upRecord) isSampleAfter(timeNanos int64) bool { return r%2 == 1 && int64(r/2) > timeNanos }

func (s seriesSketch) union(other seriesSketch) (result seriesSketch) {
	for mask := seriesSketch(0xffff); mask != 0; mask <<= 16 {
		result |= min(s&mask, other&mask)
	}
	return result
}

// seriesProgress tells whether every series of an origin has ended. The zero value stands for records of unknown series,
// of which only a marker that ends a whole target counts as one.
type seriesProgress struct {
	markers   seriesSketch // Of the staleness markers at Progress.NewestTime. Zero unless Progress.IsStale.
	samples   seriesSketch // Of the newest other records.
	sampleAge int64        // From those records to Progress.NewestTime, which it equals without any.
}

// joinSeries returns the seriesProgress of the join of a and b. isStale is that of the join.
func joinSeries(a, b *Progress, isStale bool) (result seriesProgress) {
	joinAtNewest := func(timeA, timeB int64, sketchA, sketchB seriesSketch) seriesSketch {
		switch {
		case timeA > timeB:
			return sketchA
		case timeB > timeA:
			return sketchB
		}
		return sketchA.union(sketchB)
	}
	timeA, timeB := a.NewestTime-a.series.sampleAge, b.NewestTime-b.series.sampleAge
	result.samples = joinAtNewest(timeA, timeB, a.series.samples, b.series.samples)
	result.sampleAge = max(a.NewestTime, b.NewestTime) - max(timeA, timeB)
	if isStale {
		result.markers = joinAtNewest(a.NewestTime, b.NewestTime, a.series.markers, b.series.markers)
	}
	return result
}

// IsRemoteWrite reports whether remote write has carried the newest samples, or any up series, at cluster version 4.
func (p *Progress) IsRemoteWrite() bool { return p.series.samples != 0 || p.up != 0 }

// IsScrape reports whether the origin has had an isUpSeries at cluster version 4, by either protocol.
func (p *Progress) IsScrape() bool { return p.up != 0 || p.isOTLPScrape }

// HasTargetEnded reports whether a staleness marker has ended the whole target, and so its host.
func (p *Progress) HasTargetEnded() bool {
	return p.IsStale && (p.series.markers == 0 || p.series.samples == emptySketch || p.up.isMarker())
}

// HaveAllSeriesEnded reports whether each series of the last collection has a staleness marker at NewestTime. If only a
// share q of them has, it is true with probability q^4. Without HasTargetEnded, a scrape can also have failed.
func (p *Progress) HaveAllSeriesEnded() bool {
	if p.HasTargetEnded() {
		return true
	}
	return p.IsStale && !p.up.isSampleAfter(p.NewestTime-int64(maxUpAge)) &&
		p.series.markers.union(p.series.samples) == p.series.markers
}
