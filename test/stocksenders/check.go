package stocksenders

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// ReorderBound is the documented time for which a sender's later batches can be ahead of an earlier one.
const ReorderBound = 50 * time.Second

// maxRetryAge is the documented time for which the store waits for the retries of batches that it keeps refusing.
const maxRetryAge = 5 * time.Minute

// ViolationKind names a broken promise.
type ViolationKind string

// The kinds of violation.
const (
	FalseCompleteness ViolationKind = "false_completeness"
	LostBatch         ViolationKind = "lost_batch"
	DuplicateRecords  ViolationKind = "duplicate_records"
	PartialBatch      ViolationKind = "partial_batch"
	RegressedSnapshot ViolationKind = "regressed_snapshot"
	PrefixHole        ViolationKind = "prefix_hole"
	ChangedRead       ViolationKind = "changed_read"
	FailedRequest     ViolationKind = "failed_request"
)

// Keys of Report.Counts.
const (
	CompleteCountPrefix = "complete windows from api="
	BeyondBoundCount    = "complete windows that gained a record beyond the bound"
)

// Report is the result of Check.
type Report struct {
	Violations map[ViolationKind][]string
	Counts     map[string]int
}

func (r Report) String() string {
	const maxPrintedViolations = 8 // Of each kind.
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "stock senders: %-60s %d\n", name, r.Counts[name])
	}
	violationCount := 0
	for kind, messages := range r.Violations {
		violationCount += len(messages)
		for chunk := range slices.Chunk(messages, len(messages)/maxPrintedViolations+1) {
			fmt.Fprintf(&text, "VIOLATION %s: %s\n", kind, chunk[0])
		}
	}
	return fmt.Sprintf("%sstock senders: violations: %d", &text, violationCount)
}

func (r Report) addViolation(kind ViolationKind, format string, arguments ...any) {
	r.Violations[kind] = append(r.Violations[kind], fmt.Sprintf(format, arguments...))
}

// Check compares each observation of history with what was sent.
func Check(history *History) Report {
	report := Report{Violations: map[ViolationKind][]string{}, Counts: map[string]int{}}
	for _, failure := range history.Failures {
		report.addViolation(FailedRequest, "%s", failure)
	}
	for _, repeat := range history.Repeats {
		report.Counts["repeated reads"]++
		if repeat.FirstBody != repeat.RepeatedBody {
			report.addViolation(ChangedRead, "request=%s has two bodies, which are in the history", repeat.Request)
		}
	}
	observations := slices.SortedStableFunc(slices.Values(history.Observations), func(a, b Observation) int {
		return cmp.Compare(a.Epoch, b.Epoch)
	})
	for _, observation := range observations {
		if observation.Snapshot == "" {
			report.Counts["reads without a snapshot"]++
		} else if observation.Signal == signals[0] {
			report.Counts["snapshots"]++
		}
	}
	for _, stream := range history.Streams {
		report.Counts["batches"] += len(stream.Batches)
		checker := streamChecker{
			report, history, stream, make([]bool, len(stream.Batches)), history.listOutages(stream.Signal),
		}
		hasFinal := false
		for _, observation := range observations {
			if observation.Signal == stream.Signal {
				checker.checkBatches(observation)
				checker.checkPrefix(observation)
				checker.checkClaims(observation)
				hasFinal = hasFinal || observation.IsFinal
			}
		}
		if !hasFinal {
			report.addViolation(FailedRequest, "signal=%s has no final snapshot", stream.Signal)
		}
	}
	return report
}

type streamChecker struct {
	Report
	history    *History
	stream     *Stream
	wasVisible []bool // By batch index, in any earlier epoch.
	outages    []outage
}

// outage is a period in which the store has certainly known that it refused a batch of some signal.
type outage struct{ start, end time.Time }

// listOutages returns, by start, each short period in which most nodes refused a batch of signal. The refusals of a
// single node do not count, because it can be cut off from the catalog.
func (h *History) listOutages(signal string) (outages []outage) {
	const maxDuration = 5 * time.Second
	refusals := slices.DeleteFunc(slices.Clone(h.Refusals), func(refusal Refusal) bool { return refusal.Signal != signal })
	slices.SortFunc(refusals, func(a, b Refusal) int { return a.SentAt.Compare(b.SentAt) })
	for index, first := range refusals {
		urls, end := map[string]bool{}, first.AnsweredAt
		for _, refusal := range refusals[index:] {
			if refusal.SentAt.Sub(first.SentAt) > maxDuration {
				break
			}
			if urls[refusal.URL] = true; refusal.AnsweredAt.After(end) {
				end = refusal.AnsweredAt
			}
			if len(urls) > first.NodeCount/2 {
				outages = append(outages, outage{first.SentAt, end})
				break
			}
		}
	}
	return outages
}

// isWithinBound reports whether batch was acknowledged within ReorderBound of its generation, or of the end of the
// outages that followed it at shorter intervals.
func (c streamChecker) isWithinBound(batch *Batch) bool {
	deadline := batch.GeneratedAt.Add(ReorderBound)
	for _, period := range c.outages {
		if !c.stream.UsesAgent && period.end.Before(deadline) && period.start.Add(ReorderBound).After(deadline) {
			deadline = period.start.Add(ReorderBound)
		}
	}
	return !batch.AcknowledgedAt.After(deadline) && batch.AcknowledgedAt.Sub(batch.GeneratedAt) <= maxRetryAge
}

// isAwaited reports whether the store must know that instance can send the signal of observation: it has a record of
// that signal, or of another if that signal is logs or its service has sent it.
func (c streamChecker) isAwaited(observation Observation, instance Instance) bool {
	if len(observation.RecordCounts[instance.Host]) > 0 {
		return true
	}
	isKnown := slices.ContainsFunc(c.history.Observations, func(other Observation) bool {
		return other.Snapshot == observation.Snapshot && len(other.RecordCounts[instance.Host]) > 0
	})
	return isKnown && (observation.Signal == "logs" || slices.ContainsFunc(c.stream.Instances, func(peer Instance) bool {
		return peer.Service == instance.Service && len(observation.RecordCounts[peer.Host]) > 0
	}))
}

func (o Observation) getRecordCount(instance Instance, batchIndex int) int {
	if counts := o.RecordCounts[instance.Host]; batchIndex < len(counts) {
		return counts[batchIndex]
	}
	return 0
}

func (c streamChecker) describeBatch(observation Observation, batchIndex int) string {
	return fmt.Sprintf("sender=%s signal=%s batch_index=%d acknowledged_at=%.1fs snapshot=%s epoch=%d pinned_at=%.1fs",
		c.stream.Sender, c.stream.Signal, batchIndex,
		c.stream.Batches[batchIndex].AcknowledgedAt.Sub(c.history.Start).Seconds(),
		observation.Snapshot, observation.Epoch, observation.Time.Sub(c.history.Start).Seconds())
}

func (c streamChecker) checkBatches(observation Observation) {
	counts := make([]int, len(c.stream.Instances))
	for batchIndex, batch := range c.stream.Batches {
		for index, instance := range c.stream.Instances {
			counts[index] = observation.getRecordCount(instance, batchIndex)
		}
		var kind ViolationKind
		isVisible := slices.Max(counts) > 0
		switch {
		case slices.Max(counts) > recordsPerBatch:
			kind = DuplicateRecords
		case isVisible && slices.Min(counts) < recordsPerBatch:
			kind = PartialBatch
		case !isVisible && observation.IsFinal && !batch.AcknowledgedAt.IsZero():
			kind = LostBatch
		case !isVisible && c.wasVisible[batchIndex]:
			kind = RegressedSnapshot
		}
		if kind != "" {
			c.addViolation(kind, "record_counts=%v for %s", counts, c.describeBatch(observation, batchIndex))
		}
		c.wasVisible[batchIndex] = c.wasVisible[batchIndex] || isVisible && observation.Snapshot != ""
	}
}

// checkPrefix reports an absent batch that was acknowledged before a visible one was first sent.
func (c streamChecker) checkPrefix(observation Observation) {
	isVisible := func(batchIndex int) bool { return observation.getRecordCount(c.stream.Instances[0], batchIndex) > 0 }
	var lastSentAt time.Time
	var lastIndex int
	for batchIndex, batch := range c.stream.Batches {
		if isVisible(batchIndex) && batch.SentAt.After(lastSentAt) {
			lastSentAt, lastIndex = batch.SentAt, batchIndex
		}
	}
	c.Counts["prefixes"]++
	for batchIndex, batch := range c.stream.Batches {
		if !isVisible(batchIndex) && !batch.AcknowledgedAt.IsZero() && batch.AcknowledgedAt.Before(lastSentAt) {
			c.addViolation(PrefixHole, "batch_index=%d with sent_at=%.1fs is visible without %s", lastIndex,
				lastSentAt.Sub(c.history.Start).Seconds(), c.describeBatch(observation, batchIndex))
			return
		}
	}
}

func (c streamChecker) checkClaims(observation Observation) {
	for _, instance := range c.stream.Instances {
		if len(observation.Claims) == 0 || !c.isAwaited(observation, instance) {
			continue
		}
		for _, claim := range observation.Claims {
			if claim.Service == instance.Service && cmp.Or(claim.Host, instance.Host) == instance.Host {
				c.checkClaim(observation, instance, claim)
			}
		}
	}
}

// checkClaim reports the first batch that the claimed window gained later, within ReorderBound.
func (c streamChecker) checkClaim(observation Observation, instance Instance, claim Claim) {
	hasBatch, isBeyondBound := false, false
	for batchIndex, batch := range c.stream.Batches {
		if !claim.Start.Before(claim.End) || !c.history.getRecordTime(instance, batchIndex, 0).Before(claim.End) ||
			c.history.getRecordTime(instance, batchIndex, recordsPerBatch-1).Before(claim.Start) {
			continue
		}
		hasBatch = true
		if observation.getRecordCount(instance, batchIndex) > 0 {
			continue
		}
		if !c.isWithinBound(batch) {
			isBeyondBound = true
			continue
		}
		c.addViolation(FalseCompleteness, "api=%s calls host=%s complete through %.1fs without %s", claim.API,
			instance.Host, claim.End.Sub(c.history.Start).Seconds(), c.describeBatch(observation, batchIndex))
		break
	}
	if hasBatch {
		c.Counts[CompleteCountPrefix+claim.API]++
	}
	if isBeyondBound {
		c.Counts[BeyondBoundCount]++
	}
}
