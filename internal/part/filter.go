package part

import (
	"context"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// Each block has a blocked Bloom filter of each kind. The file stores them cut by hash range into pages, and a page
// holds that range of every block, so that one lookup in the whole part is one small read.
const (
	traceFilter = iota
	tokenFilter
	filterCount
)

const (
	filterLineBytes = 64
	// minFilterPageBytes and minPageLinesPerBlock bound the index entries and the repeated lines of small pages.
	minFilterPageBytes   = 8 << 10
	minPageLinesPerBlock = 32
)

// filterSettings give false positive rates per block of about 0.5% for trace IDs and 3% for tokens.
var filterSettings = [filterCount]struct{ bitsPerKey, probeCount int }{traceFilter: {12, 7}, tokenFilter: {8, 5}}

// mixBits is the finalizer of SplitMix64.
func mixBits(key uint64) uint64 {
	key = (key ^ key>>30) * 0xbf58476d1ce4e5b9
	key = (key ^ key>>27) * 0x94d049bb133111eb
	return key ^ key>>31
}

// scaleHash maps hash to [0, count) monotonically.
func scaleHash(hash uint64, count int) int {
	high, _ := bits.Mul64(hash, uint64(count))
	return int(high)
}

func getTraceKey(traceID []byte) uint64 { return xxh3.Hash(traceID) }

func buildFilter(filter int, keys []uint64) []byte {
	settings := filterSettings[filter]
	lineCount := (len(keys)*settings.bitsPerKey + 8*filterLineBytes - 1) / (8 * filterLineBytes)
	lines := make([]byte, lineCount*filterLineBytes)
	for _, key := range keys {
		hash := mixBits(key)
		line := (*[filterLineBytes]byte)(lines[scaleHash(hash, lineCount)*filterLineBytes:])
		for probes, count := mixBits(hash), 0; count < settings.probeCount; probes, count = probes>>9, count+1 {
			line[probes>>3%filterLineBytes] |= 1 << (probes & 7)
		}
	}
	return lines
}

func buildTraceFilter(traceIDs *block.Dictionary) []byte {
	keys := make([]uint64, traceIDs.Len())
	for code := range keys {
		keys[code] = getTraceKey(traceIDs.Get(uint32(code)))
	}
	return buildFilter(traceFilter, keys)
}

func isInLine(filter int, line []byte, hash uint64) bool {
	for probes, count := mixBits(hash), 0; count < filterSettings[filter].probeCount; probes, count = probes>>9, count+
		1 {
		if line[probes>>3%filterLineBytes]&(1<<(probes&7)) == 0 {
			return false
		}
	}
	return true
}

// getPageLines returns the lines of one block's filter that the hashes of a page can select.
func getPageLines(pageIndex, pageCount, lineCount int) (firstLine, endLine int) {
	return pageIndex * lineCount / pageCount, ((pageIndex+1)*lineCount + pageCount - 1) / pageCount
}

// appendFilterPages stores the filters of one kind, which are listed by block.
func (w *writer) appendFilterPages(filters [][]byte) []extent {
	totalBytes, filledCount := 0, 0
	for _, lines := range filters {
		totalBytes += len(lines)
		filledCount += min(1, len(lines))
	}
	if totalBytes == 0 {
		return nil
	}
	pages := make([]extent,
		max(1, totalBytes/max(minFilterPageBytes, filledCount*minPageLinesPerBlock*filterLineBytes)))
	for pageIndex := range pages {
		start := len(w.data)
		for _, lines := range filters {
			firstLine, endLine := getPageLines(pageIndex, len(pages), len(lines)/filterLineBytes)
			w.data = append(w.data, lines[firstLine*filterLineBytes:endLine*filterLineBytes]...)
		}
		pages[pageIndex] = w.getExtent(start)
	}
	return pages
}

// probeFilter returns, by block index, whether the block's filter can have any of keys.
func (r *Reader) probeFilter(ctx context.Context, filter int, keys ...uint64) ([]bool, error) {
	mayContain := make([]bool, len(r.blocks))
	pages := r.filterPages[filter]
	if len(pages) == 0 {
		return mayContain, nil
	}
	// Elements of keys in the same page share one element of extents.
	extents, sizeBytes := make([]extent, len(keys)), int64(0)
	for index, key := range keys {
		extents[index] = pages[scaleHash(mixBits(key), len(pages))]
		sizeBytes += extents[index].sizeBytes
	}
	d := rowDecoders.Get().(*rowDecoder)
	defer rowDecoders.Put(d)
	d.input.reserve(int(min(sizeBytes, int64(len(pages))*pages[0].sizeBytes)))
	data, err := r.withMemory(&d.input).readExtents(ctx, extents)
	for index := 0; err == nil && index < len(keys); index++ {
		hash := mixBits(keys[index])
		err = r.visitFilterPage(filter, scaleHash(hash, len(pages)), data[index],
			func(blockIndex, firstLine int, lines []byte) {
				line := scaleHash(hash, r.blocks[blockIndex].filterLineCounts[filter]) - firstLine
				mayContain[blockIndex] = mayContain[blockIndex] || isInLine(filter, lines[line*filterLineBytes:], hash)
			})
	}
	return mayContain, err
}

// visitFilterPage calls visit with the lines that a page has of each block with a filter.
func (r *Reader) visitFilterPage(
	filter, pageIndex int, data []byte, visit func(blockIndex, firstLine int, lines []byte),
) error {
	for blockIndex := range r.blocks {
		firstLine, endLine := getPageLines(pageIndex, len(r.filterPages[filter]),
			r.blocks[blockIndex].filterLineCounts[filter])
		sizeBytes := (endLine - firstLine) * filterLineBytes
		if sizeBytes > len(data) {
			return model.Errorf(model.CodeCorrupt, "filter page=%d lacks the lines of block=%d", pageIndex, blockIndex)
		}
		if sizeBytes > 0 {
			visit(blockIndex, firstLine, data[:sizeBytes])
		}
		data = data[sizeBytes:]
	}
	return nil
}

// readFilters returns the whole filters of each block.
func (r *Reader) readFilters(ctx context.Context) ([][filterCount][]byte, error) {
	filters := make([][filterCount][]byte, len(r.blocks))
	for filter, extents := range r.filterPages {
		pages, err := r.readExtents(ctx, extents)
		for pageIndex := 0; err == nil && pageIndex < len(pages); pageIndex++ {
			err = r.visitFilterPage(filter, pageIndex, pages[pageIndex], func(blockIndex, firstLine int, lines []byte) {
				filters[blockIndex][filter] = append(filters[blockIndex][filter][:firstLine*filterLineBytes], lines...)
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return filters, nil
}

// MayContainTraceID returns, by block index, whether the block can have a row with any of traceIDs. It takes at most
// one small read for each, concurrently.
func (r *Reader) MayContainTraceID(ctx context.Context, traceIDs ...[]byte) ([]bool, error) {
	keys := make([]uint64, len(traceIDs))
	for index, traceID := range traceIDs {
		keys[index] = getTraceKey(traceID)
	}
	return r.probeFilter(ctx, traceFilter, keys...)
}

// MayContainSubstring returns, by block index, whether the block can have a String body that contains substring.
// It accepts any substring, but excludes a block with bodies only if substring has a long token, such as an identifier.
func (r *Reader) MayContainSubstring(ctx context.Context, substring []byte) ([]bool, error) {
	const maxProbeCount = 4
	mayContain := make([]bool, len(r.blocks))
	for index := range r.blocks {
		mayContain[index] = findBodyColumn(&r.blocks[index]) != nil
	}
	keys := logbody.ListSearchKeys(substring)
	for _, key := range keys[:min(len(keys), maxProbeCount)] {
		var hasKey []bool
		for index := range r.blocks {
			info := &r.blocks[index]
			if !mayContain[index] || info.maxTokenLength > key.MaxTokenLength || key.IsShort && !info.HasIDKeys {
				continue
			}
			if hasKey == nil {
				var err error
				if hasKey, err = r.probeFilter(ctx, tokenFilter, key.Key); err != nil {
					return nil, err
				}
			}
			mayContain[index] = hasKey[index]
		}
	}
	return mayContain, nil
}

// MayContainValue returns, by block index, whether a block with HasIDKeys can have a row that search selects.
func (r *Reader) MayContainValue(ctx context.Context, search model.ValueSearch) ([]bool, error) {
	mayContain, err := r.probeFilter(ctx, tokenFilter, search.Keys...)
	if err != nil || !search.MatchesTraceID {
		return mayContain, err
	}
	hasTraceID, err := r.probeFilter(ctx, traceFilter, search.Keys...)
	for index := range hasTraceID {
		mayContain[index] = mayContain[index] || hasTraceID[index]
	}
	return mayContain, err
}

// GetValueProbeBytes returns about how many bytes MayContainValue reads for one key.
func (r *Reader) GetValueProbeBytes() int64 {
	if pages := r.filterPages[tokenFilter]; len(pages) > 0 {
		return pages[0].sizeBytes
	}
	return 0
}
