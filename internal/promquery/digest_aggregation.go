package promquery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// canUseDigests reports whether s is a rate or an increase, of one window or at long steps, and has not loaded its
// samples. The mean of several steps would depend on the order of the series.
func (e *evaluation) canUseDigests(a *streamedAggregation, s *seriesExpression) bool {
	if _, isLoaded := e.loaded[s.selector.LabelMatchers[0]]; isLoaded {
		return false
	}
	hasLongSteps := s.steps.Interval >= e.reader.engine.minCutIntervalMillis
	return s.call != nil && (s.call.Func.Name == "rate" || s.call.Func.Name == "increase") &&
		(s.steps.count() == 1 || hasLongSteps && a.operator != parser.AVG) &&
		len(e.reader.overlay.selectMetrics(s.selector.LabelMatchers)) == 0
}

// aggregateDigests returns the groups of streamSeries with a.aggregatePartition, in other partitions. It returns
// errUnsupported if a run has no digest, if the segments of a series overlap in time or differ in outputs,
// or if its preferred replica can have a gap.
func (e *evaluation) aggregateDigests(
	ctx context.Context, a *streamedAggregation, expression *seriesExpression,
) (_ []map[string]*group, err error) {
	defer admission.RecoverPanic(&err)
	startMillis, endMillis := e.findLoadedRange(expression.call, expression.steps)
	argument, cuts := selectorArgument{Reduction: reduceToDigests}, newDigestCuts(expression)
	if cuts.IntervalMillis > 0 {
		argument.Cuts = &cuts
	}
	chunks, order, err := e.reader.scanWithMargins(ctx, expression.selector.LabelMatchers, startMillis, endMillis,
		argument, func(requests []query.ScanRequest) ([]chunk, []hashedChunk, error) {
			chunks, order, err := e.reader.scanChunks(ctx, requests)
			for index := 0; index < len(chunks) && err == nil; index++ { // Histograms that share a bucket must meet.
				order[index].hash -= hashLabels(chunks[index].output.label)
			}
			return chunks, order, err
		})
	if err != nil {
		return nil, storageError{err}
	}
	for index := range chunks {
		if chunks[index].output.label.Name != chunks[0].output.label.Name {
			return nil, errUnsupported
		}
	}
	return streamPartitions(ctx, e, expression, len(order), e.reader.engine.countChunkPartitions(len(order)),
		func(evaluator *seriesEvaluator, first, end int) (map[string]*group, error) {
			p := digestPartition{
				groupTable: groupTable{streamedAggregation: a, groups: map[string]*group{},
					stepCount: len(evaluator.results)},
				evaluator: evaluator, groupsByKey: map[outputsKey][]*group{},
				startMillis: startMillis, endMillis: endMillis, cuts: cuts,
			}
			return p.groups, p.addChunks(chunks, order[findNextHash(order, first):findNextHash(order, end)])
		})
}

// digestPartition aggregates digests on one goroutine. It reuses its buffers.
type digestPartition struct {
	groupTable
	evaluator   *seriesEvaluator
	groupsByKey map[outputsKey][]*group // By output.
	segments    []segment
	values      floatBits
	millis      []int64 // Of the ends of the selected segments.
	cuts        digestCuts

	startMillis, endMillis int64 // Of all windows, inclusive.
}

// outputsKey determines the groups of the outputs of a chunk.
type outputsKey struct {
	firstOutput *output
	firstGroup  *group
}

func (p *digestPartition) addChunks(chunks []chunk, order []hashedChunk) error {
	for len(order) > 0 {
		members, first := order[:findNextHash(order, 1)], &chunks[order[0].index]
		order, p.segments = order[len(members):], p.segments[:0]
		outputIndexes, _ := splitDigest(first)
		groups, err := p.findOutputGroups(first, outputIndexes)
		for index := 0; index < len(members) && err == nil; index++ {
			source := &chunks[members[index].index]
			sourceIndexes, data := splitDigest(source)
			if len(data) == 0 || !bytes.Equal(sourceIndexes, outputIndexes) || !haveSameSeries(source, first) {
				return errUnsupported
			}
			start := len(p.segments)
			p.segments, err = appendDecodedSegments(p.segments, data, len(groups))
			for ; start < len(p.segments); start++ {
				p.segments[start].source = source
			}
		}
		if err != nil {
			return storageError{err}
		}
		if err := cmp.Or(p.addRates(groups), p.evaluator.yield()); err != nil {
			return err
		}
	}
	return nil
}

func splitDigest(source *chunk) (outputIndexes, segments []byte) {
	reader := wire.NewReader(source.payload)
	return reader.ReadBytes(), reader.ReadBytes()
}

// haveSameSeries reports whether the corresponding outputs of two chunks have the same labels.
func haveSameSeries(a, b *chunk) bool {
	return a.hasSameLabels(b) && (a.output == b.output ||
		slices.EqualFunc(a.output.family.outputs, b.output.family.outputs, func(a, b output) bool {
			return a.label == b.label
		}))
}

func (s segment) getReplica() string { return s.source.getReplica() }

// selectSegments returns those of p.segments that have the samples of the preferred replica, in order of time.
func (p *digestPartition) selectSegments() (selected []segment, err error) {
	slices.SortFunc(p.segments, func(a, b segment) int {
		if a.getReplica() != b.getReplica() {
			return cmp.Compare(a.getReplica(), b.getReplica())
		}
		return cmp.Compare(a.firstMillis, b.firstMillis)
	})
	var preferred scrapeTimes
	for segments := range splitByReplica(p.segments, segment.getReplica) {
		var times scrapeTimes
		for index := range segments {
			current := &segments[index]
			if index > 0 && current.firstMillis <= segments[index-1].lastMillis ||
				current.lastMillis > p.cuts.findLastMillis(current.firstMillis) {
				return nil, errUnsupported
			}
			if current.sampleCount > 0 {
				times.addSegment(current, p.startMillis, p.endMillis)
			}
		}
		if hasSeveralStreams(segments) || selected != nil && !preferred.coversRange(times, p.startMillis, p.endMillis) {
			return nil, errUnsupported
		}
		if selected == nil {
			selected, preferred = segments, times
		}
	}
	return slices.DeleteFunc(selected, func(s segment) bool { return s.sampleCount == 0 || s.source.isMargin }), nil
}

// addRates adds the rates of each output of p.segments to its element of groups.
func (p *digestPartition) addRates(groups []*group) error {
	segments, err := p.selectSegments()
	if len(segments) == 0 {
		return err
	}
	windows, ordinal := &p.evaluator.windows, 0
	p.millis, windows.ordinals = p.millis[:0], windows.ordinals[:0]
	for _, current := range segments {
		p.millis, windows.ordinals = append(p.millis, current.firstMillis), append(windows.ordinals, ordinal)
		if ordinal += current.sampleCount; current.sampleCount > 1 {
			p.millis, windows.ordinals = append(p.millis, current.lastMillis), append(windows.ordinals, ordinal-1)
		}
	}
	windows.findWindows(p.millis)
	for position, destination := range groups {
		values := p.values[:0]
		for index := range segments {
			data := segments[index].values
			for offset := 8 * position; offset < len(data); offset += 8 * len(groups) {
				values = append(values, int64(binary.LittleEndian.Uint64(data[offset:])))
			}
		}
		p.values = values
		windows.computeRates(p.evaluator.results, values, p.evaluator.rateDivisor)
		p.addResults(destination, p.evaluator.results)
	}
	p.evaluator.addCounterInfo()
	return nil
}

func (p *digestPartition) findOutputGroups(source *chunk, outputIndexes []byte) ([]*group, error) {
	firstGroup, err := p.findOrAddGroup(source.target, source.output)
	key := outputsKey{source.output, firstGroup}
	if groups := p.groupsByKey[key]; groups != nil || err != nil {
		return groups, err
	}
	var groups []*group
	for reader := wire.NewReader(outputIndexes); len(reader.Remaining()) > 0; {
		outputGroup, err := p.findOrAddGroup(source.target, &source.output.family.outputs[reader.ReadUvarint()])
		if err != nil {
			return nil, err
		}
		groups = append(groups, outputGroup)
	}
	p.groupsByKey[key] = groups
	return groups, nil
}
