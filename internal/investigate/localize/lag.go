package localize

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Delivery is the spans that sent and processed one message.
type Delivery struct {
	Producer, Consumer *callgraph.Span
	Version, Host      string // Of the consumer.
}

// GetDelay returns the time for which the message waited, in nanoseconds.
func (d Delivery) GetDelay() int64 { return max(0, d.Consumer.GetStart()-d.Producer.EndNanos) }

// JoinDeliveries returns those of consumers that have a producer. The spans have only their IDs, times and status.
func JoinDeliveries(consumers, producers []*callgraph.Span) (deliveries []Delivery) {
	producersByReference := map[callgraph.Reference]*callgraph.Span{}
	for _, producer := range producers {
		producersByReference[producer.GetReference()] = producer
	}
	for _, consumer := range consumers {
		if producer := producersByReference[consumer.GetProducer()]; producer != nil {
			origin := consumer.GetOrigin()
			deliveries = append(deliveries,
				Delivery{producer.OmitAttributes(), consumer.OmitAttributes(), origin.Version, origin.Host})
		}
	}
	return deliveries
}

// A queue delay is degradation from minDelayRatio times the baseline plus delayMargin. minDelay hides the skew between the
// clocks of both ends.
const minDelayRatio, delayMargin, minDelay = 3, 2 * time.Second, 100 * time.Millisecond

// CanHaveBacklog reports whether most of deliveries have waited for delayMargin, or none has a recent producer.
func CanHaveBacklog(deliveries []Delivery) bool {
	return len(deliveries) == 0 || ComputeMedianDelay(deliveries) >= int64(delayMargin)
}

// IsDelayedBeyond reports whether the delay of d is degradation, compared with that of baseline.
func (d Delivery) IsDelayedBeyond(baseline Delivery) bool {
	return d.GetDelay() >= minDelayRatio*baseline.GetDelay()+int64(delayMargin)
}

// HasLongerDelay reports whether the median delay of the later deliveries is degradation, compared with that of the earlier.
func HasLongerDelay(deliveries [2][]Delivery) bool {
	return min(len(deliveries[0]), len(deliveries[1])) > 0 &&
		findMedianDelivery(deliveries[1]).IsDelayedBeyond(findMedianDelivery(deliveries[0]))
}

// ComputeMedianDelay returns the nanoseconds for which most of deliveries have waited, or 0 without any.
func ComputeMedianDelay(deliveries []Delivery) int64 {
	if len(deliveries) == 0 {
		return 0
	}
	return findMedianDelivery(deliveries).GetDelay()
}

func findMedianDelivery(deliveries []Delivery) Delivery {
	return slices.SortedStableFunc(slices.Values(deliveries), func(left, right Delivery) int {
		return cmp.Compare(left.GetDelay(), right.GetDelay())
	})[len(deliveries)/2]
}

// AddQueueDelay adds a symptom to service if its consumers start much later after their producers than in the baseline,
// and reports whether it has. It also adds the producers' services as callers.
func (s *Scope) AddQueueDelay(service string, deliveries []Delivery) bool {
	shift := s.findDelayShift(service, s.Timeline, deliveries, 1)
	if shift.IsSignificant() {
		s.addDelaySymptom(service, shift)
	}
	return shift.IsSignificant()
}

// AddStandingQueueDelay is AddQueueDelay for the deliveries of a baseline that can precede s.Timeline, and those of the
// current window. Its threshold is that of an onset of the given age. The symptom has no BaselineCells.
func (s *Scope) AddStandingQueueDelay(service string, deliveries [2][]Delivery, age time.Duration) bool {
	var baseline model.TimeRange
	for _, delivery := range deliveries[0] {
		baseline = baseline.Union(model.TimeRange{Start: delivery.Consumer.EndNanos, End: delivery.Consumer.EndNanos + 1})
	}
	if baseline.IsEmpty() {
		return false
	}
	timeline := &changepoint.Timeline{
		Cells: append([]model.TimeRange{baseline}, s.Timeline.Cells[s.Timeline.CurrentStart:]...), CurrentStart: 1,
	}
	shift := s.findDelayShift(service, timeline, slices.Concat(deliveries[:]...), changepoint.GetAgeFactor(age))
	if shift.IsSignificant() {
		offset := s.Timeline.CurrentStart - timeline.CurrentStart
		shift.Cells = changepoint.Interval{First: shift.Cells.First + offset, End: shift.Cells.End + offset}
		shift.BaselineCells, shift.HasOnset = changepoint.Interval{}, false
		s.addDelaySymptom(service, shift).BeforeOnset = baseline
	}
	return shift.IsSignificant()
}

// findDelayShift tests the delays of deliveries on timeline. It sets s.Deliveries if the result is significant.
func (s *Scope) findDelayShift(
	service string, timeline *changepoint.Timeline, deliveries []Delivery, thresholdFactor float64,
) changepoint.Shift {
	for _, delivery := range deliveries {
		s.Graph.AddCall(delivery.Producer.Service, service)
	}
	shift, deliveries := ScanDelays(timeline, deliveries, thresholdFactor)
	selectDeliveries := func(cells changepoint.Interval) []Delivery {
		return slices.DeleteFunc(slices.Clone(deliveries), func(delivery Delivery) bool {
			return !timeline.GetTimes(cells).Contains(delivery.Consumer.EndNanos)
		})
	}
	if !shift.IsSignificant() {
		return shift
	}
	usual, current := findMedianDelivery(selectDeliveries(shift.BaselineCells)), selectDeliveries(shift.Cells)
	quoted := findMedianDelivery(current)
	isDelayed := func(delivery Delivery) bool { return delivery.IsDelayedBeyond(usual) }
	if !isDelayed(quoted) && slices.ContainsFunc(current, isDelayed) {
		quoted = findMedianDelivery(slices.DeleteFunc(current,
			func(delivery Delivery) bool { return !isDelayed(delivery) }))
	}
	s.Deliveries[service] = [2]Delivery{usual, quoted}
	return shift
}

func (s *Scope) addDelaySymptom(service string, shift changepoint.Shift) *detect.Symptom {
	return s.AddSymptom(detect.Symptom{
		Shift: shift, Service: service, Kind: detect.Lag, Signal: model.Traces, Unit: detect.UnitMillis,
		Severity: detect.ComputeSeverity(&shift, 1),
	})
}

// ScanDelays returns the rise of the delays of deliveries by thresholdFactor times the usual margin, and those that
// have it: all, or else the ones of one operation, which names the topic, or of one host.
func ScanDelays(
	timeline *changepoint.Timeline, deliveries []Delivery, thresholdFactor float64,
) (clearest changepoint.Shift, group []Delivery) {
	if clearest, group = scanPooledDelays(timeline, deliveries, thresholdFactor), deliveries; clearest.IsSignificant() {
		return clearest, group
	}
	groups := map[string][]Delivery{}
	for _, delivery := range deliveries {
		for _, key := range [...]string{"operation " + delivery.Consumer.Name, "host " + delivery.Host} {
			groups[key] = append(groups[key], delivery)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		shift := scanPooledDelays(timeline, groups[key], thresholdFactor)
		if shift.PayForSearch(len(groups)); shift.Effect >= 1 && shift.IsClearerThan(&clearest) {
			clearest, group = shift, groups[key]
		}
	}
	return clearest, group
}

func scanPooledDelays(
	timeline *changepoint.Timeline, deliveries []Delivery, thresholdFactor float64,
) changepoint.Shift {
	levels := make(changepoint.Series, len(timeline.Cells))
	for _, delivery := range deliveries {
		delay := max(delivery.GetDelay(), int64(minDelay))
		for cell, times := range timeline.Cells {
			if times.Contains(delivery.Consumer.EndNanos) {
				levels[cell].Sum += float64(summary.GetLevel(delay))
				levels[cell].Weight++
			}
		}
	}
	return detect.FindDurationShift(timeline, levels, 0, 1+float64(thresholdFactor*(minDelayRatio-1)),
		thresholdFactor*float64(delayMargin.Milliseconds()))
}
