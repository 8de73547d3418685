package promquery

import (
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	// passMarginDivisor gives the fraction of the request's limit by which the series of a pass may exceed it while they
	// are incomplete. Without a margin, the passes near the limit would be ever smaller.
	passMarginDivisor = 2 * pendingLimitDivisor
	// narrowingDivisor gives the fraction of its buckets that a pass drops at a time.
	narrowingDivisor = 16
)

// scanCompactedChunks is scanChunks with one chunk for each compactionKey. Some samples of a series can pack far worse
// than all of them, so a pass leaves series to the next if those so far exceed the limit. Only complete series count.
// filter is optional.
func (r *Reader) scanCompactedChunks(
	ctx context.Context, requests []query.ScanRequest, kind reduction, filter *marginFilter,
) ([]chunk, []hashedChunk, error) {
	var chunks []chunk
	all, knownTimes := cmp.Or(r.subset, allSeries), map[xxh3.Uint128]*timeList{}
	for remaining := all; remaining.first < all.end; {
		pass := compactingPass{
			reader: r, kind: kind, filter: filter, subset: remaining, limitBytes: admission.GetRequestLimit(ctx),
		}
		err := pass.readChunks(ctx, requests)
		if err == nil {
			pass.compactor.chunks, err = filter.reduceChunks(ctx, pass.compactor.chunks)
		}
		if err == nil {
			err = r.reserveBytes(shareTimes(pass.compactor.chunks, knownTimes) - pass.chargedBytes)
		}
		if err != nil {
			_ = r.reserveBytes(-pass.chargedBytes) // It only releases.
			return nil, nil, ClassifyRefusal(err)
		}
		chunks, remaining.first = append(chunks, pass.compactor.chunks...), pass.subset.end
	}
	return chunks, hashChunks(chunks), nil
}

func hashChunks(chunks []chunk) []hashedChunk {
	hashes := make([]hashedChunk, len(chunks))
	for index, source := range chunks {
		hashes[index] = hashedChunk{source.output.hashLabels(source.target), index}
	}
	return hashes
}

// compactingPass is the state of one scan of scanCompactedChunks.
type compactingPass struct {
	reader     *Reader
	kind       reduction
	filter     *marginFilter // If it is set, a scan without the margins has passed the limits.
	subset     seriesSubset  // Its end falls if memory is short.
	limitBytes int64

	compactor    chunkCompactor
	chargedBytes int // The share of compactor.sizeBytes that reader has reserved.
	sampleCount  int // Of all series.
}

// canDivide reports whether the request can fit.
func (p *compactingPass) canDivide() bool {
	return p.kind == reduceToSamples && p.reader.subset == (seriesSubset{}) &&
		(p.filter != nil || int64(len(p.compactor.chunks))*(bytesPerChunk+bytesPerSeries) <= p.limitBytes)
}

// getMarginBytes returns how much of the incomplete series does not count toward the limit of the request.
func (p *compactingPass) getMarginBytes() int64 {
	switch {
	case p.subset == allSeries || !p.canDivide():
		return 0
	case p.subset.end-p.subset.first == 1:
		return p.limitBytes
	default:
		return p.limitBytes / passMarginDivisor
	}
}

// reserveChunks narrows p.subset until its chunks fit. It reserves the margin in memory, which it first empties.
func (p *compactingPass) reserveChunks(memory *admission.Account) error {
	memory.ReleaseAll()
	for {
		marginBytes := min(p.getMarginBytes(), int64(p.compactor.sizeBytes))
		chargedBytes, bucketCount := p.compactor.sizeBytes-int(marginBytes), p.subset.end-p.subset.first
		switch err := p.reader.reserveBytes(chargedBytes - p.chargedBytes); {
		case err == nil:
			p.chargedBytes = chargedBytes
			return memory.Reserve(marginBytes)
		case !model.HasCode(err, model.CodeTooLarge) || !p.canDivide() || bucketCount == 1:
			return err
		}
		p.subset.end -= max(bucketCount/narrowingDivisor, 1)
		p.compactor.removeChunks(p.subset.excludes)
	}
}

// readChunks fills p.compactor with the series of p.subset.
func (p *compactingPass) readChunks(ctx context.Context, requests []query.ScanRequest) error {
	r, memory := p.reader, admission.NewWorkingAccount(ctx)
	defer memory.Close()
	p.compactor = chunkCompactor{hasExemplars: p.kind == reduceToExemplars, indexes: map[compactionKey]int{}}
	parser := r.newChunkParser()
	var pending []chunk
	var pendingBytes int
	compactPending := func() error {
		if err := p.compactor.addChunks(ctx, pending); err != nil {
			return err
		}
		pending, pendingBytes = nil, 0
		return p.reserveChunks(memory)
	}
	addPartial := func(partial []byte) error {
		chunks := make([]chunk, countChunks(partial))
		if err := parser.parseChunks(chunks, partial); err != nil {
			return err
		}
		p.sampleCount += countSamples(chunks)
		if err := r.checkSampleCount(p.sampleCount); err != nil && p.filter == nil {
			return err
		}
		chunks = slices.DeleteFunc(slices.DeleteFunc(chunks, p.subset.excludes), p.filter.excludes)
		sizeBytes := len(partial) + len(chunks)*bytesPerChunk
		memory.AddAllocated(int64(sizeBytes)) // Its size depends on the layout too.
		pending, pendingBytes = append(pending, chunks...), pendingBytes+sizeBytes
		// With the margin, more would leave no memory for the tasks of the scan.
		if int64(pendingBytes) < p.limitBytes/pendingLimitDivisor-min(p.getMarginBytes(), p.limitBytes/passMarginDivisor) {
			return nil
		}
		return compactPending()
	}
	for _, request := range requests {
		request.ResponseBytes = p.limitBytes / pendingLimitDivisor / 2
		if err := r.engine.storage.ScanReduced(ctx, r.snapshot, request, addPartial); err != nil {
			return err
		}
	}
	return compactPending()
}
