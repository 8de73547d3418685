package promquery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// canUseDigests reports whether s is the rate or the increase of one window, and has not loaded its samples.
func (e *evaluation) canUseDigests(s *seriesExpression) bool {
	if _, isLoaded := e.loaded[s.selector.LabelMatchers[0]]; isLoaded {
		return false
	}
	return s.call != nil && s.steps.count() == 1 && (s.call.Func.Name == "rate" || s.call.Func.Name == "increase") &&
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
	chunks, order, err := e.reader.scanWithMargins(ctx, expression.selector.LabelMatchers, startMillis, endMillis,
		reduceToDigests, func(requests []query.ScanRequest) ([]chunk, []hashedChunk, error) {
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
				groupTable: groupTable{streamedAggregation: a, groups: map[string]*group{}, stepCount: 1},
				evaluator:  evaluator, groupsByKey: map[outputsKey][]*group{},
				startMillis: startMillis, endMillis: endMillis,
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

	startMillis, endMillis int64 // Of the window, inclusive.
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
func (p *digestPartition) selectSegments() (selected []segment, sampleCount int, err error) {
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
			if index > 0 && current.firstMillis <= segments[index-1].lastMillis {
				return nil, 0, errUnsupported
			}
			if current.sampleCount > 0 {
				times.addSegment(current, p.startMillis, p.endMillis)
			}
		}
		if hasSeveralStreams(segments) || selected != nil && !preferred.coversRange(times, p.startMillis, p.endMillis) {
			return nil, 0, errUnsupported
		}
		if selected == nil {
			selected, preferred = segments, times
		}
	}
	selected = slices.DeleteFunc(selected, func(s segment) bool { return s.sampleCount == 0 || s.source.isMargin })
	for _, current := range selected {
		sampleCount += current.sampleCount
	}
	return selected, sampleCount, nil
}

// addRates adds the rate of each output of p.segments to its element of groups.
func (p *digestPartition) addRates(groups []*group) error {
	segments, sampleCount, err := p.selectSegments()
	if sampleCount < 2 {
		return err
	}
	divisor, lastMillis := p.evaluator.rateDivisor, segments[len(segments)-1].lastMillis
	times := p.evaluator.windows.extrapolate(0, segments[0].firstMillis, lastMillis, sampleCount, divisor)
	for position, destination := range groups {
		values := p.values[:0]
		for index := range segments {
			data := segments[index].values
			for offset := 8 * position; offset < len(data); offset += 8 * len(groups) {
				values = append(values, int64(binary.LittleEndian.Uint64(data[offset:])))
			}
		}
		p.values = values
		p.addResults(destination, []float64{times.computeRate(values, true, divisor)})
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
