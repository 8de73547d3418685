package investigate

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// The smallest changes of spans that count as anomalies.
const (
	minErrorRatioIncrease = 0.005
	minLatencyFactor      = 1.35
	minLatencyNanos       = 1e6
	minSlowRatioIncrease  = 0.01
	minSurgeFactor        = 1.8
	minAmplification      = 1.6
	minDropShare          = 0.7
	// minBaselineSpans is the fewest spans of an operation from which its usual latency is estimated.
	minBaselineSpans = 3
)

type histogram = [summary.BinCount]uint32

// histogramCell is a histogram of the spans of the cells [first, end).
type histogramCell struct {
	first, end int
	bins       *histogram
}

// operationSeries is the spans of one operation.
type operationSeries struct {
	summary.Operation
	callee     string // The service that handles an outbound operation, if a join of traces has shown it.
	cells      []summary.SpanCounts
	histograms []histogramCell
	totals     [2]summary.SpanCounts // By window.
	// The fields below describe the baseline.
	meanLevel, levelVariance float64
	slowBin                  int // The first bin of unusually slow spans.
}

// collectOperations returns the series of each operation. Unless isTrimmed, a histogram of a minute that a window
// covers only in part includes spans outside the window, and is skipped.
func collectOperations(t *timeline, summaries [2][]*summary.Summary, isTrimmed bool) (operations []*operationSeries) {
	var groups groupIndex
	getRows := func(s *summary.Summary) []summary.Row[summary.OperationCounts] { return s.Operations }
	hasRecords := func(counts *summary.OperationCounts, bucket int) bool {
		return counts.Buckets[bucket].Count > 0
	}
	visitBuckets(t, summaries, getRows, hasRecords, func(row *summary.Row[summary.OperationCounts], cells *[summary.BucketsPerMinute]int) {
		number, key, isNew := groups.findOrFoldGroup(row.ID, row.Key, 1)
		if isNew {
			operations = append(operations, &operationSeries{
				Operation: summary.ParseOperation(key), cells: t.workspace.spanCounts.allocate(t.cellCount),
				histograms: make([]histogramCell, 0, len(summaries[baseline])+len(summaries[current])),
			})
		}
		operation := operations[number]
		first, end := t.cellCount, 0
		for bucket, cellIndex := range cells {
			if cellIndex >= 0 {
				operation.cells[cellIndex].Add(&row.Counts.Buckets[bucket])
				first, end = min(first, cellIndex), cellIndex+1
			}
		}
		if first < end && (isTrimmed || min(cells[0], cells[len(cells)-1]) >= 0) {
			operation.histograms = append(operation.histograms, histogramCell{first, end, &row.Counts.Histogram})
		}
	})
	for _, operation := range operations {
		operation.describeBaseline(t)
	}
	return operations
}

func sumSpanCounts(cells []summary.SpanCounts) summary.SpanCounts {
	var count, errorCount uint32
	var levelSum, durationMicros uint64
	for index := range cells {
		addend := &cells[index]
		count, errorCount, levelSum, durationMicros = count+addend.Count, errorCount+addend.ErrorCount, levelSum+addend.LevelSum, durationMicros+addend.DurationMicros
	}
	return summary.SpanCounts{Count: count, ErrorCount: errorCount, LevelSum: levelSum, DurationMicros: durationMicros}
}

func (o *operationSeries) describeBaseline(t *timeline) {
	o.totals = [2]summary.SpanCounts{sumSpanCounts(o.cells[:t.baselineCount]), sumSpanCounts(o.cells[t.baselineCount:])}
	o.meanLevel = float64(o.totals[baseline].LevelSum) / float64(max(o.totals[baseline].Count, 1))
	var bins histogram
	for _, element := range o.histograms {
		if element.first < t.baselineCount {
			for bin, count := range element.bins {
				bins[bin] += count
			}
		}
	}
	// The prior keeps the variance of a few spans from being too low.
	const priorCount, priorVariance = 4, 12 * 12
	var count, squares float64
	for bin, binCount := range &bins {
		deviation := float64(summary.GetBinLevel(bin)) + summary.LevelsPerBin/2 - o.meanLevel
		count += float64(binCount)
		squares += float64(binCount) * deviation * deviation
	}
	o.levelVariance = (squares + priorCount*priorVariance) / (count + priorCount)
	// A slow span is a whole bin beyond the 98th percentile.
	const slowShare = 0.02
	bin, slowerCount := summary.BinCount-1, 0.0
	for ; bin > 0 && slowerCount+float64(bins[bin]) <= slowShare*count; bin-- {
		slowerCount += float64(bins[bin])
	}
	o.slowBin = max(bin+2, summary.GetBin(summary.GetLevel(2*minLatencyNanos)))
}

func (o *operationSeries) hasBaseline() bool { return o.totals[baseline].Count >= minBaselineSpans }

// spanChanges is the anomalies of a set of spans.
type spanChanges struct {
	_       struct{} `cbor:",toarray"`
	Errors  anomaly
	Latency anomaly
}

// get returns the anomaly of type spanErrors or spanLatency.
func (c *spanChanges) get(changed anomalyType) *anomaly {
	if changed == spanErrors {
		return &c.Errors
	}
	return &c.Latency
}

// call is the outbound spans of a service to one peer. Spans that name no peer form one call for each span name.
type call struct {
	_ struct{} `cbor:",toarray"`

	Peer, PeerKey, Name string
	Callee              string // The instrumented service that handles the call, if it is known.
	Changes             spanChanges
	Amplification       anomaly
	Rates               [2]float64 // Calls per second, by window.
}

// spanProfile is what the spans of one service show.
type spanProfile struct {
	_ struct{} `cbor:",toarray"`

	Entry spanChanges
	// Remainder has the changes of the errors and the time of the requests less those of the outbound spans.
	Remainder spanChanges
	// OwnLatencyExcess is the part of Entry.Latency.Excess that the outbound spans do not account for, if there are any.
	OwnLatencyExcess float64
	Surge, Drop      anomaly
	RequestRates     [2]float64 // By window.
	Calls            []call     // Sorted by peer and name.
}

// getTrafficRatio returns the factor by which the request rate rose, at least 1.
func (p *spanProfile) getTrafficRatio() float64 {
	if p.RequestRates[baseline] == 0 {
		return 1
	}
	return max(1, p.RequestRates[current]/p.RequestRates[baseline], p.Surge.getRatio())
}

func (t *timeline) profileSpans(operations []*operationSeries, instances []instanceSeries) (profile spanProfile) {
	var entries, outbound []*operationSeries
	for _, operation := range operations {
		switch operation.Role {
		case summary.RoleEntry:
			entries = append(entries, operation)
		case summary.RoleOutbound:
			outbound = append(outbound, operation)
		}
	}
	all := t.countSpans(operations)
	exposure := t.computeExposure(func(index int) bool { return all[index] > 0 })
	requests := t.countSpans(entries)
	profile.Entry = t.detectSpanChanges(entries, instances)
	if len(outbound) > 0 && (profile.Entry.Errors.exists() || profile.Entry.Latency.exists()) {
		profile.Remainder, profile.OwnLatencyExcess = t.detectRemainderChanges(entries, outbound, profile.Entry.Latency.Times)
	}
	profile.RequestRates = t.computeRates(requests, exposure)
	profile.Surge, profile.Drop = t.detectTrafficChanges(requests, exposure)

	getName := func(operation *operationSeries) string {
		if operation.Peer != "" || operation.callee != "" {
			return ""
		}
		return operation.Name
	}
	compare := func(left, right *operationSeries) int {
		return cmp.Or(cmp.Compare(left.callee, right.callee), cmp.Compare(left.Peer, right.Peer), cmp.Compare(getName(left), getName(right)))
	}
	slices.SortStableFunc(outbound, compare)
	for len(outbound) > 0 {
		length := 1
		for length < len(outbound) && compare(outbound[0], outbound[length]) == 0 {
			length++
		}
		made := t.profileCall(outbound[:length], requests, exposure)
		made.Name = getName(outbound[0])
		profile.Calls, outbound = append(profile.Calls, made), outbound[length:]
	}
	return profile
}

// detectRemainderChanges finds a fault of the service that a larger one of a callee hides. Parallel calls and tolerated
// failures lower the remainder, so they can hide a change but not feign one. It also returns the remainder's additional
// nanoseconds per second during slowTimes.
func (t *timeline) detectRemainderChanges(entries, outbound []*operationSeries, slowTimes model.TimeRange) (changes spanChanges, excess float64) {
	errors, durations := t.workspace.cells.allocate(t.cellCount), t.workspace.cells.allocate(t.cellCount)
	var usual cell
	for _, operation := range entries {
		usual.add(cell{float64(operation.totals[baseline].Count), 1000 * float64(operation.totals[baseline].DurationMicros)})
		for index, counts := range operation.cells {
			errors[index].add(cell{float64(counts.Count), float64(counts.ErrorCount)})
			durations[index].add(cell{float64(counts.Count), 1000 * float64(counts.DurationMicros)})
		}
	}
	for _, operation := range outbound {
		for index, counts := range operation.cells {
			errors[index].sum = max(0, errors[index].sum-float64(counts.ErrorCount))
			durations[index].sum -= 1000 * float64(counts.DurationMicros)
		}
	}
	if !slowTimes.IsEmpty() {
		during := sumCells(durations[t.findCell(current, slowTimes.Start, 1) : t.findCell(current, slowTimes.End-1, 1)+1])
		excess = (during.sum - during.weight*sumCells(durations[:t.baselineCount]).getMean()) / getSeconds(slowTimes)
	}
	for index := range durations {
		durations[index].sum = max(0, durations[index].sum)
	}
	level := max(usual.getMean(), minLatencyNanos)
	latencyTest := shiftTest{variance: level * level, minZ: detailZ, minAbsolute: (minLatencyFactor - 1) * level}
	changes = spanChanges{
		Errors:  t.newAnomaly(spanErrors, t.findShift(errors, newErrorTest(errors[:t.baselineCount], aggregateZ))),
		Latency: t.newAnomaly(spanLatency, t.findShift(durations, latencyTest)),
	}
	changes.Latency.IsExclusive = true
	return changes, excess
}

func (t *timeline) profileCall(operations []*operationSeries, requests, exposure []float64) call {
	counts := t.countSpans(operations)
	made := call{
		Peer: operations[0].Peer, PeerKey: operations[0].PeerKey, Callee: operations[0].callee,
		Changes: t.detectSpanChanges(operations, nil), Rates: t.computeRates(counts, exposure),
	}
	test := shiftTest{minZ: detailZ, minRelative: minAmplification - 1, minAbsolute: 0.1}
	made.Amplification = t.newAnomaly(callAmplification, t.findShift(t.zipCells(requests, counts), test))
	if found := &made.Amplification; found.exists() {
		found.Excess = (found.Current - found.Baseline) * t.computeRates(requests, exposure)[current]
	}
	for _, found := range []*anomaly{&made.Changes.Errors, &made.Changes.Latency, &made.Amplification} {
		if found.exists() {
			found.Peer, found.PeerKey, found.IsOutbound = made.Peer, made.PeerKey, true
			if made.Peer == "" && found.Subject == "" {
				found.Subject = slices.MaxFunc(operations, func(left, right *operationSeries) int {
					return cmp.Compare(left.totals[current].Count, right.totals[current].Count)
				}).Name
			}
		}
	}
	return made
}

func (t *timeline) countSpans(operations []*operationSeries) []float64 {
	counts := make([]float64, t.cellCount)
	for _, operation := range operations {
		for index := range operation.cells {
			counts[index] += float64(operation.cells[index].Count)
		}
	}
	return counts
}

func (t *timeline) zipCells(weights, sums []float64) []cell {
	series := t.workspace.cells.allocate(len(weights))
	for index, weight := range weights {
		if weight > 0 {
			series[index] = cell{weight, sums[index]}
		}
	}
	return series
}

func (t *timeline) computeRates(counts, exposure []float64) [2]float64 {
	return [2]float64{
		cell{sumFloats(exposure[:t.baselineCount]), sumFloats(counts[:t.baselineCount])}.getMean(),
		cell{sumFloats(exposure[t.baselineCount:]), sumFloats(counts[t.baselineCount:])}.getMean(),
	}
}

// detectTrafficChanges tests the request rate. A drop is measured over the whole current window, including its silent
// end, so the caller must check it against coverage.
func (t *timeline) detectTrafficChanges(requests, exposure []float64) (surge, drop anomaly) {
	series := t.zipCells(exposure, requests)
	surge = t.newAnomaly(requestSurge, t.findShift(series, shiftTest{minZ: aggregateZ, minRelative: minSurgeFactor - 1}))
	for index := t.baselineCount; index < t.cellCount; index++ {
		series[index] = cell{getSeconds(t.getTimes(index, index+1)), requests[index]}
	}
	drop = t.newAnomaly(requestDrop, t.findShift(series, shiftTest{minZ: detailZ, minRelative: minDropShare, isDecrease: true}))
	return surge, drop
}
