package attribution

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// ReleaseContrast compares two explanations of the bad spans around an onset: that their traces pass through a new
// version, and that a fault has started at some time whatever the version. It needs no old version that still runs.
type ReleaseContrast struct {
	Service string
	Rollout detect.Rollout
	// LogBayesFactor is that of the version against an unknown time.
	LogBayesFactor float64
	// ControlDeviance is that by which the version fits better than even the best time. It grows with the traces
	// through older versions that were healthy meanwhile.
	ControlDeviance float64
	// ServiceDeviance is that by which the fault is confined to the traces through Service, whatever their version.
	ServiceDeviance float64
}

// IsControlled reports whether more than the time links the fault to the release.
func (c *ReleaseContrast) IsControlled() bool {
	const minControlDeviance = 8
	return c.ControlDeviance >= minControlDeviance
}

// passage is one span, and the versions of a service on its trace.
type passage struct {
	startNanos       int64
	sample           changepoint.Sample
	isThroughService bool
	isThroughVersion bool
}

// Measure sets the results of c from spans, which are those of sample.Current that can have the fault.
func (c *ReleaseContrast) Measure(sample *callgraph.Sample, spans []localize.LabeledSpan) {
	const minThroughBadCount = 4
	passages := c.listPassages(sample.Current, spans)
	var through, others changepoint.Sample
	for _, p := range passages {
		if p.isThroughVersion {
			through = addSamples(through, p.sample, 1)
		} else {
			others = addSamples(others, p.sample, 1)
		}
	}
	deviance := computeExcessDeviance(through, others)
	maxDeviance, meanDeviance := measureSteps(passages, sample.Windows.Current, false)
	// A fault can also be one of the requests that involve the service.
	serviceMax, serviceMean := measureSteps(passages, sample.Windows.Current, true)
	c.LogBayesFactor = (deviance - max(meanDeviance, serviceMean)) / 2
	if through.Sum < minThroughBadCount || others.GetLevel() > through.GetLevel()/3 {
		c.LogBayesFactor = min(c.LogBayesFactor, 0)
	}
	c.ServiceDeviance = max(serviceMax-maxDeviance, 0)
	c.ControlDeviance = max(deviance-max(maxDeviance, serviceMax), 0)
}

func addSamples(sum, added changepoint.Sample, factor float64) changepoint.Sample {
	return Counts{Current: sum}.add(Counts{Current: added}, factor).Current
}

// computeExcessDeviance is 0 unless affected has the greater share of bad records.
func computeExcessDeviance(affected, others changepoint.Sample) float64 {
	if others.Weight == 0 || affected.GetLevel() <= others.GetLevel() {
		return 0
	}
	return changepoint.ComputeBinomialDeviance(affected, others)
}

// listPassages returns spans by start time. It omits the messages whose producer is not among sampledSpans.
func (c *ReleaseContrast) listPassages(sampledSpans []*callgraph.Span, spans []localize.LabeledSpan) (passages []passage) {
	spansByTrace := map[uint64][]*callgraph.Span{}
	// If the service has sent bad requests itself, only its own calls count, not its other spans in a trace.
	if slices.ContainsFunc(spans, func(span localize.LabeledSpan) bool {
		return span.IsBad && span.IsEntry && span.Parent != nil && span.Parent.Service == c.Service
	}) {
		sampledSpans = nil
	}
	for _, span := range sampledSpans {
		if span.Service == c.Service && span.HasTraceID() {
			spansByTrace[span.GetTraceHash()] = append(spansByTrace[span.GetTraceHash()], span)
		}
	}
	for _, span := range spans {
		related := slices.DeleteFunc(appendNeighbours([]*callgraph.Span{span.Span}, span.Span),
			func(other *callgraph.Span) bool { return other.Service != c.Service })
		traceHash, entry := span.GetTraceHash(), cmp.Or(span.GetEntry(), span.Span)
		if entry.Kind == semconv.KindConsumer {
			traceHash = entry.GetProducer().GetTraceHash()
		}
		if len(related) == 0 {
			related = slices.DeleteFunc(slices.Clone(spansByTrace[traceHash]), func(other *callgraph.Span) bool {
				return other.GetStart() > span.EndNanos
			})
		}
		if len(related) > 0 || entry.Kind != semconv.KindConsumer || traceHash == span.GetTraceHash() {
			passages = append(passages, passage{span.GetStart(), toSample(span), len(related) > 0,
				slices.ContainsFunc(related, func(other *callgraph.Span) bool {
					return other.GetOrigin().Version == c.Rollout.Version
				})})
		}
	}
	slices.SortStableFunc(passages, func(left, right passage) int { return cmp.Compare(left.startNanos, right.startNanos) })
	return passages
}

// measureSteps returns the deviance of the best time from which passages are bad, and that of the mean likelihood of
// all times. If isOfService, only the passages through the service become bad.
func measureSteps(passages []passage, times model.TimeRange, isOfService bool) (maxDeviance, meanDeviance float64) {
	const minPriorNanos = int64(2 * time.Minute)
	var later, others changepoint.Sample
	for _, p := range passages {
		others = addSamples(others, p.sample, 1)
	}
	deviances := make([]float64, len(passages))
	for index, p := range slices.Backward(passages) {
		if p.isThroughService || !isOfService {
			later, others = addSamples(later, p.sample, 1), addSamples(others, p.sample, -1)
		}
		deviances[index] = computeExcessDeviance(later, others)
		maxDeviance = max(maxDeviance, deviances[index])
	}
	weightedNanos, previousNanos := float64(time.Second), times.Start // Clocks differ by about that second.
	for index, p := range passages {
		weightedNanos += float64(float64(max(p.startNanos-previousNanos, 0)) * portable.Exp((deviances[index]-maxDeviance)/2))
		previousNanos = p.startNanos
	}
	return maxDeviance, maxDeviance + 2*portable.Log(weightedNanos/float64(max(times.End-times.Start, minPriorNanos)))
}
