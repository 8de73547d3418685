package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

// stragglerRatio is the multiple of the usual time after which a call is late.
const stragglerRatio = 2

// UsualLatency estimates the 75th percentile of the latencies of one kind of call. The zero value has no sample.
type UsualLatency struct{ nanos atomic.Int64 }

// addSample moves the estimate three times as far up for a longer latency as down for a shorter one, so it settles where a
// quarter are longer. A concurrent sample can be lost.
func (u *UsualLatency) addSample(latency time.Duration) {
	const stepDivisor, minNanos = 32, int64(time.Millisecond)
	switch estimate := u.nanos.Load(); {
	case estimate == 0:
		u.nanos.Store(max(int64(latency), minNanos))
	case int64(latency) > estimate:
		u.nanos.Store(estimate + 3*estimate/stepDivisor)
	default:
		u.nanos.Store(max(estimate-estimate/stepDivisor, minNanos))
	}
}

// UsualLatencies has a UsualLatency for each kind of call. It is safe for concurrent use.
type UsualLatencies struct{ byKind sync.Map }

// Get returns the UsualLatency of the calls of method that read a few services, or many.
func (u *UsualLatencies) Get(method string, isWide bool) *UsualLatency {
	type callKind struct {
		method string
		isWide bool
	}
	latency, _ := u.byKind.LoadOrStore(callKind{method, isWide}, &UsualLatency{})
	return latency.(*UsualLatency)
}

// StragglerDetector tells whether the unfinished calls of one fan-out wait for slow nodes. Otherwise they have much to do,
// or all nodes are busy, and a hedge would only add load. It is safe for concurrent use.
type StragglerDetector struct {
	startTime                  time.Time
	usual                      *UsualLatency
	quorumCount                int64
	finishedCount, quorumNanos atomic.Int64
	// thirdCount is a third of the calls of a wide fan-out, or else 0. thirdNanos is the time that those took.
	thirdCount int64
	thirdNanos atomic.Int64
}

// NewStragglerDetector starts the time of callCount calls. Too few for a quorum are compared with usual.
func NewStragglerDetector(callCount int, usual *UsualLatency) *StragglerDetector {
	const minQuorumCount, minWideCallCount = 3, 6
	d := &StragglerDetector{startTime: time.Now(), usual: usual, quorumCount: max(int64(callCount*2/3), minQuorumCount)}
	if callCount >= minWideCallCount {
		d.thirdCount = int64(callCount / 3)
	}
	return d
}

// RecordFinish counts the end of a call.
func (d *StragglerDetector) RecordFinish() {
	elapsed := time.Since(d.startTime)
	d.usual.addSample(elapsed)
	switch d.finishedCount.Add(1) {
	case d.thirdCount:
		d.thirdNanos.Store(max(int64(elapsed), 1))
	case d.quorumCount:
		d.quorumNanos.Store(int64(elapsed))
	}
}

// IsLate reports whether the calls have taken stragglerRatio times as long as the first two thirds of them or, while those
// have not finished, as such calls usually take. If no node has a cached result, all calls take longer than usual. So
// those of a wide fan-out must also have taken stragglerRatio times as long as their first third, or maxThirdWait.
func (d *StragglerDetector) IsLate() bool {
	const maxThirdWait = time.Second
	elapsed, referenceNanos := time.Since(d.startTime), d.quorumNanos.Load()
	if referenceNanos == 0 {
		thirdNanos := d.thirdNanos.Load()
		if d.thirdCount > 0 && thirdNanos == 0 && elapsed < maxThirdWait {
			return false
		}
		referenceNanos = max(d.usual.nanos.Load(), thirdNanos)
	}
	if referenceNanos == 0 {
		const unknownLatency = 50 * time.Millisecond
		referenceNanos = int64(unknownLatency)
	}
	return int64(elapsed) >= stragglerRatio*referenceNanos
}
