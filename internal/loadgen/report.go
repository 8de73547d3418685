package loadgen

import (
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/exact"
	"github.com/epochstore/epochstore/internal/model"
)

// Report is the totals of a run so far.
type Report struct {
	Start   model.Time                    `json:"start"`
	End     model.Time                    `json:"end"` // The simulated time that generation has reached.
	Signals map[model.Signal]SignalTotals `json:"acknowledged"`
	// AcknowledgementLatency is from the first attempt of a batch to its acknowledgement.
	AcknowledgementLatency LatencySummary `json:"acknowledgement_latency"`
	// Freshness is from the acknowledgement of a batch to a new snapshot that includes it.
	Freshness      LatencySummary  `json:"freshness"`
	BacklogBatches int64           `json:"backlog_batches"` // Generated and not acknowledged.
	BacklogBytes   int64           `json:"backlog_bytes"`
	Duplicates     int64           `json:"duplicates"`               // Retries that the store recognized.
	ResentBatches  int64           `json:"resent_batches,omitempty"` // See RunOptions.ResendTime.
	ResendSeconds  float64         `json:"resend_seconds,omitempty"`
	Retries        int64           `json:"retries"`
	LastRetryError string          `json:"last_retry_error,omitempty"`
	MaxDelay       GenerationDelay `json:"max_delay"`
}

// GenerationDelay is the most by which generation was behind the clock, after it had first reached the present.
type GenerationDelay struct {
	Own              time.Duration `json:"own_ns"`                // The generator lacked CPU time.
	AfterFullBacklog time.Duration `json:"after_full_backlog_ns"` // It had waited for the store's acknowledgements.
}

// SignalTotals counts acknowledged batches.
type SignalTotals struct {
	Records int64 `json:"records"`
	Batches int64 `json:"batches"`
	Bytes   int64 `json:"bytes"` // As sent.
}

// LatencySummary has quantiles within 1% and the exact maximum.
type LatencySummary struct {
	Count           int64   `json:"count"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
}

func (s LatencySummary) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms (n=%d)",
		s.P50Milliseconds, s.P99Milliseconds, s.MaxMilliseconds, s.Count)
}

// LatencyRecorder accumulates durations. The zero value is empty. It is safe for concurrent use.
type LatencyRecorder struct {
	mutex     sync.Mutex
	histogram exact.Histogram
	summary   LatencySummary
}

// Record adds one duration.
func (l *LatencyRecorder) Record(latency time.Duration) {
	milliseconds := float64(latency) / float64(time.Millisecond)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.histogram.Add(milliseconds)
	l.summary.Count++
	l.summary.MaxMilliseconds = max(l.summary.MaxMilliseconds, milliseconds)
}

// Summarize returns the summary of the recorded durations.
func (l *LatencyRecorder) Summarize() LatencySummary {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.summarizeLocked()
}

// takeSummary returns the summary of the recorded durations and discards them.
func (l *LatencyRecorder) takeSummary() LatencySummary {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	summary := l.summarizeLocked()
	l.histogram, l.summary = exact.Histogram{}, LatencySummary{}
	return summary
}

func (l *LatencyRecorder) summarizeLocked() LatencySummary {
	summary := l.summary
	if summary.Count > 0 {
		summary.P50Milliseconds = min(summary.MaxMilliseconds, l.histogram.GetQuantile(0.5))
		summary.P99Milliseconds = min(summary.MaxMilliseconds, l.histogram.GetQuantile(0.99))
	}
	return summary
}

type statistics struct {
	acknowledgementLatency LatencyRecorder
	recentLatency          LatencyRecorder // Of the acknowledgements since TakeRecentLatency.
	freshness              LatencyRecorder

	mutex         sync.Mutex
	report        Report          // Without Signals and the latencies.
	recentDelay   GenerationDelay // Since TakeRecentDelay.
	totals        [model.SignalCount]SignalTotals
	commitIndexes map[model.ShardID]uint64
}

// GetReport returns the totals so far. It may be called during Run.
func (r *Runner) GetReport() Report {
	s := &r.statistics
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := s.report
	report.AcknowledgementLatency, report.Freshness = s.acknowledgementLatency.Summarize(), s.freshness.Summarize()
	report.Signals = map[model.Signal]SignalTotals{}
	for _, signal := range model.Signals {
		report.Signals[signal] = s.totals[signal]
	}
	return report
}

// TakeRecentLatency returns the latency of the acknowledgements since its previous call.
func (r *Runner) TakeRecentLatency() LatencySummary { return r.statistics.recentLatency.takeSummary() }

// TakeRecentDelay returns the delay of generation since its previous call.
func (r *Runner) TakeRecentDelay() GenerationDelay {
	s := &r.statistics
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := s.recentDelay
	s.recentDelay = GenerationDelay{}
	return delay
}

func (s *statistics) recordDelay(delay time.Duration, hasWaitedForBacklog bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, maxDelay := range []*GenerationDelay{&s.report.MaxDelay, &s.recentDelay} {
		if hasWaitedForBacklog {
			maxDelay.AfterFullBacklog = max(maxDelay.AfterFullBacklog, delay)
		} else {
			maxDelay.Own = max(maxDelay.Own, delay)
		}
	}
}

func (s *statistics) recordProgress(timeNanos int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.End = model.Time(timeNanos)
}

func (s *statistics) recordRetry(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.Retries++
	s.report.LastRetryError = err.Error()
}

func (s *statistics) recordEnqueued(batch *Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.BacklogBatches++
	s.report.BacklogBytes += int64(len(batch.Payload))
}

func (s *statistics) recordResent(elapsedTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.ResentBatches++
	s.report.ResendSeconds = max(s.report.ResendSeconds, elapsedTime.Seconds())
}

func (s *statistics) recordAcknowledged(
	batch *Batch, sentBytes int, acknowledgement client.Acknowledgement, latency time.Duration,
) {
	s.acknowledgementLatency.Record(latency)
	s.recentLatency.Record(latency)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.BacklogBatches--
	s.report.BacklogBytes -= int64(len(batch.Payload))
	totals := &s.totals[batch.Signal]
	totals.Batches++
	totals.Records += int64(batch.RecordCount)
	totals.Bytes += int64(sentBytes)
	if acknowledgement.IsDuplicate {
		s.report.Duplicates++
	}
	if position, err := model.ParseCommitToken(acknowledgement.CommitToken); err == nil {
		s.commitIndexes[position.Shard] = max(s.commitIndexes[position.Shard], position.Index)
	}
}
