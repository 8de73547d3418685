package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
)

const meanUserInterval = 10 * time.Second

// userMix describes users who each ask every meanUserInterval. Half of their scoped requests have no windows.
type userMix struct {
	userCount             int
	omitsFleetWideWindows bool // In half of the fleet-wide requests.
}

func (b *mainJob) drawUserRequest(mix userMix) plannedRequest {
	kind, isFleetWide := requestOwnWindows, rand.IntN(fleetWideInterval) == 0
	if (!isFleetWide || mix.omitsFleetWideWindows) && rand.IntN(2) == 0 {
		kind = requestServiceOnly
	}
	return b.requests.drawRequest(kind, isFleetWide, b.load.baselineAges)
}

// measurementRecorder collects measurements without their answers. It is safe for concurrent use.
type measurementRecorder struct {
	mutex        sync.Mutex
	measurements []measurement
}

func (r *measurementRecorder) addMeasurement(m measurement) {
	m.result = client.Investigation{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.measurements = append(r.measurements, m)
}

// runUsers sends the requests of mix for duration. Arrivals are a Poisson process, and wait neither for earlier answers
// nor for scrapes. A latency counts from the arrival.
func (b *mainJob) runUsers(ctx context.Context, name string, duration time.Duration, mix userMix) error {
	b.roundEndNanos.Store(roundInProgress)
	defer func() { b.roundEndNanos.Store(time.Now().UnixNano()) }()
	lastPeriod := new(sync.WaitGroup)
	defer func() { lastPeriod.Wait() }()
	meanIntervalNanos, arrival := float64(meanUserInterval)/float64(mix.userCount), time.Now()
	for periodEnd := arrival; duration > 0 && ctx.Err() == nil; duration -= b.reportPeriod {
		periodEnd = periodEnd.Add(min(duration, b.reportPeriod))
		var recorder measurementRecorder
		var requests sync.WaitGroup
		var usage clusterUsage
		usageEnd := periodEnd
		requests.Go(func() {
			getUsage := b.monitor.startUsageMeasurement(ctx, periodScrapeTimeout)
			_ = admission.Sleep(ctx, time.Until(usageEnd)) // runUsers returns the error of ctx.
			usage = getUsage()
		})
		for arrival.Before(periodEnd) && admission.Sleep(ctx, time.Until(arrival)) == nil {
			request, dueTime := b.drawUserRequest(mix), arrival
			requests.Go(func() {
				m := b.sendRequest(ctx, b.investigator, request, dueTime)
				b.checkMeasurement(&m)
				recorder.addMeasurement(m)
			})
			arrival = arrival.Add(time.Duration(rand.ExpFloat64() * meanIntervalNanos))
		}
		previousPeriod := lastPeriod
		lastPeriod = new(sync.WaitGroup)
		lastPeriod.Go(func() {
			requests.Wait()
			previousPeriod.Wait() // The figures are in the order of the arrivals.
			period := summarizeMeasurements(recorder.measurements, usage)
			period.Analyzer = usage.formatAnalyzer()
			b.results.addRound(name, period)
		})
	}
	return ctx.Err()
}
