package objstore

import (
	"sync"
	"time"
)

const (
	// minQueryTimeout lets a query try two nodes within the usual timeout of a client.
	minQueryTimeout = 4 * time.Second
	// slowResponseExpiry covers several probes, so that an idle node knows its store too.
	slowResponseExpiry = 4 * probeInterval
	// maxSampledBytes excludes the requests whose duration is mostly transfer time.
	maxSampledBytes = 256 << 10
)

// queryTimeout is how long a query waits for an endpoint. It is short, unless the endpoint has recently been slow but
// working. It is safe for concurrent use.
type queryTimeout struct {
	mutex      sync.Mutex
	slowest    time.Duration
	observedAt time.Time
}

func (q *queryTimeout) observeSuccess(startTime, endTime time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if latency := endTime.Sub(startTime); latency >= q.slowest || endTime.Sub(q.observedAt) > slowResponseExpiry {
		q.slowest, q.observedAt = latency, endTime
	}
}

func (q *queryTimeout) getTimeout() time.Duration {
	const latencyFactor = 3
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return min(max(minQueryTimeout, latencyFactor*q.slowest), baseAttemptTimeout)
}

// getOutageTimeout lets the one attempt of a read during an outage succeed at the endpoint's recent latency.
func (q *queryTimeout) getOutageTimeout() time.Duration {
	const latencyFactor = 2
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return min(max(outageAttemptTimeout, latencyFactor*q.slowest), minQueryTimeout)
}
