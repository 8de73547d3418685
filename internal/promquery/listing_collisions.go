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

// The chunks of a listing have no times, and its range can be all retention. For the label sets that have several
// streams, listings of ever shorter ranges therefore find the windows in which those meet. Only their samples are
// loaded, and tell the labels that a query would add.

// maxCollisionWindowCount bounds the work for a fleet whose streams succeed each other all the time.
const maxCollisionWindowCount = 64

const collisionWindowMillis = int64(defaultLookbackDelta) / nanosPerMilli

// collisionSearch adds the labels of collisions to the chunks of a listing.
type collisionSearch struct {
	*Reader
	selection Selection
	chunks    []chunk
	// isAmbiguous has the hashes of chunks that still have several streams.
	isAmbiguous map[uint64]bool
	// adders has, by the hash of a label set, the labels that its streams get.
	adders      map[uint64]*labelAdder
	windowCount int
	endMillis   int64 // Of the newest window.
}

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
		search := collisionSearch{
			Reader: r, selection: selection, chunks: chunks, isAmbiguous: findAmbiguousHashes(chunks, order, false),
			adders: map[uint64]*labelAdder{},
		}
		if err = search.searchSelection(ctx); len(search.adders) > 0 {
			order = sortByHash(hashChunks(chunks))
		}
		return chunks, order, err
	})
}

// searchSelection searches ranges of doubling length, the newest first.
func (s *collisionSearch) searchSelection(ctx context.Context) (err error) {
	const maxMillis = 1 << 45 // Beyond the times that nanoseconds can have.
	firstMillis, endMillis := max(s.selection.Start, -maxMillis), min(s.selection.End, maxMillis)
	if sealMillis := floorMillis(s.snapshot.Epoch.SealedAt); sealMillis > firstMillis {
		endMillis = min(endMillis, sealMillis)
	}
	s.endMillis = endMillis
	for length := collisionWindowMillis; endMillis >= firstMillis && err == nil; endMillis, length = endMillis-length, 2*length {
		err = s.searchRange(ctx, max(endMillis-length+1, firstMillis), endMillis, s.listAmbiguousNames(s.chunks, s.isAmbiguous))
	}
	return err
}

// searchRange searches the metrics with names in an inclusive range of milliseconds.
func (s *collisionSearch) searchRange(ctx context.Context, startMillis, endMillis int64, names []string) error {
	if len(names) == 0 || len(s.isAmbiguous) == 0 || s.windowCount == maxCollisionWindowCount {
		return nil
	}
	err := s.visitChunks(ctx, startMillis, endMillis, names, reduceToSeries, func(chunks []chunk) {
		names = s.listAmbiguousNames(chunks, findAmbiguousHashes(chunks, s.addLabels(chunks), false))
	})
	switch middleMillis := startMillis + (endMillis-startMillis)/2; {
	case err != nil || len(names) == 0:
		return err
	case endMillis-startMillis < collisionWindowMillis:
		s.windowCount++
		return s.visitChunks(ctx, startMillis, endMillis, names, reduceToSamples, func(chunks []chunk) {
			// In an earlier window, a query has the further samples that decide.
			s.recordCollisions(chunks, endMillis == s.endMillis)
		})
	default:
		if err := s.searchRange(ctx, middleMillis+1, endMillis, names); err != nil {
			return err
		}
		return s.searchRange(ctx, startMillis, middleMillis, names)
	}
}

// listAmbiguousNames returns the sorted metric names of the chunks whose hash is in both hashes and s.isAmbiguous.
func (s *collisionSearch) listAmbiguousNames(chunks []chunk, hashes map[uint64]bool) []string {
	names := map[string]bool{}
	for index := 0; index < len(chunks) && len(hashes) > 0; index++ {
		if hash := chunks[index].output.hashLabels(chunks[index].target); hashes[hash] && s.isAmbiguous[hash] {
			names[chunks[index].output.name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// visitChunks calls visit with the selected chunks of the metrics with names, and then releases their memory.
func (s *collisionSearch) visitChunks(
	ctx context.Context, startMillis, endMillis int64, names []string, kind reduction, visit func([]chunk),
) error {
	chargedBytes, patterns := s.chargedBytes, make([]string, len(names))
	defer func() { _ = s.reserveBytes(int(chargedBytes - s.chargedBytes)) }() // It only releases.
	for index, name := range names {
		patterns[index] = regexp.QuoteMeta(name)
	}
	nameMatcher, err := labels.NewMatcher(labels.MatchRegexp, nameLabel, strings.Join(patterns, "|"))
	if err != nil {
		return err
	}
	var chunks []chunk
	isLoaded, scan := map[uint64]bool{}, s.newScanner(ctx, kind)
	for _, matchers := range s.selection.listSelectors() {
		var added []chunk
		var order []hashedChunk
		if matchers = append(slices.Clip(matchers), nameMatcher); kind == reduceToSamples {
			added, order, err = s.scanWithMargins(ctx, matchers, startMillis, endMillis,
				selectorArgument{Reduction: kind}, scan)
			// Another selector must not repeat the samples of a label set.
			order = slices.DeleteFunc(order, func(current hashedChunk) bool { return isLoaded[current.hash] })
		} else {
			added, order, err = scan(s.newScanRequests([][]*labels.Matcher{matchers}, startMillis, endMillis,
				selectorArgument{Reduction: kind}))
		}
		if err != nil {
			return err
		}
		for _, current := range order {
			chunks, isLoaded[current.hash] = append(chunks, added[current.index]), true
		}
	}
	visit(chunks)
	return nil
}

// addLabels applies s.adders to chunks, and returns their sorted hashes.
func (s *collisionSearch) addLabels(chunks []chunk) []hashedChunk {
	order := hashChunks(chunks)
	for index := range order {
		for source, hash := &chunks[index], &order[index].hash; s.adders[*hash] != nil; {
			previousHash := *hash
			s.adders[previousHash].addLabels(source)
			if *hash = source.output.hashLabels(source.target); *hash == previousHash {
				break
			}
		}
	}
	return sortByHash(order)
}

// recordCollisions takes chunks with samples. As in splitCollisions, the streams that get equal labels can collide again.
func (s *collisionSearch) recordCollisions(chunks []chunk, includesUndecided bool) {
	for hasFoundLabels := true; hasFoundLabels; {
		hasFoundLabels = false
		var members []*chunk
		for order := s.addLabels(chunks); len(order) > 0; order = order[len(members):] {
			members = members[:0]
			for _, current := range order[:findNextHash(order, 1)] {
				members = append(members, &chunks[current.index])
			}
			if !s.isAmbiguous[order[0].hash] {
				continue
			}
			var knownNames []string
			if adder := s.adders[order[0].hash]; adder != nil {
				knownNames = adder.names
			}
			names := append(findCollisionLabels(members, includesUndecided), knownNames...)
			if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > len(knownNames) {
				s.adders[order[0].hash], hasFoundLabels = &labelAdder{names: names}, true
			}
		}
		if hasFoundLabels {
			s.isAmbiguous = findAmbiguousHashes(s.chunks, s.addLabels(s.chunks), false)
		}
	}
}
