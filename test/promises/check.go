package main

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/epochstore/epochstore/test/stocksenders"
)

type violationKind string

const (
	violationStatus       violationKind = "undocumented_status"
	violationMalformed    violationKind = "malformed_response"
	violationDuplicate    violationKind = "retry_not_recognized"
	violationConflict     violationKind = "conflict_not_refused"
	violationRefusal      violationKind = "refused_batch_stored"
	violationLoss         violationKind = "lost_batch"
	violationPrefix       violationKind = "records_differ_from_prefix"
	violationSummary      violationKind = "summary_differs_from_prefix"
	violationCoverage     violationKind = "wrong_coverage"
	violationRegression   violationKind = "snapshot_regressed"
	violationCommitToken  violationKind = "commit_token_ignored"
	violationChangedRead  violationKind = "changed_read"
	violationLease        violationKind = "wrong_lease"
	violationStale        violationKind = "stale_snapshot"
	violationOldEpoch     violationKind = "read_of_old_epoch"
	violationHiddenLag    violationKind = "unreported_lag"
	violationLeak         violationKind = "masked_value_returned"
	violationProgression  violationKind = "skipped_or_repeated_value"
	violationAvailability violationKind = "no_recovery"
)

const (
	freshnessLimit = 10 * time.Second
	// outageLimit is how long a write or a pinned read may fail on every attempt. Each injected fault must be shorter.
	outageLimit = time.Minute
	// clockTolerance bounds the difference between the checker's clock and the cluster's.
	clockTolerance = time.Second
	// maximumExpiryDelay is how long a snapshot may outlast expires_at in normal operation.
	maximumExpiryDelay = time.Second + clockTolerance
)

type violation struct {
	kind    violationKind
	message string
}

type report struct {
	violations []violation
	counts     map[string]int
	// Staleness is the time from the oldest acknowledgement that a snapshot lacks to the snapshot's request.
	normalStaleness, overallStaleness time.Duration
	stockSenders                      stocksenders.Report
}

// sentBatch is a batch with the times of its generation and of its first acknowledgement (0 without one).
type sentBatch struct {
	batch
	generatedAt, acknowledgedAt int64
	// unrefusedAt is the start of the first attempt that did not get 429, or 0.
	unrefusedAt int64
	storedCount int
}

type checker struct {
	report
	events []*event // Sorted by End.
	// batches has, per stream, the batch with Index i at index i. Index 0 is the empty prefix.
	batches  map[string][]*sentBatch
	pins     map[string]*event
	coverage map[string]*event // The first coverage read of each snapshot.
	// faultEvents are the requests that show a fault, sorted by End.
	faultEvents []*event
}

// checkHistory checks every promise against events, and the freshness of stockHistory.
func checkHistory(events []*event, stockHistory *stocksenders.History) *report {
	c := &checker{
		report: report{counts: map[string]int{}},
		events: slices.SortedStableFunc(slices.Values(events), func(a, b *event) int {
			return cmp.Compare(a.End, b.End)
		}),
		batches: map[string][]*sentBatch{}, pins: map[string]*event{}, coverage: map[string]*event{},
	}
	c.indexEvents()
	c.checkWrites()
	c.checkReadStatuses()
	c.checkRepeatedReads()
	c.checkSnapshots()
	c.checkObservations()
	c.checkProgressions()
	c.checkErasure()
	c.checkFinalSnapshot()
	c.checkStockFreshness(stockHistory)
	return &c.report
}

func (c *checker) addViolation(kind violationKind, cause *event, format string, arguments ...any) {
	c.violations = append(c.violations, violation{kind, fmt.Sprintf(format, arguments...) + fmt.Sprintf(
		" [%s %s start=%s duration=%v url=%s status=%d snapshot=%s error=%q]",
		cause.Kind, cause.API, formatTime(cause.Start), time.Duration(cause.End-cause.Start), cause.URL, cause.Status,
		cause.Snapshot, cause.Error)})
}

func (c *checker) indexEvents() {
	isDown := map[string]bool{}
	for _, current := range c.events {
		switch current.Kind {
		case kindBatch:
			name := current.Batch.Stream
			if c.batches[name] == nil {
				c.batches[name] = []*sentBatch{{}}
			}
			c.batches[name] = append(c.batches[name], &sentBatch{batch: current.Batch, generatedAt: current.Start})
			c.counts["batches"]++
			c.counts["records"] += int(current.Batch.RecordCount)
			continue
		case kindFinal:
			continue
		}
		c.counts[fmt.Sprintf("%s status=%d", cmp.Or(current.API, current.Kind), current.Status)]++
		if current.Malformed != "" {
			c.addViolation(violationMalformed, current, "%s", current.Malformed)
		}
		// A URL that stays down is not a fault: the cluster must return to normal operation without it. Nor is a
		// sequence gap, which a healthy leader reports.
		isUnavailable := current.Status == http.StatusServiceUnavailable && current.ExpectedSequence == 0
		if isUnavailable || isDown[current.URL] != (current.Status == 0) {
			c.faultEvents = append(c.faultEvents, current)
		}
		isDown[current.URL] = current.Status == 0
		if current.Status == http.StatusOK && current.Kind == kindPin {
			if c.pins[current.Snapshot] != nil {
				c.addViolation(violationLease, current, "two calls got the same snapshot ID")
			}
			c.pins[current.Snapshot] = current
		}
		if current.Status == http.StatusOK && current.API == apiCoverage && c.coverage[current.Snapshot] == nil {
			c.coverage[current.Snapshot] = current
		}
	}
}

// isNormalOperation reports whether no request that overlaps [start, end] showed a fault.
func (c *checker) isNormalOperation(start, end int64) bool {
	first := sort.Search(len(c.faultEvents), func(index int) bool { return c.faultEvents[index].End >= start })
	return !slices.ContainsFunc(c.faultEvents[first:], func(fault *event) bool { return fault.Start <= end })
}

func (c *checker) checkWrites() {
	for _, write := range c.events {
		if write.Kind == kindConflict && write.Status != http.StatusConflict && !isRetryable(write.Status) {
			c.addViolation(violationConflict, write, "stream=%s index=%d with another payload did not get 409",
				write.Batch.Stream, write.Batch.Index)
		}
		if write.Kind != kindWrite {
			continue
		}
		batches := c.batches[write.Batch.Stream]
		streamBatch := batches[write.Batch.Index]
		expected := write.ExpectedSequence
		if expected > 0 && expected < int64(len(batches)) && batches[expected].isAcknowledgedBefore(write.Start) {
			c.addViolation(violationLoss, write, "stream=%s expects sequence=%d, which was acknowledged",
				streamBatch.Stream, expected)
		}
		if write.Status != http.StatusTooManyRequests {
			streamBatch.unrefusedAt = min(cmp.Or(streamBatch.unrefusedAt, write.Start), write.Start)
		}
		if write.Status != http.StatusOK {
			if !isRetryable(write.Status) {
				c.addViolation(violationStatus, write, "a valid batch of stream=%s index=%d was refused",
					streamBatch.Stream, streamBatch.Index)
			} else if streamBatch.acknowledgedAt == 0 && write.Status != http.StatusTooManyRequests &&
				write.Start-streamBatch.unrefusedAt > int64(outageLimit) {
				c.addViolation(violationAvailability, write, "stream=%s index=%d has failed since %s",
					streamBatch.Stream, streamBatch.Index, formatTime(streamBatch.unrefusedAt))
			}
			continue
		}
		c.counts["write "+write.BatchStatus]++
		if !strings.HasPrefix(write.URL, "http") {
			c.counts["write acknowledged over gRPC"]++
		}
		if write.BatchStatus == "stored" {
			streamBatch.storedCount++
		} else if write.BatchStatus != "duplicate" {
			c.addViolation(violationMalformed, write, "X-Batch-Status=%q", write.BatchStatus)
		}
		if write.Sequence != streamBatch.Index || write.BatchStatus == "stored" &&
			(streamBatch.storedCount > 1 || streamBatch.isAcknowledgedBefore(write.Start)) {
			c.addViolation(violationDuplicate, write, "stream=%s index=%d got batch_status=%s sequence=%d",
				streamBatch.Stream, streamBatch.Index, write.BatchStatus, write.Sequence)
		}
		streamBatch.acknowledgedAt = cmp.Or(streamBatch.acknowledgedAt, write.End)
	}
}

func (b *sentBatch) isAcknowledgedBefore(unixNanos int64) bool {
	return b.acknowledgedAt != 0 && b.acknowledgedAt < unixNanos
}

// checkReadStatuses checks the statuses of all requests but writes, and thereby the leases.
func (c *checker) checkReadStatuses() {
	releaseStarts, releaseEnds := map[string]int64{}, map[string]int64{}
	for _, release := range c.events {
		if release.Kind != kindRelease {
			continue
		}
		releaseStarts[release.Snapshot] = cmp.Or(releaseStarts[release.Snapshot], release.Start)
		if !isRetryable(release.Status) {
			releaseEnds[release.Snapshot] = cmp.Or(releaseEnds[release.Snapshot], release.End)
		}
	}
	expectedStatuses := map[string][]int{
		kindPin:     {http.StatusOK},
		kindPush:    {http.StatusNoContent},
		kindRelease: {http.StatusOK, http.StatusNoContent, http.StatusGone},
		kindUnknown: {http.StatusNotFound},
		kindRead:    {http.StatusOK},
	}
	for _, current := range c.events {
		expected, pin := expectedStatuses[current.Kind], c.pins[current.Snapshot]
		if current.Kind == kindRead && isRetryable(current.Status) && current.RetryingSince != 0 &&
			current.Start-current.RetryingSince > int64(outageLimit) {
			c.addViolation(violationAvailability, current, "request=%s has failed since %s",
				current.Request, formatTime(current.RetryingSince))
		}
		if expected == nil || isRetryable(current.Status) {
			continue
		}
		isPinnedRead := current.Kind == kindRead && pin != nil
		releaseStart, releaseEnd := releaseStarts[current.Snapshot], releaseEnds[current.Snapshot]
		switch {
		case isPinnedRead && current.Status == http.StatusGone:
			if (releaseStart == 0 || current.End < releaseStart) && current.End < pin.ExpiresAt-int64(clockTolerance) {
				c.addViolation(violationLease, current, "the snapshot ended before expires_at=%s",
					formatTime(pin.ExpiresAt))
			}
		case !slices.Contains(expected, current.Status) && !current.hasObservation():
			c.addViolation(violationStatus, current, "expected statuses=%v for request=%s", expected, current.Request)
		case isPinnedRead && releaseEnd != 0 && current.Start > releaseEnd:
			c.addViolation(violationLease, current, "the snapshot is readable after its release at %s",
				formatTime(releaseEnd))
		case isPinnedRead && current.Start > pin.ExpiresAt+int64(maximumExpiryDelay) &&
			c.isNormalOperation(pin.Start, current.End):
			c.addViolation(violationLease, current, "the snapshot is readable after expires_at=%s",
				formatTime(pin.ExpiresAt))
		}
	}
}

// hasObservation includes Jaeger's 404, which states that the snapshot lacks the trace.
func (e *event) hasObservation() bool {
	return e.Observation != nil &&
		(e.Status == http.StatusOK || e.API == apiJaegerTrace && e.Status == http.StatusNotFound)
}

func (c *checker) checkRepeatedReads() {
	firstReads := map[[3]string]*event{}
	for _, read := range c.events {
		if read.Kind != kindRead || read.Status != http.StatusOK {
			continue
		}
		if read.ExpectedDigest != "" && read.Digest != read.ExpectedDigest {
			c.addViolation(violationChangedRead, read, "request=%s differs from an earlier response",
				read.Request)
		}
		if read.Snapshot == "" {
			continue
		}
		key := [3]string{read.Snapshot, read.API, read.Request}
		first := firstReads[key]
		if first == nil {
			firstReads[key] = read
			continue
		}
		c.counts["repeated reads compared"]++
		if (read.API == apiInvestigation || read.API == apiFleetInvestigation) && read.URL != first.URL {
			c.counts[read.API+" compared across nodes"]++
		}
		if first.Digest != read.Digest {
			c.addViolation(violationChangedRead, read, "request=%s differs from the response of url=%s at %s",
				read.Request, first.URL, formatTime(first.End))
		}
	}
}
