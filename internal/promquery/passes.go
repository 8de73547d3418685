package promquery

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/model"
)

// Digests answer a rate whose samples exceed the memory of a request, but only in some layouts of parts. In the others,
// the samples are aggregated in passes over subsets of the series, so that only the groups decide on a refusal.

const (
	seriesBucketBits = 12
	passDivisor      = 4
)

// seriesSubset is the series whose bucket is in [first, end).
type seriesSubset struct{ first, end uint64 }

var allSeries = seriesSubset{0, 1 << seriesBucketBits}

func (s seriesSubset) excludes(source chunk) bool {
	const multiplier = 0x9e3779b97f4a7c15 // Most labels affect only the low bits of the hash.
	if s == allSeries {
		return false
	}
	bucket := source.output.hashLabels(source.target) * multiplier >> (64 - seriesBucketBits)
	return bucket < s.first || bucket >= s.end
}

// runPasses calls pass with consecutive subsets. It divides a subset that lacks memory.
func runPasses(pass func(seriesSubset) error) error {
	for first, bucketCount := uint64(0), allSeries.end; first < allSeries.end; {
		switch err := pass(seriesSubset{first, first + bucketCount}); {
		case err == nil:
			// One large series must not leave all later subsets small.
			if first += bucketCount; bucketCount < allSeries.end && first%(passDivisor*bucketCount) == 0 {
				bucketCount *= passDivisor
			}
		case bucketCount > 1 && (model.HasCode(err, model.CodeTooLarge) || model.HasCode(err, model.CodeRateLimited)):
			bucketCount /= passDivisor
		default:
			return err
		}
	}
	return nil
}

// aggregateWindow returns the groups of an expression that passes canUseDigests. Only those stay reserved.
// It returns errUnsupported if the caller has to load all samples.
func (e *evaluation) aggregateWindow(
	ctx context.Context, a *streamedAggregation, expression *seriesExpression,
) (map[string]*group, error) {
	chargedBytes := e.reader.chargedBytes
	retainGroups := func(groups map[string]*group) {
		groupBytes := int64(len(groups) * (int(expression.steps.count())*bytesPerCell + bytesPerGroup))
		_ = e.reader.reserveBytes(int(chargedBytes + groupBytes - e.reader.chargedBytes)) // It only releases.
	}
	var groups map[string]*group
	partitions, err := e.aggregateDigests(ctx, a, expression)
	if err != nil && e.reader.streams != nil { // Digests and samples hash the labels of a bucket differently.
		e.reader.streams.isAmbiguous = true
	}
	switch {
	case err == nil:
		groups = a.mergePartitions(partitions)
	case !errors.Is(err, errUnsupported) && !model.HasCode(err, model.CodeTooLarge):
	case e.reader.compactsChunks:
		groups, err = e.aggregateInPasses(ctx, a, expression, retainGroups)
	default: // Samples can be smaller than digests.
		err = errUnsupported
	}
	retainGroups(groups)
	return groups, err
}

// aggregateInPasses calls retainGroups before each pass, to release all other memory.
func (e *evaluation) aggregateInPasses(
	ctx context.Context, a *streamedAggregation, expression *seriesExpression, retainGroups func(map[string]*group),
) (map[string]*group, error) {
	defer func() { e.reader.subset = seriesSubset{} }()
	groups, initialConflictCount := map[string]*group{}, e.reader.conflictCount.Load()
	err := runPasses(func(subset seriesSubset) error {
		retainGroups(groups)
		e.reader.subset = subset
		conflictCount := e.reader.conflictCount.Load()
		partitions, err := streamSeries(ctx, e, expression, a.aggregatePartition)
		delete(e.loaded, expression.selector.LabelMatchers[0])
		if err != nil {
			e.reader.conflictCount.Store(conflictCount)
			return err
		}
		a.mergePartitions(append([]map[string]*group{groups}, partitions...))
		return nil
	})
	if err != nil {
		e.reader.conflictCount.Store(initialConflictCount)
		return nil, err
	}
	return groups, nil
}
