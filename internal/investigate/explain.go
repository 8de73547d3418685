package investigate

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/summary"
)

// explainTask selects the raw records in which an anomaly is explained. It is a cache key, so it has only what the
// explanation depends on.
type explainTask struct {
	Service       string
	Slices        windows
	Type          anomalyType
	Subject, Peer string
	IsOutbound    bool
	IsDecrease    bool
	// IncludesCalls counts the errors and the time that entry spans inherit from their calls.
	IncludesCalls bool
	// DirectCallees is the callees whose spans are needed to compute the service's own time, separated by "\x00".
	DirectCallees string
}

// explainAnomaly finds the attribute values that separate the affected records from the others.
func (r reader) explainAnomaly(ctx context.Context, task explainTask) (explanation, error) {
	signal := anomalyTraits[task.Type].signal
	compute := func(ctx context.Context) (explanation, int64, error) {
		records := &population{values: map[attribute]*tallies{}}
		var err error
		switch signal {
		case model.Traces:
			err = r.tallySpans(ctx, task, records)
		case model.Logs:
			err = r.tallyLogs(ctx, task, records)
		case model.Metrics:
			err = r.tallySeries(ctx, task, records)
		}
		if err != nil {
			return explanation{}, 0, err
		}
		const bytesPerSeparator = 256
		found := records.explain()
		return found, bytesPerSeparator * int64(len(found.Separators)), nil
	}
	if task.DirectCallees != "" {
		return getCached(ctx, r, task, compute)
	}
	var scanned [2]recordSlice
	for window, times := range task.Slices.list() {
		if signal == model.Metrics {
			times.Start -= counterLookbackNanos
		}
		scanned[window] = recordSlice{task.Service, signal, times}
	}
	return getCachedBySlices(ctx, r, task, scanned, compute)
}

// measureSpan returns the duration and the error of a span that the task is about, and whether it is about it.
func (t *explainTask) measureSpan(member *span) (durationNanos int64, isError, isMember bool) {
	operation := member.operation
	switch {
	case operation.service != t.Service:
		return 0, false, false
	case t.Type == callAmplification:
		return 0, member.isCall && operation.Peer == t.Peer && (t.Peer != "" || operation.Name == t.Subject), true
	case t.IncludesCalls:
		return member.duration, member.isError, member.isEntry
	case !t.IsOutbound:
		return member.ownNanos, member.isError, member.isEntry && (!member.isError || !member.hasFailedCall)
	default:
		return member.duration, member.isError, operation.Role == summary.RoleOutbound && operation.Peer == t.Peer && (t.Peer != "" || operation.Name == t.Subject)
	}
}

// spanReference is the baseline of one operation.
type spanReference struct {
	durations   []int64
	errorCount  int
	slowNanos   int64
	probability float64 // Of a bad span.
}

func (r reader) tallySpans(ctx context.Context, task explainTask, records *population) error {
	filters := []query.Filter{filterIn("service", append(splitNames(task.DirectCallees), task.Service))}
	var sets [2]*spanSet
	err := runConcurrently(ctx, len(sets), func(ctx context.Context, window int) (err error) {
		sets[window], err = r.scanSpans(ctx, task.Slices.list()[window], filters, block.AttributePrefix+"*")
		return err
	})
	if err != nil {
		return err
	}
	references := task.describeOperations(sets[baseline])
	for window, set := range sets {
		rows := make([][]tally, len(set.blocks))
		for index, source := range set.blocks {
			rows[index] = make([]tally, source.RowCount)
		}
		for index := range set.spans {
			member := &set.spans[index]
			durationNanos, isBad, isMember := task.measureSpan(member)
			if !isMember {
				continue
			}
			reference := references[task.getReferenceName(member)]
			if task.Type == spanLatency {
				if reference == nil || len(reference.durations) < minBaselineSpans {
					continue
				}
				isBad = durationNanos > reference.slowNanos
			}
			var probability float64
			if reference != nil {
				probability = reference.probability
			}
			rows[member.blockIndex][member.row] = newTally(isBad, probability)
		}
		for index, source := range set.blocks {
			records.addBlock(source, window, rows[index])
		}
	}
	return nil
}

// getReferenceName returns the key of the spanReference of member. Amplification is a share of all spans.
func (t *explainTask) getReferenceName(member *span) string {
	if t.Type == callAmplification {
		return ""
	}
	return member.operation.Name
}

func (t *explainTask) describeOperations(set *spanSet) map[string]*spanReference {
	references := map[string]*spanReference{}
	for index := range set.spans {
		durationNanos, isError, isMember := t.measureSpan(&set.spans[index])
		if !isMember {
			continue
		}
		name := t.getReferenceName(&set.spans[index])
		if references[name] == nil {
			references[name] = &spanReference{}
		}
		references[name].durations = append(references[name].durations, durationNanos)
		if isError {
			references[name].errorCount++
		}
	}
	for _, reference := range references {
		count, badCount := len(reference.durations), reference.errorCount
		if t.Type == spanLatency {
			const slowQuantile = 0.95
			slices.Sort(reference.durations)
			reference.slowNanos = max(reference.durations[int(slowQuantile*float64(count))],
				int64(minLatencyFactor*float64(reference.durations[count/2]))+minLatencyNanos/2)
			firstSlow, _ := slices.BinarySearch(reference.durations, reference.slowNanos+1)
			badCount = count - firstSlow
		}
		reference.probability = (float64(badCount) + 0.25) / float64(count+1)
	}
	return references
}

// tallyLogs counts a record as bad if it has the anomalous template or, without one, the severity error.
func (r reader) tallyLogs(ctx context.Context, task explainTask, records *population) error {
	var blocks [2][]*block.Block
	err := runConcurrently(ctx, len(blocks), func(ctx context.Context, window int) (err error) {
		blocks[window], err = r.scanBlocks(ctx, query.ScanRequest{
			Signal: model.Logs, Times: task.Slices.list()[window], Filter: []query.Filter{filterEqual("service", task.Service)},
			Columns: append(summary.ListColumns(model.Logs), block.AttributePrefix+"*"),
		})
		return err
	})
	if err != nil {
		return err
	}
	var usual tally
	for window := range blocks {
		matches := make([][]bool, len(blocks[window]))
		for index, source := range blocks[window] {
			if matches[index] = task.matchLogs(source); window == baseline {
				for _, isMatch := range matches[index] {
					usual.add(newTally(isMatch, 0))
				}
			}
		}
		probability := float64(usual.bad) / float64(max(usual.count, 1))
		for index, source := range blocks[window] {
			rows := make([]tally, source.RowCount)
			for row, isMatch := range matches[index] {
				rows[row] = newTally(isMatch, probability)
			}
			records.addBlock(source, window, rows)
		}
	}
	records.dropTemplateAttributes()
	return nil
}

func (t *explainTask) matchLogs(source *block.Block) []bool {
	matches := make([]bool, source.RowCount)
	templates, texts := source.FindColumn(block.ColumnTemplate, block.String), source.FindColumn(block.ColumnSeverityText, block.String)
	numbers := source.FindColumn(block.ColumnSeverityNumber, block.Int).ExpandInts(0, source.RowCount)
	for row := range matches {
		if t.Subject != "" {
			matches[row] = string(templates.GetRowBytes(row)) == t.Subject
		} else {
			matches[row] = summary.GetSeverity(numbers[row], texts.GetRowBytes(row)) == summary.SeverityError
		}
	}
	return matches
}

// dropTemplateAttributes removes the record attributes that belong to a log statement instead of a request: those that
// name the code, and those whose value is nearly constant among the records that have the key.
func (p *population) dropTemplateAttributes() {
	const maxUsualShare = 0.6
	keyCounts := map[string]int64{}
	for value, group := range p.values {
		keyCounts[value.getField()] += group[baseline].count
	}
	for value, group := range p.values {
		isUsual := float64(group[baseline].count) >= maxUsualShare*float64(keyCounts[value.getField()])
		if !value.IsResource && (isUsual || group[baseline].count == 0 || value.isDimension(dimensionOperation)) {
			delete(p.values, value)
		}
	}
}

// tallySeries treats each time series as seriesWeight records, of which the bad share is its change relative to the
// largest change.
func (r reader) tallySeries(ctx context.Context, task explainTask, records *population) error {
	const seriesWeight = 20
	metric := summary.ParseMetric(task.Subject)
	raw, err := r.scanPoints(ctx, task.Slices, filterEqual("service", task.Service), filterEqual("name", metric.Name))
	if err != nil {
		return err
	}
	// A resource's labels name its parts, such as memory pools. Those of other metrics can name the affected requests.
	hasRequestLabels := task.Type == metricErrors || task.Type == metricLatency
	var members []*rawSeries
	var changes []float64
	for sameKey := range splitRuns(raw.series, func(series *rawSeries) string { return series.key }) {
		other := summary.ParseMetric(sameKey[0].key)
		peer, _ := findMetricPeer(other)
		if sameKey[0].key == task.Subject || (hasRequestLabels && hasFailureLabel(other) == hasFailureLabel(metric) && peer == task.Peer) {
			sameMembers, sameChanges := raw.measureChanges(sameKey, task.Type == metricErrors)
			members, changes = append(members, sameMembers...), append(changes, sameChanges...)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	// The reference is the mean of the changes in the upper half of the range, which one outlier does not dominate.
	var largest cell
	sign := (&shiftTest{isDecrease: task.IsDecrease}).getSign()
	extreme := max(sign*slices.Max(changes), sign*slices.Min(changes))
	if extreme <= 0 {
		return nil
	}
	for _, change := range changes {
		if sign*change >= extreme/2 {
			largest.add(cell{1, change})
		}
	}
	for index, member := range members {
		added := tally{count: seriesWeight, bad: int64(math.Round(seriesWeight * min(max(changes[index]/largest.getMean(), 0), 1)))}
		records.total[current].add(added)
		records.addAttributes(member.origin.Attributes, true, current, added)
		for _, label := range member.series.Attributes {
			if value, isScalar := newAttribute(label.Key, false, label.Value); isScalar && hasRequestLabels && !containsAny(label.Key, outcomeWords) {
				records.addValue(value, current, added)
				records.addValue(value, baseline, tally{count: seriesWeight})
			}
		}
	}
	return nil
}

// measureChanges returns the series of one key that have current points, and the change of each from its own baseline or,
// if it is new, from that of the others. isCount selects the rate of a distribution instead of its mean.
func (m *rawMetrics) measureChanges(sameKey []*rawSeries, isCount bool) (members []*rawSeries, changes []float64) {
	levels := make([][2]cell, len(sameKey))
	var usual cell
	for index, member := range sameKey {
		// With one unit of exposure for each point, a counter's level is its increase per point.
		exposure := make([]float64, m.cellCount)
		for window, points := range member.points {
			for _, point := range points {
				if cellIndex := m.findCell(window, point.timeNanos, 1); cellIndex >= 0 {
					exposure[cellIndex]++
				}
			}
		}
		combined := m.combine(sameKey[index:index+1], exposure)
		series := combined.values
		if isCount && combined.counts != nil {
			series = combined.counts
		}
		levels[index] = [2]cell{sumCells(series[:m.baselineCount]), sumCells(series[m.baselineCount:])}
		usual.add(levels[index][baseline])
	}
	for index, level := range levels {
		if level[baseline].weight == 0 {
			level[baseline] = usual
		}
		if level[current].weight > 0 {
			members, changes = append(members, sameKey[index]), append(changes, level[current].getMean()-level[baseline].getMean())
		}
	}
	return members, changes
}
