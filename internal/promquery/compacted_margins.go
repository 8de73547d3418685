package promquery

import (
	"context"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/query"
)

// With compaction, the size of the chunks decides on a refusal, and separate margins would triple their number. The
// label sets that need margins are therefore scanned again with them, and each keeps only what affects its samples.

// marginFilter reduces the label sets with hashes, whose chunks extend beyond an inclusive range of milliseconds.
type marginFilter struct {
	hashes                 map[uint64]bool
	startMillis, endMillis int64

	compactor chunkCompactor
	samples   floatSamples
}

// rescanWithMargins replaces those of the compacted chunks that filter selects by the result of requests.
func (r *Reader) rescanWithMargins(
	ctx context.Context, chunks []chunk, requests []query.ScanRequest, filter *marginFilter,
) ([]chunk, []hashedChunk, error) {
	sizeBytes := shareTimes(chunks, map[xxh3.Uint128]*timeList{})
	chunks = slices.Clone(slices.DeleteFunc(chunks, func(source chunk) bool { return !filter.excludes(source) }))
	_ = r.reserveBytes(shareTimes(chunks, map[xxh3.Uint128]*timeList{}) - sizeBytes) // It only releases.
	added, _, err := r.scanCompactedChunks(ctx, requests, reduceToSamples, filter)
	chunks = append(chunks, added...)
	return chunks, sortByHash(hashChunks(chunks)), err
}

// excludes accepts a nil f.
func (f *marginFilter) excludes(source chunk) bool {
	return f != nil && !f.hashes[source.output.hashLabels(source.target)]
}

// reduceChunks takes all chunks of some label sets. It accepts a nil f.
func (f *marginFilter) reduceChunks(ctx context.Context, chunks []chunk) (reduced []chunk, err error) {
	if f == nil {
		return chunks, nil
	}
	var members []*chunk
	for order := sortByHash(hashChunks(chunks)); len(order) > 0 && err == nil; order = order[len(members):] {
		members = members[:0]
		for _, current := range order[:findNextHash(order, 1)] {
			members = append(members, &chunks[current.index])
		}
		if err = admission.Yield(ctx); err == nil {
			reduced, err = f.appendReducedChunks(reduced, members)
		}
	}
	return reduced, err
}

// appendReducedChunks takes the chunks of one hash.
func (f *marginFilter) appendReducedChunks(reduced []chunk, members []*chunk) (_ []chunk, err error) {
	sortChunks(members)
	if slices.ContainsFunc(members[1:], func(other *chunk) bool {
		return !other.hasSameLabels(members[0]) || !other.hasSameStream(members[0])
	}) { // splitCollisions tells the samples of the margins from the others.
		if reduced, err = f.appendRange(reduced, members, math.MinInt64, f.startMillis-1, true); err == nil {
			reduced, err = f.appendRange(reduced, members, f.endMillis+1, math.MaxInt64, true)
		}
		if err != nil {
			return nil, err
		}
		return f.appendRange(reduced, members, f.startMillis, f.endMillis, false)
	}
	if series := (storedSeries{chunks: members}); series.hasReplicas() && !f.samples.decodePreferredReplica(members) {
		for _, member := range members {
			reduced = append(reduced, *member)
		}
		return reduced, nil
	}
	preferred := slices.DeleteFunc(slices.Clone(members), func(other *chunk) bool {
		return other.getReplica() != members[0].getReplica()
	})
	return f.appendRange(reduced, preferred, f.startMillis, f.endMillis, false)
}

// appendRange appends the part of each of sources in an inclusive range of milliseconds, unless that is empty.
func (f *marginFilter) appendRange(
	chunks []chunk, sources []*chunk, startMillis, endMillis int64, isMargin bool,
) ([]chunk, error) {
	c := &f.compactor
	for _, source := range sources {
		c.samples = c.samples[:0]
		if err := c.appendSamples(source); err != nil {
			return nil, err
		}
		c.samples = slices.DeleteFunc(c.samples, func(current encodedSample) bool {
			return floorMillis(current.timeNanos) < startMillis || floorMillis(current.timeNanos) > endMillis
		})
		if len(c.samples) > 0 {
			part := chunk{target: source.target, scope: source.scope, output: source.output, isMargin: isMargin}
			c.encodeSamples(&part, source.payload[0]&hasStaleMarkers)
			chunks = append(chunks, part)
		}
	}
	return chunks, nil
}
