package ingest

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// minForwardedCount is the number of forwarded batches before a connection ends. A new connection costs about as
	// much CPU time as forwarding a few batches. See journal/fewer-requests.md.
	minForwardedCount = 16
	// maxBackoffFactor limits the multiple of minForwardedCount and minForwardingDuration for a sender that returns.
	maxBackoffFactor = 64
	// minForwardingDuration limits the reconnections of a sender with many batches per second.
	minForwardingDuration = 10 * time.Second

	reconnectionCacheBytes = 4 << 20 // Of each of the two caches.
)

// reconnections selects the connections to end, so that a load balancer moves a sender that ignores
// Result.PreferredURL to another node, until it reaches the leader of its shard. A connection on which the batches of
// each tenant have several leaders, as that of a gateway or a proxy, is not selected. It is safe for concurrent use.
type reconnections struct {
	mutex    sync.Mutex // Makes each update of both caches atomic.
	runs     *cache.Cache[connectionKey, forwardingRun]
	closures *cache.Cache[closureKey, int] // The number of connections that this node has ended.
}

// forwardingRun describes the consecutive batches of one connection that were forwarded to leaderURL.
type forwardingRun struct {
	leaderURL  string
	batchCount int
	startedAt  time.Time
}

// closureKey has the signal because a Collector has one connection for each.
type closureKey struct {
	tenant, source, leaderURL string
	signal                    model.Signal
}

func newReconnections() *reconnections {
	return &reconnections{
		runs:     cache.New[connectionKey, forwardingRun](reconnectionCacheBytes),
		closures: cache.New[closureKey, int](reconnectionCacheBytes),
	}
}

// recordBatch counts an acknowledged batch of source, and reports whether its connection should end. leaderURL is
// Result.PreferredURL. Each closure raises the thresholds for the source, because a sender without a load balancer
// always returns to this node. While isBehind, the node has no CPU time for handshakes.
func (r *reconnections) recordBatch(request *Request, source, leaderURL string, isBehind func() bool) bool {
	connection := getConnectionKey(request)
	if leaderURL == "" || request.RemoteAddress == "" {
		r.runs.Remove(connection)
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	run, _ := r.runs.Get(connection)
	if run.leaderURL != leaderURL {
		run = forwardingRun{leaderURL: leaderURL, startedAt: time.Now()}
	}
	run.batchCount++
	sender := closureKey{request.Tenant, source, leaderURL, request.Signal}
	closureCount, _ := r.closures.Get(sender)
	factor, sizeBytes := min(closureCount+1, maxBackoffFactor), int64(sourceHintOverheadBytes+len(request.Tenant))
	if run.batchCount < factor*minForwardedCount ||
		time.Since(run.startedAt) < time.Duration(factor)*minForwardingDuration || isBehind() {
		r.runs.Put(connection, run, sizeBytes)
		return false
	}
	r.runs.Remove(connection)
	r.closures.Put(sender, closureCount+1, sizeBytes+int64(len(source)))
	return true
}

func (s *Service) isBehind() bool { return s.options.Admission.GetLoad().IsBehind() }
