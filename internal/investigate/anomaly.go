package investigate

import (
	"math"

	"github.com/epochstore/epochstore/internal/model"
)

// anomalyType is what changed.
type anomalyType uint8

const (
	spanErrors anomalyType = iota
	spanLatency
	requestSurge
	requestDrop
	callAmplification // More calls to a peer for each request.
	problemLogs       // More records of a template that reports a problem.
	newTemplate       // A new template that reports no problem.
	vanishedTemplate  // Its share of the records fell.
	skippedTemplate   // It stopped although the requests that log it continued.
	resourceUsage     // CPU, memory, disk.
	concurrencyUsage  // Pools and queues, which also fill when a dependency is slow.
	metricErrors
	metricLatency
	metricThroughput
	metricOther
	anomalyTypeCount
)

// anomalyTraits has the signal of each anomalyType, and the weight of its evidence in the score of a cause.
var anomalyTraits = [anomalyTypeCount]struct {
	signal model.Signal
	weight float64
}{
	spanErrors:        {model.Traces, 1},
	spanLatency:       {model.Traces, 1},
	requestSurge:      {model.Traces, 0.6},
	requestDrop:       {model.Traces, 0.4},
	callAmplification: {model.Traces, 0.6},
	problemLogs:       {model.Logs, 0.8},
	newTemplate:       {model.Logs, 0.2},
	vanishedTemplate:  {model.Logs, 0.6},
	skippedTemplate:   {model.Logs, 0.8},
	resourceUsage:     {model.Metrics, 0.9},
	concurrencyUsage:  {model.Metrics, 0.6},
	metricErrors:      {model.Metrics, 0.7},
	metricLatency:     {model.Metrics, 0.4},
	metricThroughput:  {model.Metrics, 0.3},
	metricOther:       {model.Metrics, 0.3},
}

// anomaly is a change of one measurement of one service. The zero value is no change.
type anomaly struct {
	_ struct{} `cbor:",toarray"`

	Type     anomalyType
	Strength float64
	Times    model.TimeRange // The part of the current window that changed.
	// Subject is a span name, a log template or a key of summary.Metrics. It is empty for all spans or logs.
	Subject string
	// Peer is the target of the calls that changed, and PeerKey the attribute that names it, if there is one.
	Peer, PeerKey     string
	IsOutbound        bool
	Baseline, Current float64 // An error ratio, nanoseconds, events per second or a metric's value.
	// Excess is the additional failed spans, or nanoseconds of span duration, per second.
	Excess float64
	// IsGradual marks a gauge that kept rising during Times, as memory does in a leak.
	IsGradual bool
	// IsExclusive marks a duration without the time of nested spans, and IsOneHost a metric of the worst host alone.
	IsExclusive, IsOneHost bool
	// IsTail marks a rise of the share of slow spans. Summaries have that by the minute, so it can start up to a minute after Times.
	IsTail bool
}

func (t *timeline) newAnomaly(changed anomalyType, found shift) anomaly {
	if found.strength == 0 {
		return anomaly{}
	}
	return anomaly{
		Type: changed, Strength: found.strength, Times: t.getTimes(found.first, found.end),
		Baseline: found.baseline, Current: found.current,
	}
}

func (a *anomaly) exists() bool { return a.Strength > 0 }

func (a *anomaly) isSignificant() bool { return a.Strength >= significant }

func (a *anomaly) getSignal() model.Signal { return anomalyTraits[a.Type].signal }

// isAbsence reports whether records stopped, so that there are none to show or to explain.
func (a *anomaly) isAbsence() bool {
	return a.Type == requestDrop || a.Type == vanishedTemplate || a.Type == skippedTemplate
}

// getRatio returns Current/Baseline, or 1 for no change.
func (a *anomaly) getRatio() float64 {
	if !a.exists() {
		return 1
	}
	return a.Current / max(a.Baseline, math.SmallestNonzeroFloat32)
}

// getScore grows with the logarithm of the strength and saturates, so that no signal wins by its scale alone.
func (a *anomaly) getScore() float64 {
	const maxStrength = 16
	return anomalyTraits[a.Type].weight * math.Log2(1+min(a.Strength, maxStrength))
}

// keepStronger replaces a with other if that is stronger.
func (a *anomaly) keepStronger(other anomaly) {
	if other.Strength > a.Strength {
		*a = other
	}
}
