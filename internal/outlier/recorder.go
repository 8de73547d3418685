package outlier

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	intervalDuration = 2 * time.Second
	// A latency counts once sustainedCount of the last windowLength intervals have reached it, so that repeated pauses
	// count like constant slowness.
	windowLength, sustainedCount = 16, 4
	readUnitBytes                = 1 << 20
)

// weightedMean is in nanoseconds.
type weightedMean struct{ sum, weight float64 }

func (m *weightedMean) addSample(latency time.Duration, weight float64) {
	m.sum, m.weight = m.sum+float64(latency)*weight, m.weight+weight
}

func (m weightedMean) getValue() time.Duration {
	if m.weight == 0 {
		return 0
	}
	return time.Duration(m.sum / m.weight)
}

// interval has the samples of the operations that ended during intervalDuration.
type interval struct {
	latencies     [signalCount]weightedMean
	work          [signalCount]float64 // In bytes or CPU seconds.
	roundTrips    []roundTrip
	maxProbeDelay time.Duration // Including the wait behind this node's own work.
}

// Recorder collects the latencies of one node. It is safe for concurrent use, and the zero value is ready.
type Recorder struct {
	mutex   sync.Mutex
	current interval
	window  []interval // Oldest first.
	report  Report

	retransmittedAt time.Time
	stalls          stallHistory
}

// RecordSync adds a write and fsync of the log.
func (r *Recorder) RecordSync(sizeBytes int, latency time.Duration) {
	r.addSample(DiskSync, latency, 1, float64(sizeBytes))
}

// RecordRead adds a read of a local file.
func (r *Recorder) RecordRead(sizeBytes int, latency time.Duration) {
	unitCount := max(float64(sizeBytes)/readUnitBytes, 1)
	r.addSample(DiskRead, time.Duration(float64(latency)/unitCount), unitCount, float64(sizeBytes))
}

// RecordRoundTrip adds a call to peer that needs no work. peerDelay is at least the peer's GetRecentStall at its answer.
func (r *Recorder) RecordRoundTrip(peer model.NodeID, latency, peerDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.roundTrips = append(r.current.roundTrips, roundTrip{peer, min(latency, maxRoundTrip), peerDelay})
	if latency >= minRetransmissionDelay {
		r.retransmittedAt = time.Now()
	}
}

func (r *Recorder) addSample(signal Signal, latency time.Duration, weight, work float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.latencies[signal].addSample(latency, weight)
	r.current.work[signal] += work
}

// GetReport returns the measurements as of the last interval.
func (r *Recorder) GetReport() Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report
}

// RunWithoutCPUProbe updates the report until ctx ends, with no samples of the Scheduling and Processor signals.
func (r *Recorder) RunWithoutCPUProbe(ctx context.Context) {
	for admission.Sleep(ctx, intervalDuration) == nil {
		r.endInterval(0, 0)
	}
}

// endInterval updates the report. The process has used cpuTime during the interval, and its probe has waited
// for up to maxProbeDelay.
func (r *Recorder) endInterval(cpuTime, maxProbeDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.maxProbeDelay = maxProbeDelay
	for signal, policy := range policies {
		if !policy.isDisk {
			r.current.work[signal] = cpuTime.Seconds()
		}
	}
	r.window, r.current = append(r.window[max(len(r.window)+1-windowLength, 0):], r.current), interval{}
	if len(r.window) < sustainedCount {
		return
	}
	combineRoundTrips(r.window)
	r.report = make(Report, signalCount)
	for signal := range signalCount {
		means, totalWork := make([]time.Duration, len(r.window)), 0.0
		for index, samples := range r.window {
			means[index], totalWork = samples.latencies[signal].getValue(), totalWork+samples.work[signal]
		}
		slices.Sort(means)
		r.report[signal] = Measurement{
			Latency: means[len(means)-sustainedCount], Load: totalWork / float64(len(means)) / intervalDuration.Seconds(),
		}
	}
}
