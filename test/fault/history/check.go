package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Kind classifies a Violation.
type Kind string

// The kinds of violation.
const (
	LostBatch         Kind = "lost acknowledged batch"
	Duplicate         Kind = "duplicate"
	PartialBatch      Kind = "partial batch"
	PrefixHole        Kind = "prefix hole"
	BeyondCoverage    Kind = "records beyond the coverage"
	WrongCoverage     Kind = "wrong coverage"
	RegressedSnapshot Kind = "regressed snapshot"
	ChangedRead       Kind = "changed read"
	StaleSnapshot     Kind = "stale snapshot"
	FailedRequest     Kind = "failed request"
	IncompleteHistory Kind = "incomplete history"
)

// Violation is one broken promise.
type Violation struct {
	Kind    Kind
	Time    time.Duration
	Message string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at %.1fs: %s", v.Kind, v.Time.Seconds(), v.Message)
}

// batch is one batch of a stream.
type batch struct {
	Event
	prefix Totals // Of the batches through this one.
}

type checker struct {
	report       Report
	maxStaleness time.Duration
	streams      map[Stream][]batch // Indexed by sequence minus one.
	faults       []Event
	sequences    map[string]map[Stream]uint64 // The coverage of each snapshot.
}

// Check returns the violations and the statistics of a history. Outside its faults, a snapshot must include every batch
// that was acknowledged maxStaleness before it was requested. A zero maxStaleness disables that check.
func Check(events []Event, maxStaleness time.Duration) Report {
	c := &checker{maxStaleness: maxStaleness, streams: map[Stream][]batch{}, sequences: map[string]map[Stream]uint64{}}
	events = slices.SortedStableFunc(slices.Values(events), func(a, b Event) int {
		return cmp.Compare(a.Start, b.Start)
	})
	var snapshots, reads []Event
	for _, event := range events {
		switch {
		case event.Send != nil:
			c.checkSend(event)
		case event.Snapshot != nil:
			snapshots = append(snapshots, event)
		case event.Read != nil:
			reads = append(reads, event)
		case event.Fault != nil:
			c.faults = append(c.faults, event)
		case event.Failure != nil:
			c.addViolation(FailedRequest, event, "%s: %s", event.Failure.Operation, event.Failure.Error)
		}
	}
	for _, event := range snapshots {
		c.checkCoverage(event)
		c.checkFreshness(event)
	}
	c.checkSnapshotOrder(snapshots)
	c.checkReads(reads)
	c.checkCompleteness(snapshots, reads)
	c.report.FaultCount, c.report.SnapshotCount = len(c.faults), len(snapshots)
	return c.report
}

func (c *checker) addViolation(kind Kind, event Event, format string, arguments ...any) {
	c.report.Violations = append(c.report.Violations,
		Violation{Kind: kind, Time: event.Start, Message: fmt.Sprintf(format, arguments...)})
}

func (c *checker) getPrefix(stream Stream, sequence uint64) Totals {
	batches := c.streams[stream]
	sequence = min(sequence, uint64(len(batches)))
	if sequence == 0 {
		return Totals{}
	}
	return batches[sequence-1].prefix
}

func (c *checker) checkSend(event Event) {
	send := event.Send
	if !send.IsRepeat {
		prefix := c.getPrefix(send.Stream, send.LastSequence)
		if prefix.LastSequence+1 != send.LastSequence {
			c.addViolation(IncompleteHistory, event, "stream=%s sends sequence=%d after %d",
				send.Stream, send.LastSequence, prefix.LastSequence)
		}
		prefix = Totals{RecordCount: prefix.RecordCount + send.RecordCount, Checksum: prefix.Checksum + send.Checksum,
			LastSequence: send.LastSequence}
		c.streams[send.Stream] = append(c.streams[send.Stream], batch{Event: event, prefix: prefix})
	}
	switch {
	case !send.IsAcknowledged:
	case send.IsRepeat && !send.IsDuplicate:
		c.addViolation(Duplicate, event, "the repeat of stream=%s sequence=%d was stored again",
			send.Stream, send.LastSequence)
	case send.IsRepeat:
		c.report.RepeatCount++
	case send.AckedSequence > send.LastSequence:
		c.addViolation(Duplicate, event, "stream=%s sequence=%d was acknowledged as %d",
			send.Stream, send.LastSequence, send.AckedSequence)
	case send.AckedSequence < send.LastSequence:
		c.addViolation(LostBatch, event, "stream=%s sequence=%d was acknowledged as %d",
			send.Stream, send.LastSequence, send.AckedSequence)
	case send.RejectedRecords > 0:
		c.addViolation(PartialBatch, event, "stream=%s sequence=%d had %d valid records rejected",
			send.Stream, send.LastSequence, send.RejectedRecords)
	default:
		c.report.Acknowledgements = append(c.report.Acknowledgements, event.End-event.Start)
	}
}

func (c *checker) checkCoverage(event Event) {
	snapshot, sequences := event.Snapshot, map[Stream]uint64{}
	c.sequences[snapshot.ID] = sequences
	for _, position := range snapshot.Coverage {
		sequences[position.Stream] = position.Sequence
		batches := c.streams[position.Stream]
		if position.Sequence == 0 || position.Sequence > uint64(len(batches)) ||
			batches[position.Sequence-1].Start > event.End {
			c.addViolation(WrongCoverage, event, "snapshot=%s has stream=%s sequence=%d, which was not sent",
				snapshot.ID, position.Stream, position.Sequence)
		} else if expected := batches[position.Sequence-1].Send.WatermarkNanos; position.WatermarkNanos != expected {
			c.addViolation(WrongCoverage, event, "snapshot=%s has stream=%s sequence=%d watermark=%d, expected %d",
				snapshot.ID, position.Stream, position.Sequence, position.WatermarkNanos, expected)
		}
	}
	requiredPositions := slices.Clone(snapshot.Required)
	if snapshot.IsFinal {
		for stream, batches := range c.streams {
			last := batches[len(batches)-1].Send
			if !last.IsAcknowledged {
				batches = batches[:len(batches)-1]
			}
			requiredPositions = append(requiredPositions, Position{Stream: stream, Sequence: uint64(len(batches))})
		}
	}
	for _, position := range requiredPositions {
		if sequences[position.Stream] < position.Sequence {
			c.addViolation(LostBatch, event, "snapshot=%s has stream=%s through sequence=%d, expected %d",
				snapshot.ID, position.Stream, sequences[position.Stream], position.Sequence)
		}
	}
}

// checkFreshness measures, for each stream, the age of the oldest acknowledged batch that a snapshot lacks.
func (c *checker) checkFreshness(event Event) {
	isNormalOperation := !slices.ContainsFunc(c.faults, func(fault Event) bool {
		return fault.Start <= event.End && event.Start <= fault.End+c.maxStaleness
	})
	for stream, batches := range c.streams {
		var staleness time.Duration
		sequence := c.sequences[event.Snapshot.ID][stream]
		if sequence < uint64(len(batches)) && batches[sequence].Send.IsAcknowledged {
			staleness = max(0, event.Start-batches[sequence].End)
		}
		c.report.Staleness = append(c.report.Staleness, staleness)
		if !isNormalOperation {
			continue
		}
		c.report.NormalStaleness = append(c.report.NormalStaleness, staleness)
		if c.maxStaleness > 0 && staleness > c.maxStaleness {
			c.addViolation(StaleSnapshot, event, "snapshot=%s lacks stream=%s sequence=%d, acknowledged %s earlier",
				event.Snapshot.ID, stream, sequence+1, staleness)
		}
	}
}

// checkSnapshotOrder checks that a snapshot includes everything in those that were granted before it was requested.
func (c *checker) checkSnapshotOrder(snapshots []Event) {
	byEnd := slices.SortedFunc(slices.Values(snapshots), func(a, b Event) int { return cmp.Compare(a.End, b.End) })
	visible := map[Stream]uint64{}
	for _, event := range snapshots {
		for ; len(byEnd) > 0 && byEnd[0].End < event.Start; byEnd = byEnd[1:] {
			for stream, sequence := range c.sequences[byEnd[0].Snapshot.ID] {
				visible[stream] = max(visible[stream], sequence)
			}
		}
		for stream, expected := range visible {
			if actual := c.sequences[event.Snapshot.ID][stream]; actual < expected {
				c.addViolation(RegressedSnapshot, event,
					"snapshot=%s has stream=%s through sequence=%d, after a snapshot with %d",
					event.Snapshot.ID, stream, actual, expected)
			}
		}
	}
}

func (c *checker) checkReads(reads []Event) {
	firstReads := map[[2]string]*Read{}
	for _, event := range reads {
		read := event.Read
		c.report.Reads = append(c.report.Reads, event.End-event.Start)
		key := [2]string{read.Snapshot, read.Request}
		if first := firstReads[key]; first == nil {
			firstReads[key] = read
		} else if c.report.RepeatedReadCount++; first.Digest != read.Digest {
			c.addViolation(ChangedRead, event, "snapshot=%s request=%s has digest=%s on node=%s, and had %s on node=%s",
				read.Snapshot, read.Request, read.Digest, read.Node, first.Digest, first.Node)
		}
		if read.Signal != "" {
			c.checkRecords(event)
		}
	}
}

// checkRecords compares a read with the batches that the coverage of its snapshot names.
func (c *checker) checkRecords(event Event) {
	read, expectedTotals := event.Read, map[string]Totals{}
	var expectedCount int64
	for stream, sequence := range c.sequences[read.Snapshot] {
		if stream.Signal == read.Signal {
			expectedTotals[stream.Source] = c.getPrefix(stream, sequence)
			expectedCount += expectedTotals[stream.Source].RecordCount
		}
	}
	if read.RecordCount != nil {
		actual, expected := (Totals{RecordCount: *read.RecordCount}), (Totals{RecordCount: expectedCount})
		if actual != expected {
			c.addViolation(classifyMismatch(actual, expected, nil), event,
				"snapshot=%s request=%s on node=%s has record_count=%d, expected %d",
				read.Snapshot, read.Request, read.Node, actual.RecordCount, expectedCount)
		}
		return
	}
	sources := maps.Clone(expectedTotals)
	maps.Copy(sources, read.SourceTotals)
	for source := range sources {
		stream := Stream{Source: source, Signal: read.Signal}
		if actual, expected := read.SourceTotals[source], expectedTotals[source]; actual != expected {
			c.addViolation(classifyMismatch(actual, expected, c.streams[stream]), event,
				"snapshot=%s on node=%s has stream=%s with %+v, expected %+v",
				read.Snapshot, read.Node, stream, actual, expected)
		}
	}
}

// classifyMismatch names the most likely cause. All batches of a stream have the same number of records.
func classifyMismatch(actual, expected Totals, batches []batch) Kind {
	switch {
	case len(batches) > 0 && actual.RecordCount%batches[0].Send.RecordCount != 0:
		return PartialBatch
	case actual.LastSequence > expected.LastSequence:
		return BeyondCoverage
	case actual.RecordCount > expected.RecordCount:
		return Duplicate
	default:
		return PrefixHole
	}
}

// checkCompleteness fails a history that cannot show a loss, because its last snapshot was not read.
func (c *checker) checkCompleteness(snapshots, reads []Event) {
	index := slices.IndexFunc(snapshots, func(event Event) bool { return event.Snapshot.IsFinal })
	if index < 0 || len(c.report.Acknowledgements) == 0 {
		c.addViolation(IncompleteHistory, Event{}, "there is no final snapshot or no acknowledged batch")
		return
	}
	for stream := range c.streams {
		if !slices.ContainsFunc(reads, func(event Event) bool {
			return event.Read.Snapshot == snapshots[index].Snapshot.ID && event.Read.Signal == stream.Signal &&
				event.Read.RecordCount == nil
		}) {
			c.addViolation(IncompleteHistory, snapshots[index], "the final snapshot has no read of stream=%s", stream)
		}
	}
}
