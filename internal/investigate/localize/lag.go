package localize

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Delivery is the spans that sent and processed one message.
type Delivery struct{ Producer, Consumer *callgraph.Span }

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
			deliveries = append(deliveries, Delivery{producer.OmitAttributes(), consumer.OmitAttributes()})
		}
	}
	return deliveries
}

// AddQueueDelay adds a symptom to service if its consumers start much later after their producers than in the baseline.
// It also adds the producers' services as callers.
func (s *Scope) AddQueueDelay(service string, deliveries []Delivery) {
	// minDelay hides the skew between the clocks of both ends.
	const minDelay, minRatio, margin, maxSeverity = 100 * time.Millisecond, 3, 2 * time.Second, 1
	levels := make(changepoint.Series, len(s.Timeline.Cells))
	for _, delivery := range deliveries {
		s.Graph.AddCall(delivery.Producer.Service, service)
		delay := max(delivery.GetDelay(), int64(minDelay))
		for cell, times := range s.Timeline.Cells {
			if times.Contains(delivery.Consumer.EndNanos) {
				levels[cell].Sum += float64(summary.GetLevel(delay))
				levels[cell].Weight++
			}
		}
	}
	shift := detect.FindDurationShift(s.Timeline, levels, 0, minRatio, margin)
	if !shift.IsSignificant() {
		return
	}
	slices.SortStableFunc(deliveries, func(left, right Delivery) int {
		return cmp.Compare(left.GetDelay(), right.GetDelay())
	})
	findMedian := func(cells changepoint.Interval) Delivery {
		selectedDeliveries := slices.DeleteFunc(slices.Clone(deliveries), func(delivery Delivery) bool {
			return !s.Timeline.GetTimes(cells).Contains(delivery.Consumer.EndNanos)
		})
		return selectedDeliveries[len(selectedDeliveries)/2]
	}
	s.Deliveries[service] = [2]Delivery{findMedian(shift.BaselineCells), findMedian(shift.Cells)}
	s.Services[service].Symptoms = append(s.Services[service].Symptoms, detect.Symptom{
		Shift: shift, Service: service, Kind: detect.Lag, Signal: model.Traces, Unit: detect.UnitMillis,
		Severity: detect.ComputeSeverity(&shift, maxSeverity),
	})
}
