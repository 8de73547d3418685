// Package audit records who has read or changed what. A node queues its records in memory, copies them to a spool on its
// disk, and stores them in batches as log records of an internal tenant. docs/formats/audit-record.md describes them.
//
// Invariants:
//   - A record is masked before it is queued. If the node can lack a rule from before its request, it is spooled without
//     its text.
//   - A record leaves the queue and the spool only after the cluster has stored it.
//   - A record can be stored more than once. Store.List returns one record for each ID.
//   - No request fails because of the audit, and no call waits longer than syncTimeout.
package audit

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/redact"
)

const (
	// recordOverheadBytes is the memory of a record without its URL, body and error.
	recordOverheadBytes = 512
	maxBatchBytes       = 1 << 20
	batchInterval       = time.Second
	syncTimeout         = time.Second
	// failureDelay is how long the cluster must have refused a batch before that is reported.
	failureDelay = 30 * time.Second
	// Anyone can cause refusals, so only this many are recorded one by one, for ingest and for the other routes.
	refusalsPerSecond, refusalBurst = 20, 2000
)

// Options configures a Log.
type Options struct {
	Node          string
	Directory     string // Of the spool.
	MaxQueueBytes int64
	// Store is Store.Write.
	Store     func(context.Context, []client.AuditRecord) error
	GetMasker func(tenant string) *redact.Masker // Returns the tenant's rules, or nil.
	// HasRules reports whether GetMasker has the rules that were acknowledged before startedAt. Optional.
	HasRules func(startedAt time.Time) bool
	GetTime  func() time.Time
	Logger   *slog.Logger
}

type recordKey struct{ id, outcome string }

// Log is the audit records of one node that the cluster has not stored yet. It is safe for concurrent use.
type Log struct {
	options                   Options
	refusals, ingestRefusals  *rate.Limiter
	spoolWakeup, senderWakeup chan struct{}
	batchReady                chan struct{} // Ends the sender's wait for batchInterval.
	senderSlot                chan struct{} // Admits one call of Flush.

	mutex          sync.Mutex
	queue          []client.AuditRecord
	queueBytes     int64
	lacksRules     map[recordKey]bool // The queued records whose text only Store.Write masks.
	storedCount    int                // Records that have left the queue. It is the number of queue[0].
	nextSync       chan struct{}      // Closed and replaced once the spool has synced the queue.
	needsSync      bool
	refusedCount   int64 // Refusals without a record, since the last summary.
	droppedCount   int64 // Records that did not fit the queue, since the last summary.
	failure        error // Of the last batch.
	failingSince   time.Time
	spoolFailure   error
	spoolBusySince time.Time     // Zero while the spool waits for records.
	batchSent      chan struct{} // Closed and replaced after each attempt to store a batch.
	sendingSince   time.Time     // Zero between those attempts.
}

// NewLog returns an empty Log. Run adds the records of earlier processes.
func NewLog(options Options) *Log {
	return &Log{
		options: options, lacksRules: map[recordKey]bool{},
		refusals: rate.NewLimiter(refusalsPerSecond, refusalBurst), ingestRefusals: rate.NewLimiter(refusalsPerSecond, refusalBurst),
		spoolWakeup: make(chan struct{}, 1), senderWakeup: make(chan struct{}, 1), senderSlot: make(chan struct{}, 1),
		batchReady: make(chan struct{}, 1), batchSent: make(chan struct{}), nextSync: make(chan struct{}),
	}
}

func sendWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

func estimateRecordBytes(record *client.AuditRecord) int64 {
	return int64(recordOverheadBytes + len(record.URL) + len(record.Body) + len(record.Error))
}

// NewRecord returns the record of a request that starts now.
func (l *Log) NewRecord() client.AuditRecord {
	return client.AuditRecord{ID: rand.Text()[:16], Time: l.options.GetTime().UTC(), Node: l.options.Node}
}

// AdmitRefusal reports whether a refusal that anyone can cause should be appended. Otherwise it is only counted.
func (l *Log) AdmitRefusal(isIngest bool) bool {
	if isIngest && l.ingestRefusals.Allow() || !isIngest && l.refusals.Allow() {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.refusedCount++
	sendWakeup(l.senderWakeup)
	return false
}

// Append masks record, also secret in it, and queues it. A later record with the same ID supersedes a started one.
// If the queue stays full, the record goes to the node's log, without the text that an erasure could not reach there.
func (l *Log) Append(record client.AuditRecord, secret string) {
	startedAt := time.Now().Add(-time.Duration(record.DurationMillis+1) * time.Millisecond) // DurationMillis is rounded down.
	lacksRules := record.Tenant != "" && l.options.HasRules != nil && !l.options.HasRules(startedAt)
	maskRecord(&record, secret, l.options.GetMasker(record.Tenant))
	l.mutex.Lock()
	isFull := !l.waitForSpaceLocked()
	if isFull {
		l.droppedCount++
	} else if l.enqueueLocked(record); lacksRules {
		l.lacksRules[recordKey{record.ID, record.Outcome}] = true
	}
	l.mutex.Unlock()
	if isFull {
		l.options.Logger.Warn("the audit queue is full, so this is the only record of a request", "principal", record.Principal,
			"subject", record.Subject, "tenant", record.Tenant, "route", record.Route, "snapshot", record.Snapshot,
			"remote_address", record.RemoteAddress, "status", record.Status, "outcome", record.Outcome,
			"response_bytes", record.ResponseBytes)
	}
}

// waitForSpaceLocked reports whether the queue has space. While the cluster stores records, it releases the mutex and
// waits for that until syncTimeout.
func (l *Log) waitForSpaceLocked() bool {
	for deadline := time.Now().Add(syncTimeout); l.queueBytes >= l.options.MaxQueueBytes; {
		if l.failure != nil || isOverdue(l.sendingSince) || !time.Now().Before(deadline) {
			return false
		}
		batchSent := l.batchSent
		l.mutex.Unlock()
		select {
		case <-batchSent:
		case <-time.After(time.Until(deadline)):
		}
		l.mutex.Lock()
	}
	return true
}

// isOverdue reports whether an operation has taken syncTimeout. startedAt is zero if there is none.
func isOverdue(startedAt time.Time) bool {
	return !startedAt.IsZero() && time.Since(startedAt) >= syncTimeout
}

func (l *Log) enqueueLocked(record client.AuditRecord) {
	l.queue, l.queueBytes = append(l.queue, record), l.queueBytes+estimateRecordBytes(&record)
	sendWakeup(l.spoolWakeup)
	sendWakeup(l.senderWakeup)
	if l.failure == nil && l.queueBytes >= min(maxBatchBytes, l.options.MaxQueueBytes/2) {
		sendWakeup(l.batchReady)
	}
}

// Sync waits until the appended records are durable on this node and the stored ones have left its disk, or for
// syncTimeout. It does not wait for a disk that hangs.
func (l *Log) Sync() {
	l.mutex.Lock()
	synced, isHung := l.nextSync, isOverdue(l.spoolBusySince)
	l.needsSync = true
	l.mutex.Unlock()
	if sendWakeup(l.spoolWakeup); isHung {
		return
	}
	select {
	case <-synced:
	case <-time.After(syncTimeout):
	}
}

// Run spools and stores the records until ctx ends.
func (l *Log) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { l.runSpool(ctx) })
	for {
		select {
		case <-l.senderWakeup:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(batchInterval):
		case <-l.batchReady:
		case <-ctx.Done():
			return
		}
		if l.Flush(ctx) != nil {
			l.Sync()
			sendWakeup(l.senderWakeup)
		}
	}
}

// Flush stores the records that are queued at the call.
func (l *Log) Flush(ctx context.Context) error {
	select {
	case l.senderSlot <- struct{}{}:
		defer func() { <-l.senderSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	l.mutex.Lock()
	if l.failure == nil { // Summaries would otherwise grow the queue without a limit.
		l.summarizeLocked(&l.refusedCount, "refusals exceeded the rate at which they are recorded")
		l.summarizeLocked(&l.droppedCount, "the queue was full; the node's log has these requests")
	}
	records := l.queue
	l.mutex.Unlock()
	for len(records) > 0 {
		recordCount, batchBytes := 0, int64(0)
		for ; recordCount < len(records) && batchBytes < maxBatchBytes; recordCount++ {
			batchBytes += estimateRecordBytes(&records[recordCount])
		}
		l.mutex.Lock()
		l.sendingSince = time.Now()
		l.mutex.Unlock()
		err := l.options.Store(ctx, removeSuperseded(records[:recordCount]))
		l.mutex.Lock()
		close(l.batchSent)
		l.sendingSince, l.batchSent = time.Time{}, make(chan struct{})
		if l.failure == nil {
			l.failingSince = time.Now()
		}
		if l.failure = err; err == nil {
			l.queue, l.queueBytes, l.storedCount = l.queue[recordCount:], l.queueBytes-batchBytes, l.storedCount+recordCount
			if len(l.queue) == 0 {
				l.queue = nil
				clear(l.lacksRules)
			}
		}
		l.mutex.Unlock()
		if err != nil {
			return err
		}
		records = records[recordCount:]
		sendWakeup(l.spoolWakeup)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refusedCount+l.droppedCount > 0 {
		sendWakeup(l.senderWakeup)
	}
	return nil
}

func (l *Log) summarizeLocked(count *int64, reason string) {
	if *count > 0 {
		record := l.NewRecord()
		record.Outcome, record.OmittedCount, record.Error, *count = client.AuditOmitted, *count, reason, 0
		l.enqueueLocked(record)
	}
}

// removeSuperseded returns the most complete of the records of each ID, in their order. A response is recorded
// as completed before it is sent, so an abort supersedes that. A record whose text was omitted gets that of another.
func removeSuperseded(records []client.AuditRecord) []client.AuditRecord {
	result, indexByID := make([]client.AuditRecord, 0, len(records)), make(map[string]int, len(records))
	for _, record := range records {
		index, exists := indexByID[record.ID]
		if !exists {
			indexByID[record.ID], result = len(result), append(result, record)
			continue
		}
		kept := &result[index]
		if record.Outcome != client.AuditStarted && kept.Outcome != client.AuditAborted {
			*kept, record = record, *kept
		}
		kept.URL, kept.Body = cmp.Or(kept.URL, record.URL), cmp.Or(kept.Body, record.Body)
	}
	return result
}

// GetFailure returns why records are not stored or would not survive a crash, or nil. A nil *Log has no failure.
func (l *Log) GetFailure() error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.droppedCount > 0:
		return fmt.Errorf("the queue is full, and record_count=%d are only in the node's log; cause: %v", l.droppedCount, l.failure) //nolint:errorlint // It can be nil.
	case l.failure != nil && time.Since(l.failingSince) >= failureDelay:
		return fmt.Errorf("record_count=%d wait to be stored: %w", len(l.queue), l.failure)
	default:
		return l.spoolFailure
	}
}
