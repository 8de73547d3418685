// Package metrics finds symptoms and their mechanisms in the metric series of one service. The meaning of each series
// comes from package semconv, and a series without a known meaning is never a symptom. The package does no I/O.
package metrics

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The upper bounds of detect.Symptom.Severity.
const (
	maxRequestSeverity     = 0.9
	maxIndirectSeverity    = 0.6
	maxObservationSeverity = 0.3
)

// detector examines the metrics of one service.
type detector struct {
	timeline       *changepoint.Timeline
	service        string
	families       []*family
	traffic        changepoint.Series // Requests per second, or nil.
	trafficFamily  *family
	exposure       changepoint.Series // Of all families. It is nil until buildSparseRates needs it.
	samples        changepoint.Series // The storage of the series.
	symptoms       []detect.Symptom
	familyStorage  familyStorage
	uncoveredCells changepoint.Interval
}

var detectorPool = sync.Pool{New: func() any { return new(detector) }}

func acquireDetector(timeline *changepoint.Timeline, service string, series []summary.Metric) *detector {
	d := detectorPool.Get().(*detector)
	d.timeline, d.service, d.families = timeline, service, d.familyStorage.groupFamilies(series)
	d.selectTraffic()
	return d
}

// release invalidates all series of d.
func (d *detector) release() {
	*d = detector{samples: d.samples[:0], familyStorage: d.familyStorage}
	detectorPool.Put(d)
}

// FindSymptoms returns the degradation that series show, most severe first.
func FindSymptoms(timeline *changepoint.Timeline, service string, series []summary.Metric) []detect.Symptom {
	return FindSymptomsInContext(timeline, service, series, Context{})
}

// Context is what the other signals and the coverage of a service show.
type Context struct {
	// HasRequests and HasAllRequests are the results of those functions of package detect.
	HasRequests, HasAllRequests bool
	UncoveredCells              changepoint.Interval // Of the metrics.
}

// FindSymptomsInContext is FindSymptoms, but omits the latency and the throughput that the spans measure better.
func FindSymptomsInContext(
	timeline *changepoint.Timeline, service string, series []summary.Metric, context Context,
) []detect.Symptom {
	d := acquireDetector(timeline, service, series)
	defer d.release()
	d.uncoveredCells = context.UncoveredCells
	for _, f := range d.families {
		switch f.Class {
		case semconv.ClassTargets:
			d.detectUnavailableTargets(f)
		case semconv.ClassRestarts:
			d.detectRestarts(f)
		case semconv.ClassSuccess, semconv.ClassFailures:
			d.detectFailures(f)
		case semconv.ClassLag:
			d.detectLag(f)
		case semconv.ClassLatency, semconv.ClassThroughput, semconv.ClassUnknown:
			d.detectOutcomes(f)
		case semconv.ClassResource:
			d.detectSaturation(f)
		}
	}
	if !context.HasAllRequests || len(d.symptoms) > 0 {
		d.detectLatency()
		d.discountTimeouts()
		d.detectLostThroughput()
	}
	if !context.HasRequests {
		d.detectSurge()
	}
	d.removeRedundantSymptoms()
	d.symptoms = slices.DeleteFunc(d.symptoms, func(symptom detect.Symptom) bool {
		// Even a sample of spans has the calls, the hosts and the tail of the requests.
		isPart := symptom.IsOutbound || symptom.IsOfBusiestInstance || symptom.SlowedRate > 0
		return (symptom.Kind == detect.Latency || symptom.Kind == detect.Throughput) &&
			(context.HasAllRequests || context.HasRequests && isPart)
	})
	d.payForSearch()
	return d.sortSymptoms()
}

// removeRedundantSymptoms removes the symptoms of the busiest instance that all instances together show as well.
func (d *detector) removeRedundantSymptoms() {
	symptoms := slices.Clone(d.symptoms)
	d.symptoms = slices.DeleteFunc(d.symptoms, func(busiest detect.Symptom) bool {
		return busiest.IsOfBusiestInstance && slices.ContainsFunc(symptoms, func(other detect.Symptom) bool {
			delay := d.timeline.GetDuration(changepoint.Interval{First: busiest.Cells.First, End: other.Cells.First})
			return !other.IsOfBusiestInstance && other.HasSameSeries(&busiest) && delay <= time.Minute &&
				(other.IsOngoing || !busiest.IsOngoing)
		})
	})
}

// ListPeers returns the sorted, distinct callees that the labels of series name.
func ListPeers(series []summary.Metric) (peers []string) {
	var key []byte
	for index := range series {
		if len(series[index].Labels) == 0 {
			continue
		}
		if peer := describeSeries(&series[index], &key).Peer; peer != "" {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// addSymptom adds a shift of f. Its levels are those of reportedSeries, the series that the evidence query returns,
// although the shift can have been found in a transformation of that series. The result is valid until the next call.
func (d *detector) addSymptom(
	f *family, kind detect.Kind, shift changepoint.Shift, measure detect.Measure, reportedSeries changepoint.Series,
) *detect.Symptom {
	intervalNanos := f.measureInterval(shift.Cells)
	shift.Baseline, shift.Current = reportedSeries.Sum(shift.BaselineCells).GetLevel(),
		reportedSeries.Sum(shift.Cells).GetLevel()
	symptom := detect.Symptom{
		Shift: shift, Service: d.service, Kind: kind, Signal: model.Metrics, Name: f.name, Peer: f.Peer,
		IsOutbound: f.IsClient && f.Class != semconv.ClassResource && f.Class != semconv.ClassLag,
		Labels:     f.labels, Measure: measure, Unit: f.unit,
		Severity: detect.ComputeSeverity(&shift, maxIndirectSeverity),
	}
	symptom.IsProvisional = symptom.IsOutbound && f.Peer == "" // These calls can be long polls or background work.
	symptom.IntervalNanos, symptom.OutcomeKeys = intervalNanos, f.outcomeKeys
	if f.Instrument == semconv.Gauge {
		cells := shift.BaselineCells
		symptom.IntervalNanos = int64(d.timeline.GetDuration(cells)) / int64(max(reportedSeries.CountCells(cells), 1))
	}
	d.discountLatePoints(f, &symptom)
	d.symptoms = append(d.symptoms, symptom)
	return &d.symptoms[len(d.symptoms)-1]
}

func (f *family) sumCells(cells changepoint.Interval) (total summary.MetricCell) {
	for cell := cells.First; cell < cells.End; cell++ {
		total.Add(f.sumCell(cell))
	}
	return total
}

// measureInterval returns the mean nanoseconds between two points of a stream in cells.
func (f *family) measureInterval(cells changepoint.Interval) int64 {
	total := f.sumCells(cells)
	return total.ElapsedMillis / max(total.IntervalCount, 1) * 1e6
}

func (d *detector) sortSymptoms() []detect.Symptom {
	slices.SortStableFunc(d.symptoms, func(a, b detect.Symptom) int { return cmp.Compare(b.Severity, a.Severity) })
	return d.symptoms
}

// payForSearch divides the prior of a fault among what the metrics of each class measure. Several metrics of one
// resource, or several quantiles of one latency, change together.
func (d *detector) payForSearch() {
	type subject struct {
		resource semconv.ResourceKind
		peer     string
		isClient bool
	}
	for index := range d.symptoms {
		own := d.families[slices.IndexFunc(d.families, func(f *family) bool { return f.name == d.symptoms[index].Name })]
		subjects := map[subject]bool{}
		for _, f := range d.families {
			if f.Class == own.Class {
				subjects[subject{f.Resource, f.Peer, f.IsClient}] = true
			}
		}
		d.symptoms[index].PayForSearch(len(subjects))
	}
}
