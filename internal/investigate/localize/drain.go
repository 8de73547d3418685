package localize

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// IsDrained reports whether an instance with requestCount requests in active had stopped getting them before calls began
// to be lost at faultNanos. It can then not have been their target, unless AnsweredCalls.HasLostSpans refutes the drain.
func IsDrained(requestCount float64, active model.TimeRange, faultNanos int64) bool {
	// An instance that dies loses the spans that it has not exported. Chance omits 7 requests once in 1,000 cases.
	const maxExportDelay, minMissingCount = time.Minute, 7
	idleNanos := faultNanos - int64(maxExportDelay) - active.End
	return requestCount*float64(idleNanos) > minMissingCount*float64(max(active.End-active.Start, idleNanos, 1))
}

// AnsweredCalls has the end times of the successful calls to one service, with and without the span of a handler.
type AnsweredCalls struct {
	Handled   []int64 `cbor:"1,keyasint"`
	Unhandled []int64 `cbor:"2,keyasint"`
}

// ListAnsweredCalls returns the calls of the baseline of sample by callee.
func (r *TraceRequest) ListAnsweredCalls(sample *callgraph.Sample) map[string]AnsweredCalls {
	usual, callsByCallee := buildProfile(sample.Baseline), map[string]AnsweredCalls{}
	for _, span := range sample.Baseline {
		if !span.IsComplete || span.IsEntry || span.IsPoolWait || span.Outcome != semconv.OutcomeOK {
			continue
		}
		if callee, isTraced := r.findCallee(usual, span); isTraced {
			calls := callsByCallee[callee]
			if span.GetHandler() != nil {
				calls.Handled = append(calls.Handled, span.EndNanos)
			} else {
				calls.Unhandled = append(calls.Unhandled, span.EndNanos)
			}
			callsByCallee[callee] = calls
		}
	}
	return callsByCallee
}

// HasLostSpans reports whether an instance with requestCount requests in active can have answered calls afterwards, while its
// service had totalRate requests per nanosecond. Its share of the calls then lacks a handler, whereas other instances take
// over from a drained one. If calls lack a handler, a drain must be the nearer hypothesis, and the loss must be refuted.
func (c AnsweredCalls) HasLostSpans(requestCount float64, active model.TimeRange, totalRate float64) bool {
	countTimes := func(times []int64) (beforeCount, afterCount float64) {
		for _, endNanos := range times {
			if endNanos > active.End {
				afterCount++
			}
		}
		return float64(len(times)) - afterCount, afterCount
	}
	handledBefore, handledAfter := countTimes(c.Handled)
	unhandledBefore, unhandledAfter := countTimes(c.Unhandled)
	usualShare := (handledBefore + 1) / (handledBefore + unhandledBefore + 1) // It is below 1 if the callee samples its spans.
	requestShare := min(requestCount/(totalRate*float64(max(active.End-active.Start, 1))), 1)
	if unhandledAfter == 0 {
		return false
	}
	const minZ = 2.33 // Chance refutes one loss in 100.
	afterCount, shareAfterLoss := handledAfter+unhandledAfter, float64(usualShare*(1-requestShare))
	variance := shareAfterLoss*(1-shareAfterLoss)/afterCount + shareAfterLoss*(1-usualShare)/(handledBefore+unhandledBefore+1)
	return handledAfter/afterCount-shareAfterLoss < max(usualShare*requestShare/2, minZ*math.Sqrt(variance))
}
