package ingest

import (
	"context"
	"math"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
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
	// A window has room for the batches that its tenant usually sends in usualWindowSeconds.
	usualWindowSeconds = 0.5
	// minRecentBytes is the decayed usage below which an idle tenant is forgotten.
	minRecentBytes = 1 << 10
)

// congestionWindow limits each tenant's batches between decoding and commit in one shard, so that excess load waits in
// the queue of its own tenant and not in those of the processors, connections and disks, which all tenants share.
//
// The window of the heaviest tenant shrinks only under overload, and only while another tenant is active. It admits
// the tenant's usual rate unless commits take over usualWindowSeconds.
type congestionWindow struct {
	queue            *admission.Semaphore
	bursts           burstLimiter
	isProcessorBound func() bool

	mutex         sync.Mutex // Guards the remaining fields. Its holder must not call queue.
	term          uint64
	tenants       map[string]*tenantUsage
	intervalStart time.Time
	// The commits of the current interval.
	commitCount, overloadedCount int
	// lowestLatencies has the minimum of the current and of the previous baseLatencyPeriod.
	lowestLatencies [2]time.Duration
	periodStart     time.Time
}

type tenantUsage struct {
	window           int
	peakRunningCount int // In the current interval.
	// Exponentially decayed sums.
	recentBytes, recentCount float64
}

// commitSample describes a committed batch.
type commitSample struct {
	sizeBytes int64 // Of its decoding memory.
	latency   time.Duration
	term      uint64
	isShared  bool // Another tenant is active.
}

func newCongestionWindow(delays *delayedTenants) *congestionWindow {
	w := &congestionWindow{bursts: burstLimiter{delays: delays}, isProcessorBound: hasRunnableBacklog}
	w.queue = admission.NewSemaphore(admission.SemaphoreOptions{
		QueueLimits: admission.IngestQueueLimits, Capacity: math.MaxInt64, GetTenantLimit: w.getTenantWindow,
	})
	return w
}

func (w *congestionWindow) getTenantWindow(tenant string) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if usage := w.tenants[tenant]; usage != nil {
		return int64(usage.window)
	}
	return maxWindow
}

func hasRunnableBacklog() bool {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() > uint64(runtime.GOMAXPROCS(0))
}

// acquire returns nil once a batch of tenant holds a slot of w.queue.
func (w *congestionWindow) acquire(ctx context.Context, tenant string) error {
	if err := w.bursts.check(tenant); err != nil {
		return err
	}
	return w.queue.Acquire(ctx, tenant, 1)
}

// observeCommit records a committed batch of sizeBytes. isShared reports whether another tenant is active.
func (w *congestionWindow) observeCommit(tenant string, sizeBytes int64, receipt shard.Receipt, isShared bool) {
	runningCount := int(w.queue.GetHeldWeight(tenant))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, latency := time.Now(), receipt.CommitLatency
	if receipt.Term != w.term {
		w.term, w.tenants = receipt.Term, map[string]*tenantUsage{}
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
	usage.recentCount++
	usage.peakRunningCount = max(usage.peakRunningCount, runningCount)
	w.lowestLatencies[0] = min(w.lowestLatencies[0], latency)
	w.commitCount++
	if latency-2*min(w.lowestLatencies[0], w.lowestLatencies[1]) > overloadDelay {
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
	decay := math.Exp(-now.Sub(w.intervalStart).Seconds() / recentRateSeconds)
	for name, usage := range w.tenants {
		if usage == heaviest && isShared && 2*w.overloadedCount > w.commitCount && w.isProcessorBound() {
			usualCount := usualWindowSeconds * w.bursts.getEstablishedRate(name) * usage.recentCount / max(usage.recentBytes, 1)
			usage.window = max(min(usage.window, usage.peakRunningCount)*3/4, int(min(usualCount, maxWindow)), minOverloadWindow)
		} else {
			usage.window = min(usage.window+1+usage.window/4, maxWindow)
		}
		usage.peakRunningCount = 0
		usage.recentBytes *= decay
		usage.recentCount *= decay
		if usage.recentBytes < minRecentBytes {
			delete(w.tenants, name)
		}
	}
	w.intervalStart, w.commitCount, w.overloadedCount = now, 0, 0
	if now.Sub(w.periodStart) >= baseLatencyPeriod {
		w.lowestLatencies, w.periodStart = [2]time.Duration{time.Hour, w.lowestLatencies[0]}, now
	}
}

// observeCommit updates the limits of shardID after a commit, and tells the other nodes what their limits depend on.
func (s *Service) observeCommit(shardID model.ShardID, tenant string, sizeBytes int64, receipt shard.Receipt) {
	window := s.getWindow(shardID)
	isNewTenant, isShared := s.activeTenants.add(tenant)
	window.observeCommit(tenant, sizeBytes, receipt, isShared)
	delay := window.bursts.observeCommit(tenant, commitSample{
		sizeBytes: sizeBytes, latency: receipt.CommitLatency, term: receipt.Term, isShared: isShared,
	})
	if isNewTenant || delay > 0 {
		s.broadcastUsage(usageReport{Tenant: tenant, Delay: delay})
	}
	s.shareHistoryIfDue(shardID, window)
}

func (s *Service) getWindow(id model.ShardID) *congestionWindow {
	window, exists := s.windows.Load(id)
	if !exists {
		window, _ = s.windows.LoadOrStore(id, newCongestionWindow(&s.delayedTenants))
	}
	return window.(*congestionWindow)
}
