package main

import (
	"cmp"
	"net/http"
	"path"
	"slices"
	"sort"
	"strings"
	"time"
)

// checkSnapshots checks each snapshot's coverage against what was sent, and against the other snapshots.
func (c *checker) checkSnapshots() {
	var pins, auditedPins []*event
	for _, pin := range c.events {
		if pin.Kind != kindPin || pin.Status != http.StatusOK {
			continue
		}
		index := slices.IndexFunc(pins, func(earlier *event) bool {
			return earlier.End < pin.Start && earlier.Epoch > pin.Epoch
		})
		if index >= 0 {
			c.addViolation(violationRegression, pin, "epoch=%d follows epoch=%d", pin.Epoch, pins[index].Epoch)
		}
		pins = append(pins, pin)
		if read := c.coverage[pin.Snapshot]; read != nil {
			auditedPins = append(auditedPins, pin)
			c.checkCoverage(pin, read.Coverage)
			if c.isNormalOperation(pin.Start-int64(freshnessLimit), pin.End) {
				c.counts["snapshots audited in normal operation"]++
			}
		}
	}
	c.checkLeaseLengths(pins)
	c.counts["snapshots audited"] = len(auditedPins)
	slices.SortStableFunc(auditedPins, func(a, b *event) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for index := 1; index < len(auditedPins); index++ {
		earlier, later := auditedPins[index-1], auditedPins[index]
		for name := range c.batches {
			before, after := c.coverage[earlier.Snapshot].Coverage[name], c.coverage[later.Snapshot].Coverage[name]
			if after.Sequence < before.Sequence || after.Watermark < before.Watermark ||
				earlier.Epoch == later.Epoch && before != after {
				c.addViolation(violationRegression, later,
					"stream=%s has coverage=%+v in epoch=%d and coverage=%+v in epoch=%d",
					name, before, earlier.Epoch, after, later.Epoch)
			}
		}
	}
}

// checkLeaseLengths compares each expires_at with the median lease, because most snapshots are released before it.
func (c *checker) checkLeaseLengths(pins []*event) {
	const tolerance = int64(30 * time.Second)
	var leases []int64
	for _, pin := range pins {
		leases = append(leases, pin.ExpiresAt-pin.End)
	}
	slices.Sort(leases)
	for _, pin := range pins {
		median := leases[len(leases)/2]
		if pin.ExpiresAt < pin.Start+median-tolerance || pin.ExpiresAt > pin.End+median+tolerance {
			c.addViolation(violationLease, pin, "expires_at=%s does not match lease=%v", formatTime(pin.ExpiresAt),
				time.Duration(median).Round(time.Second))
		}
	}
}

func (c *checker) checkCoverage(pin *event, coverage map[string]streamCoverage) {
	for name, listedCoverage := range coverage {
		batches := c.batches[name]
		if listedCoverage.Sequence < 1 || listedCoverage.Sequence >= int64(len(batches)) ||
			batches[listedCoverage.Sequence].generatedAt > pin.End {
			c.addViolation(violationCoverage, pin, "stream=%s has sequence=%d, which was not yet sent",
				name, listedCoverage.Sequence)
			continue
		}
		last := batches[listedCoverage.Sequence]
		if last.unrefusedAt == 0 || last.unrefusedAt > pin.End {
			c.addViolation(violationRefusal, pin, "stream=%s has sequence=%d, whose every attempt until then got 429",
				name, listedCoverage.Sequence)
		}
		lastWithRecords := batches[findBatchOfSerial(batches, last.LastSerial)]
		expected := streamCoverage{
			last.Index, last.Watermark, last.IsDeclared, lastWithRecords.getRecordTime(last.LastSerial), 0,
		}
		if !last.IsDeclared { // An estimate may be lower than the newest record time.
			expected.Watermark = min(listedCoverage.Watermark, expected.NewestRecordTime)
		}
		if listedCoverage != expected {
			c.addViolation(violationCoverage, pin, "stream=%s has coverage=%+v, expected %+v",
				name, listedCoverage, expected)
		}
	}
	for _, requiredBatch := range pin.TokenBatches {
		c.counts["commit tokens checked"]++
		if sequence := coverage[requiredBatch.Stream].Sequence; sequence < requiredBatch.Index {
			c.addViolation(violationCommitToken, pin, "stream=%s has sequence=%d, below its token's index=%d",
				requiredBatch.Stream, sequence, requiredBatch.Index)
		}
	}
	for name := range c.batches {
		c.checkFreshness(pin, name, coverage[name].Sequence)
	}
}

// checkFreshness checks that request, which saw batches 1 to sequence of a stream, missed no old acknowledgement.
func (c *checker) checkFreshness(request *event, streamName string, sequence int64) {
	batches := c.batches[streamName]
	if sequence+1 >= int64(len(batches)) || !batches[sequence+1].isAcknowledgedBefore(request.Start) {
		return
	}
	c.checkStaleness(request, streamName, sequence+1, batches[sequence+1].acknowledgedAt)
}

// checkStaleness checks the age of an acknowledged batch that request did not see.
func (c *checker) checkStaleness(request *event, streamName string, batchIndex, acknowledgedAt int64) {
	staleness := time.Duration(request.Start - acknowledgedAt)
	c.overallStaleness = max(c.overallStaleness, staleness)
	// A fault excuses a delay only until the cluster has operated normally for the whole limit.
	if !c.isNormalOperation(request.Start-int64(freshnessLimit), request.End) {
		return
	}
	c.normalStaleness = max(c.normalStaleness, staleness)
	if staleness > freshnessLimit {
		c.addViolation(violationStale, request, "stream=%s lacks index=%d, acknowledged %v earlier",
			streamName, batchIndex, staleness)
	}
}

// findBatchOfSerial returns the index of the first batch that ends at or after serial, or len(batches).
func findBatchOfSerial(batches []*sentBatch, serial int64) int {
	return sort.Search(len(batches), func(index int) bool { return batches[index].LastSerial >= serial })
}

func countRecordsBefore(batches []*sentBatch, unixNanos int64) int64 {
	return int64(sort.Search(int(batches[len(batches)-1].LastSerial), func(index int) bool {
		serial := int64(index) + 1
		return batches[findBatchOfSerial(batches, serial)].getRecordTime(serial) >= unixNanos
	}))
}

// computeTotals returns what actual must have of a stream in a snapshot with its batches 1 to sequence.
func computeTotals(batches []*sentBatch, sequence int64, actual *observation) totals {
	lastSerial := batches[sequence].LastSerial
	skippedCount := countRecordsBefore(batches[:sequence+1], actual.From)
	if actual.BatchIndex > sequence || actual.Serial > lastSerial {
		return totals{}
	}
	if actual.Serial > 0 {
		return totals{1, actual.Serial}
	}
	if actual.BatchIndex > 0 {
		skippedCount, lastSerial = batches[actual.BatchIndex-1].LastSerial, batches[actual.BatchIndex].LastSerial
	}
	return totals{lastSerial - skippedCount, (lastSerial*(lastSerial+1) - skippedCount*(skippedCount+1)) / 2}
}

// findCoverageBefore returns the coverage of the newest audited snapshot that was pinned before unixNanos, or nil.
func (c *checker) findCoverageBefore(unixNanos int64) (coverage map[string]streamCoverage) {
	var newestEpoch int64
	for id, pin := range c.pins {
		if read := c.coverage[id]; read != nil && pin.End < unixNanos && pin.Epoch > newestEpoch {
			newestEpoch, coverage = pin.Epoch, read.Coverage
		}
	}
	return coverage
}

// checkObservations checks that each read returned exactly the batches that its snapshot's coverage lists.
// A read without a snapshot must return whole batches from the first on.
func (c *checker) checkObservations() {
	for _, read := range c.events {
		coverageRead := c.coverage[read.Snapshot]
		if read.Investigation != nil && coverageRead != nil {
			c.checkInvestigation(read, coverageRead.Coverage)
		}
		if read.Overview != nil && coverageRead != nil {
			c.checkOverview(read, coverageRead.Coverage)
		}
		if !read.hasObservation() || read.Snapshot != "" && coverageRead == nil {
			continue
		}
		for name := range read.Observation.Totals {
			if c.batches[name] == nil {
				c.addViolation(violationPrefix, read, "stream=%s was never sent", name)
			}
		}
		var earlierCoverage map[string]streamCoverage
		if read.Snapshot == "" {
			c.counts["reads without a snapshot checked"]++
			earlierCoverage = c.findCoverageBefore(read.Start - int64(freshnessLimit))
		}
		for name, batches := range c.batches {
			if !strings.HasSuffix(name, read.Observation.Suffix) {
				continue
			}
			actual := read.Observation.Totals[name]
			sequence := int64(findBatchOfSerial(batches, actual.Count+1) - 1)
			if read.Snapshot == "" {
				c.checkFreshness(read, name, sequence)
				// A fault may delay an epoch, but does not excuse a node that ignores a sealed one.
				if earlier := earlierCoverage[name].Sequence; sequence < earlier {
					c.addViolation(violationOldEpoch, read,
						"stream=%s has sequence=%d, but a snapshot had sequence=%d over %v earlier",
						name, sequence, earlier, freshnessLimit)
				}
			} else {
				sequence = coverageRead.Coverage[name].Sequence
				if sequence < 0 || sequence >= int64(len(batches)) {
					continue // checkCoverage reports it.
				}
			}
			c.counts["stream prefixes compared"]++
			if expected := computeTotals(batches, sequence, read.Observation); actual != expected {
				c.addViolation(violationPrefix, read, "stream=%s sequence=%d has totals=%+v, expected %+v",
					name, sequence, actual, expected)
			}
		}
	}
}

// checkOverview checks each service's requests and logs in each step against the batches that coverage lists.
func (c *checker) checkOverview(read *event, coverage map[string]streamCoverage) {
	type cell struct {
		Service, Signal string
		StepIndex       int
	}
	expected, actual := map[cell]int64{}, map[cell]int64{}
	start, stepNanos := read.Overview.Start.UnixNano(), read.Overview.StepSeconds*int64(time.Second)
	for name, listedCoverage := range coverage {
		batches, signal := c.batches[name], path.Base(name)
		if signal == "metrics" || listedCoverage.Sequence < 1 || listedCoverage.Sequence >= int64(len(batches)) {
			continue
		}
		batches = batches[:listedCoverage.Sequence+1]
		for index, from := 0, start; from < read.Overview.End.UnixNano(); index, from = index+1, from+stepNanos {
			expected[cell{batches[1].Service, signal, index}] += countRecordsBefore(batches,
				from+stepNanos) - countRecordsBefore(batches, from)
		}
	}
	for _, service := range read.Overview.Services {
		for signal, counts := range map[string][]int64{"traces": service.Requests, "logs": service.Logs} {
			for index, count := range counts {
				key := cell{service.Service, signal, index}
				actual[key] += count
				expected[key] += 0 // A cell that no stream has must be 0.
			}
		}
	}
	c.counts["summary cells compared"] += len(expected)
	for key, count := range expected {
		if actual[key] != count {
			c.addViolation(violationSummary, read, "cell=%+v has count=%d, expected %d, in request=%s",
				key, actual[key], count, read.Request)
			return
		}
	}
}

// checkInvestigation checks that the result names every stream whose declared watermark precedes the window's end.
func (c *checker) checkInvestigation(read *event, coverage map[string]streamCoverage) {
	result := read.Investigation
	c.counts["verdict "+result.Verdict]++
	for name, listedCoverage := range coverage {
		batches := c.batches[name]
		if batches == nil || batches[1].Service != result.Service || !listedCoverage.IsDeclared {
			continue
		}
		isLagging := listedCoverage.Watermark < result.WindowEnd
		if isLagging != slices.Contains(result.LaggingStreams, name) || isLagging && result.Verdict == "no_anomaly" {
			c.addViolation(violationHiddenLag, read, "stream=%s has watermark=%s, but the result is %+v",
				name, formatTime(listedCoverage.Watermark), *result)
		}
	}
}

// checkFinalSnapshot checks that every batch was acknowledged in the end, and that the final snapshot was read and has
// them all.
func (c *checker) checkFinalSnapshot() {
	index := slices.IndexFunc(c.events, func(current *event) bool { return current.Kind == kindFinal })
	if index < 0 || c.coverage[c.events[index].Snapshot] == nil {
		c.addViolation(violationAvailability, &event{Kind: kindFinal},
			"the final snapshot or its coverage was unavailable")
		return
	}
	final := c.events[index]
	for name, batches := range c.batches {
		last, sequence := batches[len(batches)-1], c.coverage[final.Snapshot].Coverage[name].Sequence
		if last.acknowledgedAt == 0 {
			c.addViolation(violationAvailability, final, "stream=%s index=%d was never acknowledged", name, last.Index)
		}
		if slices.ContainsFunc(batches, func(streamBatch *sentBatch) bool {
			return streamBatch.acknowledgedAt != 0 && streamBatch.Index > sequence
		}) {
			c.addViolation(violationLoss, final, "stream=%s ends at sequence=%d, before an acknowledged batch",
				name, sequence)
		}
		if !slices.ContainsFunc(c.events[index:], func(read *event) bool {
			return read.Snapshot == final.Snapshot && read.API == apiTotals && read.hasObservation() &&
				strings.HasSuffix(name, read.Observation.Suffix)
		}) {
			c.addViolation(violationAvailability, final, "the records of stream=%s were unavailable", name)
		}
	}
}
