package promquery

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// passMarginDivisor gives the fraction of the request's limit by which the series of all passes may exceed it while the
// last is incomplete. Without a margin, the subsets near the limit would be ever smaller.
const passMarginDivisor = 2 * pendingLimitDivisor

// scanCompactedChunks is scanChunks with one chunk for each compactionKey. Some samples of a series can pack far worse
// than all of them, so it reads subsets of the series if those so far exceed the limit. Only complete series then count.
func (r *Reader) scanCompactedChunks(
	ctx context.Context, requests []query.ScanRequest, kind reduction,
) ([]chunk, []hashedChunk, error) {
	scan := compactingScan{reader: r, requests: requests, kind: kind}
	chunks, err := scan.readSubset(ctx, r.subset, r.reserveBytes)
	if model.HasCode(err, model.CodeTooLarge) && scan.canDivide() && r.subset == (seriesSubset{}) {
		chunks, err = scan.readInPasses(ctx)
	}
	hashes := make([]hashedChunk, len(chunks))
	for index, source := range chunks {
		hashes[index] = hashedChunk{source.output.hashLabels(source.target), index}
	}
	return chunks, hashes, err
}

// compactingScan is the state of scanCompactedChunks.
type compactingScan struct {
	reader   *Reader
	requests []query.ScanRequest
	kind     reduction
	// Of the last call of readSubset. Unlike the size of the chunks, they only grow as chunks arrive.
	sampleCount int // Of all series.
	seriesCount int
	limitBytes  int64
}

// canDivide reports whether the request can fit, and is small enough to be read several times.
func (s *compactingScan) canDivide() bool {
	return s.kind == reduceToSamples && s.sampleCount <= s.reader.engine.maxDividedSampleCount &&
		int64(s.seriesCount)*(bytesPerChunk+bytesPerSeries) <= s.limitBytes
}

func (s *compactingScan) readInPasses(ctx context.Context) (chunks []chunk, err error) {
	memory := admission.NewWorkingAccount(ctx)
	defer memory.Close()
	knownTimes := map[xxh3.Uint128]*timeList{}
	err = runPasses(1<<seriesBucketBits/passDivisor, func(subset seriesSubset) (canDivide bool, err error) {
		// Beyond roomBytes, the tasks of the scan would wait for memory that only this request can release.
		roomBytes := s.limitBytes + s.limitBytes/passMarginDivisor - s.reader.chargedBytes
		added, err := s.readSubset(ctx, subset, func(sizeBytes int) error {
			if int64(sizeBytes) > roomBytes && subset.end-subset.first > 1 && s.canDivide() {
				return model.Errorf(model.CodeTooLarge, "subset=%v of the series needs a further pass", subset)
			}
			roomBytes -= int64(sizeBytes)
			return ClassifyRefusal(memory.Reserve(int64(sizeBytes)))
		})
		if memory.ReleaseAll(); err != nil {
			return s.canDivide(), err
		}
		chunks = append(chunks, added...)
		return false, s.reader.reserveBytes(shareTimes(added, knownTimes))
	})
	return chunks, err
}

// readSubset returns the compacted chunks of subset. It reserves their size with reserve, unless it fails.
func (s *compactingScan) readSubset(
	ctx context.Context, subset seriesSubset, reserve func(sizeBytes int) error,
) ([]chunk, error) {
	r, memory := s.reader, admission.NewWorkingAccount(ctx)
	defer memory.Close()
	s.sampleCount, s.seriesCount, s.limitBytes = 0, 0, admission.GetRequestLimit(ctx)
	compactor := chunkCompactor{hasExemplars: s.kind == reduceToExemplars, indexes: map[compactionKey]int{}}
	parser := chunkParser{translation: getTranslation(r.isVersion040())}
	var pending []chunk
	var pendingBytes, chargedBytes int
	compactPending := func() error {
		if err := compactor.addChunks(ctx, pending); err != nil {
			return err
		}
		pending, pendingBytes, s.seriesCount = nil, 0, len(compactor.chunks)
		memory.ReleaseAll()
		err := reserve(compactor.sizeBytes - chargedBytes)
		if err == nil {
			chargedBytes = compactor.sizeBytes
		}
		return err
	}
	maxPendingBytes := s.limitBytes / pendingLimitDivisor
	if subset != r.subset { // A pass of readInPasses.
		maxPendingBytes -= s.limitBytes / passMarginDivisor
	}
	addPartial := func(partial []byte) error {
		chunks := make([]chunk, countChunks(partial))
		if err := parser.parseChunks(chunks, partial); err != nil {
			return err
		}
		for index := range chunks {
			if times := chunks[index].times; times != nil {
				s.sampleCount += times.count
			}
		}
		chunks = slices.DeleteFunc(chunks, subset.excludes)
		sizeBytes := len(partial) + len(chunks)*bytesPerChunk
		memory.AddAllocated(int64(sizeBytes)) // Its size depends on the layout too.
		pending, pendingBytes = append(pending, chunks...), pendingBytes+sizeBytes
		if int64(pendingBytes) < maxPendingBytes {
			return nil
		}
		return compactPending()
	}
	var err error
	for index := 0; index < len(s.requests) && err == nil; index++ {
		request := s.requests[index]
		request.ResponseBytes = maxPendingBytes / 2
		err = r.engine.storage.ScanReduced(ctx, r.snapshot, request, addPartial)
	}
	if err == nil {
		err = compactPending()
	}
	if err != nil {
		_ = reserve(-chargedBytes) // It only releases.
		return nil, ClassifyRefusal(err)
	}
	return compactor.chunks, nil
}
