package score

import (
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/epochstore/epochstore/client"
)

// Truth is what the generator knows of a case, to check the times and counts that a report prints.
type Truth struct {
	// Onset is the start of the fault, and FirstHarm the time of the tenth affected request that the telemetry can show.
	Onset, FirstHarm time.Time
	IsGradual        bool
	ExportInterval   time.Duration // Of the metrics.
	Requests         map[string][]Request
}

// Request is one that a service has handled. Those of a service ascend by their End.
type Request struct {
	End               int64 // In Unix nanoseconds.
	IsFailed, HasSpan bool
}

// onsetTolerance is the precision of a printed time beyond that of the telemetry.
const onsetTolerance = 30 * time.Second

// checkOnset returns an error if cause states a time, as that of an abrupt fault, at which that has not started.
func (t *Truth) checkOnset(cause Cause) error {
	earliest, latest := t.Onset.Add(-onsetTolerance-t.ExportInterval), t.FirstHarm.Add(onsetTolerance+2*t.ExportInterval)
	if cause.Onset.After(latest) || cause.Onset.Before(earliest) {
		return fmt.Errorf("onset=%s is outside [%s, %s]", cause.Onset.Format(time.TimeOnly),
			earliest.UTC().Format(time.TimeOnly), latest.UTC().Format(time.TimeOnly))
	}
	return nil
}

// countRequests returns all requests of service in [start, end), and the failed ones.
func (t *Truth) countRequests(service string, start, end time.Time, needsSpan bool) (counts [2]float64) {
	requests := t.Requests[service]
	first := sort.Search(len(requests), func(index int) bool { return requests[index].End >= start.UnixNano() })
	for _, request := range requests[first:] {
		if request.End < end.UnixNano() && (request.HasSpan || !needsSpan) {
			if counts[0]++; request.IsFailed {
				counts[1]++
			}
		}
	}
	return counts
}

// checkCount returns an error unless the impact link has the true numbers of requests. Plain counts of spans are exact.
// A counter has whole export intervals, and an estimate its sampling noise.
func (t *Truth) checkCount(link client.ChainLink) error {
	const maxZ, extrapolationError = 4, 0.25
	stated, margin := link.Requests, time.Duration(0)
	if stated.Basis == client.BasisCounter {
		margin = t.ExportInterval
	}
	start, end, needsSpan := stated.Window.Start, stated.Window.End, stated.Basis == client.BasisSpans
	least := t.countRequests(link.Service, start.Add(margin), end.Add(-margin), needsSpan)
	greatest := t.countRequests(link.Service, start.Add(-margin), end.Add(margin), needsSpan)
	spanWeight := greatest[0] / max(t.countRequests(link.Service, start, end, true)[0], 1)
	for index, count := range [...]int64{stated.Total, stated.Failed} {
		var tolerance float64
		if stated.Basis == client.BasisWeightedSpans {
			tolerance = maxZ * math.Sqrt(spanWeight*(greatest[index]+spanWeight))
		}
		if stated.IsExtrapolated {
			tolerance += extrapolationError * greatest[index]
		}
		if float64(count) < least[index]-tolerance || float64(count) > greatest[index]+tolerance {
			return fmt.Errorf("service=%s basis=%s has %s=%d, expected %.0f to %.0f", link.Service, stated.Basis,
				[...]string{"total", "failed"}[index], count, least[index]-tolerance, greatest[index]+tolerance)
		}
	}
	return nil
}

// gradeFigures adds the measures Onset and Counts of the first cause to grade, where they apply.
func (l Label) gradeFigures(cause Cause, grade *Grade) {
	addCheck := func(measure Measure, err error) {
		isRight, isKnown := grade.Checks[measure]
		if grade.Checks[measure] = err == nil && (isRight || !isKnown); err != nil {
			grade.FigureErrors = append(grade.FigureErrors, err.Error())
		}
	}
	if len(l.Causes) == 1 && grade.HasLocation && !l.Truth.IsGradual && l.Truth.FirstHarm.After(l.Truth.Onset) && !cause.AlreadyPresent && !l.IsLate {
		addCheck(Onset, l.Truth.checkOnset(cause))
	}
	for _, link := range cause.Chain {
		// Declines and logs count other records than requests.
		if link.Requests != nil && link.Requests.Basis != client.BasisLogs && l.Truth.Requests[link.Service] != nil && !l.IsLate {
			addCheck(Counts, l.Truth.checkCount(link))
		}
	}
}
