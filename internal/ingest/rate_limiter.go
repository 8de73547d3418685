package ingest

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	usageMethod = "ingest.usage"
	// rowUsageMethod has a usageReport that counts rows. A node of 0.4.0 drops it.
	rowUsageMethod = "ingest.row_usage"

	// The formats that describe the rate of each rateLimiter in a refusal.
	configuredRateFormat = "exceeds ingest_bytes_per_second=%.0f"
	sustainedRateFormat  = "writes faster than the cluster merges: it exceeds records_per_second=%.0f"

	burstSeconds = 5
	// A node reports a tenant's usage once that is reportSeconds of its rate, or after reportDelay.
	reportSeconds = 0.02
	reportDelay   = 50 * time.Millisecond
	// signalReserveSeconds is the part of the burst that a tenant's dominant signal leaves to the others.
	signalReserveSeconds = 1
	// usageDecaySeconds is the time constant of the usage that identifies the dominant signal.
	usageDecaySeconds = 30
	// minPruneCount is the number of buckets below which idle ones are kept.
	minPruneCount = 1024
)

// usageReport is the bytes that one node has accepted for a tenant since its previous report. Without bytes, it
// only announces that the tenant is active.
type usageReport struct {
	Tenant string
	Bytes  signalBytes
	Delay  time.Duration `cbor:",omitempty"` // See delayedTenants.
}

type signalBytes [model.SignalCount]int64

func (s *signalBytes) sum() int64 { return s[model.Metrics] + s[model.Traces] + s[model.Logs] }

// rateLimiter enforces cluster-wide rates of bytes or, in their place, of rows.
//
// Every node has a replica of each tenant's token bucket, and subtracts what the others report. The whole rate is thus
// available on any one node, and no request waits for an RPC. What nodes accept between reports becomes debt, which
// delays later batches.
type rateLimiter struct {
	rateFormat string
	getRate    func(tenant string) int64 // Bytes per second, or zero for no limit.
	getShare   func() float64            // See partitionShare.
	broadcast  func(usageReport)

	mutex      sync.Mutex
	buckets    map[string]*tokenBucket
	pruneCount int // The number of buckets at which the idle ones are deleted.
}

type tokenBucket struct {
	rate        float64 // The share of the configured one.
	share       float64
	tokens      float64 // Negative while in debt.
	updatedAt   time.Time
	recentBytes [model.SignalCount]float64
	unreported  signalBytes
	hasTimer    bool
}

func newRateLimiter(
	rateFormat string, getRate func(tenant string) int64, getShare func() float64, broadcast func(usageReport),
) *rateLimiter {
	return &rateLimiter{
		getRate: getRate, getShare: getShare, broadcast: broadcast, buckets: map[string]*tokenBucket{},
		pruneCount: minPruneCount, rateFormat: rateFormat,
	}
}

// update calls visit with the refilled bucket of tenant, unless the tenant has no limit.
func (l *rateLimiter) update(tenant string, visit func(*tokenBucket) error) error {
	rate := float64(l.getRate(tenant))
	if rate == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	bucket := l.buckets[tenant]
	if bucket == nil {
		if len(l.buckets) >= l.pruneCount {
			maps.DeleteFunc(l.buckets, func(_ string, other *tokenBucket) bool {
				other.refill(now)
				return other.isFull() && !other.hasTimer
			})
			l.pruneCount = max(2*len(l.buckets), minPruneCount)
		}
		bucket = &tokenBucket{tokens: rate * burstSeconds, updatedAt: now}
		l.buckets[tenant] = bucket
	}
	// The reserve of a signal grows with the rate, so the tokens must too.
	if bucket.tokens > 0 && bucket.rate > 0 {
		bucket.tokens *= max(rate*bucket.share/bucket.rate, 1)
	}
	bucket.share = l.getShare()
	bucket.rate = rate * bucket.share
	bucket.refill(now)
	return visit(bucket)
}

// check returns the refusal that consume would return.
func (l *rateLimiter) check(tenant string, signal model.Signal) error {
	return l.update(tenant, func(bucket *tokenBucket) error { return l.checkBucket(bucket, tenant, signal) })
}

// consume takes byteCount tokens, or returns a CodeRateLimited error.
func (l *rateLimiter) consume(tenant string, signal model.Signal, byteCount int64) error {
	return l.update(tenant, func(bucket *tokenBucket) error {
		if err := l.checkBucket(bucket, tenant, signal); err != nil {
			return err
		}
		l.chargeLocked(bucket, tenant, signal, byteCount)
		return nil
	})
}

// charge takes tokenCount tokens, also from a bucket that is in debt.
func (l *rateLimiter) charge(tenant string, signal model.Signal, tokenCount int64) {
	_ = l.update(tenant, func(bucket *tokenBucket) error {
		l.chargeLocked(bucket, tenant, signal, tokenCount)
		return nil
	})
}

func (l *rateLimiter) chargeLocked(bucket *tokenBucket, tenant string, signal model.Signal, tokenCount int64) {
	bucket.subtract(signal, tokenCount)
	bucket.unreported[signal] += tokenCount
	if float64(bucket.unreported.sum()) >= bucket.rate*reportSeconds {
		l.reportLocked(tenant, bucket)
	} else if !bucket.hasTimer {
		bucket.hasTimer = true
		time.AfterFunc(reportDelay, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			bucket.hasTimer = false
			l.reportLocked(tenant, bucket)
		})
	}
}

func (l *rateLimiter) reportLocked(tenant string, bucket *tokenBucket) {
	if bucket.unreported.sum() > 0 {
		l.broadcast(usageReport{Tenant: tenant, Bytes: bucket.unreported})
		bucket.unreported = signalBytes{}
	}
}

// addReport subtracts the usage of another node.
func (l *rateLimiter) addReport(report usageReport) {
	_ = l.update(report.Tenant, func(bucket *tokenBucket) error {
		for _, signal := range model.Signals {
			bucket.subtract(signal, report.Bytes[signal])
		}
		return nil
	})
}

func (b *tokenBucket) isFull() bool { return b.tokens >= b.rate*burstSeconds }

func (b *tokenBucket) refill(now time.Time) {
	elapsedSeconds := now.Sub(b.updatedAt).Seconds()
	b.tokens, b.updatedAt = min(b.tokens+elapsedSeconds*b.rate, b.rate*burstSeconds), now
	decay := math.Exp(-elapsedSeconds / usageDecaySeconds)
	for signal := range b.recentBytes {
		b.recentBytes[signal] *= decay
	}
}

func (b *tokenBucket) subtract(signal model.Signal, byteCount int64) {
	b.tokens -= float64(byteCount)
	b.recentBytes[signal] += float64(byteCount)
}

// checkBucket admits a batch of any size while b is not in debt. If a batch needed its size in tokens, the smaller
// batches of a tenant at its limit would take them first, and the batch would be refused forever.
func (l *rateLimiter) checkBucket(b *tokenBucket, tenant string, signal model.Signal) error {
	var neededTokens float64
	otherBytes := max(b.recentBytes[(signal+1)%model.SignalCount], b.recentBytes[(signal+2)%model.SignalCount])
	if otherBytes >= 1 && b.recentBytes[signal] > otherBytes {
		neededTokens = b.rate * signalReserveSeconds
	}
	if b.tokens >= neededTokens {
		return nil
	}
	var partitionNote string
	if b.share < 1 {
		partitionNote = fmt.Sprintf(" times share=%.2f of the reachable shards", b.share)
	}
	return &model.Error{
		Code:       model.CodeRateLimited,
		RetryAfter: time.Duration(min((neededTokens-b.tokens)/b.rate, time.Hour.Seconds()) * float64(time.Second)),
		Message: fmt.Sprintf("tenant=%q %s%s with a batch of signal=%s",
			tenant, fmt.Sprintf(l.rateFormat, b.rate/b.share), partitionNote, signal),
	}
}

func (s *Service) broadcastUsage(report usageReport) { s.broadcastReport(usageMethod, report) }

func (s *Service) broadcastReport(method string, report usageReport) {
	data := wire.Marshal(report)
	for _, peer := range s.listPeers() {
		// A lost message only raises the rate that peer admits briefly.
		_ = s.options.Transport.Send(peer, rpc.Control, method, data)
	}
}

func (s *Service) handleRowUsage(_ model.Peer, message []byte) {
	var report usageReport
	if wire.Unmarshal(message, &report) == nil {
		s.rowRates.addReport(report)
	}
}

func (s *Service) handleUsage(_ model.Peer, message []byte) {
	var report usageReport
	if wire.Unmarshal(message, &report) == nil {
		s.activeTenants.add(report.Tenant)
		if report.Delay > 0 {
			s.delayedTenants.add(report.Tenant, report.Delay)
		}
		s.rates.addReport(report)
	}
}
