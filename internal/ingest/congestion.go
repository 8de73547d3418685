package ingest

import (
	"math"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	controlInterval = 50 * time.Millisecond
	// baseLatencyPeriod is half the time for which the lowest commit latency is remembered.
	baseLatencyPeriod = 15 * time.Second
	maxWindow         = 512

	// A shard is overloaded when most commits take overloadDelay longer than twice its lowest latency while
	// goroutines wait for a processor. If a disk is slow instead, more batches per fsync are what keeps the rate up.
	overloadDelay     = 100 * time.Millisecond
	minOverloadWindow = 8
	// It is contended when a tenth of them take contentionDelay longer.
	contentionDelay = 2 * time.Millisecond
	// A tenant bursts while its recent rate is above burstFactor times its established rate.
	burstFactor            = 1.5
	recentRateSeconds      = 0.5
	establishedRateSeconds = 120
	// minEstablishedBytes is the decayed usage below which an idle tenant is forgotten.
	minEstablishedBytes = 1 << 10
)

// congestionWindow limits each tenant's batches between decoding and commit in one shard, so that excess load waits in
// the queue of its own tenant and not in those of the processors, connections and disks, which all tenants share.
//
// The commit latency is the signal, because it crosses all of those queues on two nodes. The window of the heaviest
// tenant shrinks only while another tenant is active: under overload, and under mere contention if the tenant bursts.
// A steady load is thus never throttled to protect latency. journal/admission.md has the measurements.
type congestionWindow struct {
	queue            *fairQueue
	isProcessorBound func() bool

	// queue.mutex guards the remaining fields.
	term          uint64
	tenants       map[string]*tenantUsage
	intervalStart time.Time
	// The commits of the current interval.
	commitCount, contendedCount, overloadedCount int
	// lowestLatencies has the minimum of the current and of the previous baseLatencyPeriod.
	lowestLatencies [2]time.Duration
	periodStart     time.Time
	// establishedSeconds is the decayed time over which the established usage accumulated.
	establishedSeconds float64
}

type tenantUsage struct {
	window                        int
	peakRunningCount              int     // In the current interval.
	recentBytes, establishedBytes float64 // Exponentially decayed sums.
}

func newCongestionWindow() *congestionWindow {
	w := &congestionWindow{isProcessorBound: hasRunnableBacklog}
	w.queue = newFairQueue(math.MaxInt, func(tenant string) int {
		if usage := w.tenants[tenant]; usage != nil {
			return usage.window
		}
		return maxWindow
	})
	return w
}

func hasRunnableBacklog() bool {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() > uint64(runtime.GOMAXPROCS(0))
}

// observeCommit records a committed batch of sizeBytes. isShared reports whether another tenant is active.
func (w *congestionWindow) observeCommit(tenant string, sizeBytes int64, receipt shard.Receipt, isShared bool) {
	w.queue.mutex.Lock()
	defer w.queue.mutex.Unlock()
	now, latency := time.Now(), receipt.CommitLatency
	if receipt.Term != w.term {
		// The time in which another node led the shard would make the normal load look like a burst.
		w.term, w.tenants, w.establishedSeconds = receipt.Term, map[string]*tenantUsage{}, 0
		w.intervalStart, w.periodStart, w.lowestLatencies = now, now, [2]time.Duration{latency, latency}
	} else if now.Sub(w.intervalStart) >= controlInterval {
		w.adjustLocked(now, isShared)
	}
	usage := w.tenants[tenant]
	if usage == nil {
		usage = &tenantUsage{window: maxWindow}
		w.tenants[tenant] = usage
	}
	usage.recentBytes += float64(sizeBytes)
	usage.establishedBytes += float64(sizeBytes)
	if queue := w.queue.tenants[tenant]; queue != nil {
		usage.peakRunningCount = max(usage.peakRunningCount, queue.runningCount)
	}
	w.lowestLatencies[0] = min(w.lowestLatencies[0], latency)
	delay := latency - 2*min(w.lowestLatencies[0], w.lowestLatencies[1])
	w.commitCount++
	if delay > contentionDelay {
		w.contendedCount++
	}
	if delay > overloadDelay {
		w.overloadedCount++
	}
}

// adjustLocked ends a control interval.
func (w *congestionWindow) adjustLocked(now time.Time, isShared bool) {
	var heaviest *tenantUsage
	for _, usage := range w.tenants {
		if heaviest == nil || usage.recentBytes > heaviest.recentBytes {
			heaviest = usage
		}
	}
	elapsedSeconds := now.Sub(w.intervalStart).Seconds()
	recentDecay, establishedDecay := math.Exp(-elapsedSeconds/recentRateSeconds), math.Exp(-elapsedSeconds/establishedRateSeconds)
	w.establishedSeconds += elapsedSeconds
	for name, usage := range w.tenants {
		smallerWindow := min(usage.window, max(usage.peakRunningCount, 1)) * 3 / 4
		isBursting := usage.recentBytes/recentRateSeconds > burstFactor*usage.establishedBytes/w.establishedSeconds
		switch {
		case usage == heaviest && isShared && isBursting && 10*w.contendedCount > w.commitCount:
			usage.window = max(smallerWindow, 1)
		case usage == heaviest && isShared && 2*w.overloadedCount > w.commitCount && w.isProcessorBound():
			usage.window = max(smallerWindow, minOverloadWindow)
		case usage == heaviest && isShared && isBursting:
			usage.window = min(usage.window+1, maxWindow)
		default:
			usage.window = min(usage.window+1+usage.window/4, maxWindow)
		}
		usage.peakRunningCount = 0
		usage.recentBytes *= recentDecay
		if usage.establishedBytes *= establishedDecay; usage.establishedBytes < minEstablishedBytes {
			delete(w.tenants, name)
		}
	}
	w.establishedSeconds *= establishedDecay
	w.intervalStart, w.commitCount, w.contendedCount, w.overloadedCount = now, 0, 0, 0
	if now.Sub(w.periodStart) >= baseLatencyPeriod {
		w.lowestLatencies, w.periodStart = [2]time.Duration{time.Hour, w.lowestLatencies[0]}, now
	}
}

func (s *Service) getWindow(id model.ShardID) *congestionWindow {
	window, found := s.windows.Load(id)
	if !found {
		window, _ = s.windows.LoadOrStore(id, newCongestionWindow())
	}
	return window.(*congestionWindow)
}

// activityTimeout is the time for which a tenant counts as active after a batch. It is announced twice in that time.
const activityTimeout = 10 * time.Second

// activeTenants holds two tenants that recently wrote anywhere in the cluster, which is enough to tell whether a
// given tenant is alone.
type activeTenants struct {
	mutex   sync.Mutex
	entries [2]struct {
		name   string
		seenAt time.Time
	}
}

// add records a batch of tenant. It reports whether that is news to the other nodes, and whether another tenant is active.
func (a *activeTenants) add(tenant string) (isNews, isShared bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entry, other := &a.entries[0], &a.entries[1]
	if other.name == tenant || (entry.name != tenant && other.seenAt.Before(entry.seenAt)) {
		entry, other = other, entry
	}
	now := time.Now()
	if isNews = now.Sub(entry.seenAt) > activityTimeout/2; isNews {
		entry.name, entry.seenAt = tenant, now
	}
	return isNews, now.Sub(other.seenAt) < activityTimeout
}
