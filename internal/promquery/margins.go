package promquery

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query"
)

// Whether streams collide, and which replica's samples count, depends on the samples around a range. A label set that
// has several streams in the range, or a replica, therefore also gets the chunks of a margin on each side. Those of
// other label sets are dropped, so that no series depends on which others a request selects.

const marginMillis = int64(block.ReplicaMargin) / nanosPerMilli

// chunkScanner returns the chunks of requests, and the hash of each.
type chunkScanner func(requests []query.ScanRequest) ([]chunk, []hashedChunk, error)

// scanWithMargins returns the chunks of the inclusive range of milliseconds and of its margins, sorted by hash.
func (r *Reader) scanWithMargins(
	ctx context.Context, matchers []*labels.Matcher, startMillis, endMillis int64, argument selectorArgument,
	scan chunkScanner,
) ([]chunk, []hashedChunk, error) {
	newRequests := func(startMillis, endMillis int64) []query.ScanRequest {
		return r.newScanRequests([][]*labels.Matcher{matchers}, startMillis, endMillis, argument)
	}
	chunks, order, err := scan(newRequests(startMillis, endMillis))
	if err != nil {
		return nil, nil, err
	}
	order = sortByHash(order)
	hashes := findAmbiguousHashes(chunks, order, true)
	if r.streams != nil {
		r.streams.addChunks(chunks, order)
		r.streams.isAmbiguous = r.streams.isAmbiguous || len(hashes) > 0
	}
	if len(hashes) == 0 {
		return chunks, order, nil
	}
	startMillis, endMillis = max(startMillis, math.MinInt64/2), min(endMillis, math.MaxInt64/2)
	if r.compactsChunks && argument.Reduction == reduceToSamples {
		return r.rescanWithMargins(ctx, chunks, newRequests(startMillis-marginMillis, endMillis+marginMillis),
			&marginFilter{hashes: hashes, startMillis: startMillis, endMillis: endMillis})
	}
	marginChunks, marginOrder, err := scan(slices.Concat(
		newRequests(startMillis-marginMillis, startMillis-1), newRequests(endMillis+1, endMillis+marginMillis)))
	if err != nil {
		return nil, nil, err
	}
	for index := range marginChunks {
		marginChunks[index].isMargin = true
	}
	chunks, order = appendSelectedChunks(chunks, order, marginChunks, marginOrder, hashes)
	return chunks, sortByHash(order), nil
}

// appendSelectedChunks appends those of added whose hash in addedOrder is in hashes.
func appendSelectedChunks(
	chunks []chunk, order []hashedChunk, added []chunk, addedOrder []hashedChunk, hashes map[uint64]bool,
) ([]chunk, []hashedChunk) {
	for _, current := range addedOrder {
		if hashes[current.hash] {
			order = append(order, hashedChunk{current.hash, len(chunks)})
			chunks = append(chunks, added[current.index])
		}
	}
	return chunks, order
}

// findAmbiguousHashes returns the hashes in the sorted order that have several streams or, optionally, a replica.
func findAmbiguousHashes(chunks []chunk, order []hashedChunk, includesReplicas bool) map[uint64]bool {
	hashes := map[uint64]bool{}
	for len(order) > 0 {
		members, first := order[:findNextHash(order, 1)], &chunks[order[0].index]
		if order = order[len(members):]; slices.ContainsFunc(members, func(member hashedChunk) bool {
			other := &chunks[member.index]
			return includesReplicas && other.getReplica() != "" || !other.hasSameStream(first)
		}) {
			hashes[members[0].hash] = true
		}
	}
	return hashes
}

// removeMargins returns the sorted chunks of a series without the margins, unless mergeReplicas needs them. No window
// of the request has their samples. The result is empty if the series has no chunk in the range.
func removeMargins(chunks []*chunk) []*chunk {
	isMargin := func(source *chunk) bool { return source.isMargin }
	if chunks[0].getReplica() != chunks[len(chunks)-1].getReplica() &&
		slices.ContainsFunc(chunks, func(source *chunk) bool { return !isMargin(source) }) {
		return chunks
	}
	return slices.DeleteFunc(chunks, isMargin)
}
