package promquery

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/epochstore/epochstore/internal/query"
)

// The chunks of a listing have no times, and its range can be all retention. A label set with several streams therefore
// also gets the samples of an instant query at the end of the selection, by which splitCollisions separates them.

// scanListedSeries returns the sorted series of requests, which list selection with the reduction kind.
func (r *Reader) scanListedSeries(
	ctx context.Context, selection Selection, requests []query.ScanRequest, kind reduction,
) ([]storage.Series, error) {
	return r.buildSeries(ctx, true, func() ([]chunk, []hashedChunk, error) {
		chunks, order, err := r.newScanner(ctx, kind)(requests)
		if err != nil {
			return nil, nil, err
		}
		order = sortByHash(order)
		hashes, patterns := findAmbiguousHashes(chunks, order, false), map[string]bool{}
		for _, current := range order {
			if hashes[current.hash] {
				patterns[regexp.QuoteMeta(chunks[current.index].output.name)] = true
			}
		}
		endMillis := selection.End
		if sealMillis := floorMillis(r.snapshot.Epoch.SealedAt); sealMillis > selection.Start {
			endMillis = min(endMillis, sealMillis)
		}
		if len(patterns) == 0 || endMillis < selection.Start {
			return chunks, order, nil
		}
		nameMatcher, err := labels.NewMatcher(labels.MatchRegexp, nameLabel,
			strings.Join(slices.Sorted(maps.Keys(patterns)), "|"))
		if err != nil {
			return nil, nil, err
		}
		startMillis := max(selection.Start, endMillis-defaultLookbackDelta.Milliseconds())
		for _, matchers := range selection.listSelectors() {
			sampleChunks, sampleOrder, err := r.scanWithMargins(append(slices.Clip(matchers), nameMatcher),
				startMillis, endMillis, reduceToSamples, r.newScanner(ctx, reduceToSamples))
			if err != nil {
				return nil, nil, err
			}
			chunks, order = appendSelectedChunks(chunks, order, sampleChunks, sampleOrder, hashes)
			// Another selector must not repeat the samples of a label set.
			for _, current := range sampleOrder {
				delete(hashes, current.hash)
			}
		}
		return chunks, sortByHash(order), nil
	})
}
