package scan

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// listPartChunks prunes the blocks of a part by its index and filters.
func (w *worker) listPartChunks(
	ctx context.Context, source *openedPart, u *dispatch.Unit, p *Program, ranges []model.TimeRange,
) ([]chunk, error) {
	var chunks []chunk
	blocks := source.reader.ListBlocks()
	first, end := findBlocks(blocks, w.Tenant, p.Signal, p.Services)
	for blockIndex := first; blockIndex < end; blockIndex++ {
		info := &blocks[blockIndex]
		if _, isListed := slices.BinarySearch(u.Blocks, blockIndex); (len(u.Blocks) > 0 && !isListed) ||
			!dispatch.OverlapsAny(ranges, info.Times) || !p.mayMatchBlock(info) {
			continue
		}
		mask, maySelect := getMask(u).restrictToBlock(info)
		if !maySelect {
			continue
		}
		blockChunk := chunk{openedPart: source, blockIndex: blockIndex, mask: mask}
		for _, rows := range info.Services {
			if dispatch.OverlapsAny(ranges, rows.Times) && p.MatchService(rows.Service) {
				blockChunk.addRows(rowRange{rows.FirstRow, rows.EndRow}, rows.Times)
			}
		}
		if len(blockChunk.rowRanges) > 0 {
			chunks = append(chunks, blockChunk)
		}
	}
	if len(u.Blocks) > 0 {
		return chunks, nil
	}
	chunks, err := applyPartFilters(ctx, source.reader, p, chunks)
	if err != nil {
		return nil, err
	}
	return w.applyValueFilters(ctx, source, p, chunks)
}

// applyValueFilters removes the chunks that lack a value of p.valueSearches. A value can be frequent, so it reads
// a filter on disk only if that costs a fraction of reading the chunks, and caches the result.
func (w *worker) applyValueFilters(
	ctx context.Context, source *openedPart, p *Program, chunks []chunk,
) ([]chunk, error) {
	const probeBytesPerRow = 8
	for _, search := range p.valueSearches {
		rowCount := 0
		for index := range chunks {
			if chunks[index].getInfo().HasIDKeys {
				rowCount += chunks[index].countRows()
			}
		}
		probeBytes := int64(len(search.Keys)) * source.reader.GetValueProbeBytes()
		if rowCount == 0 || !source.isCold && probeBytes > probeBytesPerRow*int64(rowCount) {
			continue
		}
		key := cacheKey{kind: entryValueBlocks, part: source.id, computation: xxh3.Hash128(wire.Marshal(search))}
		mayContain, err := getOrCompute(ctx, w, key, func(ctx context.Context) ([]bool, int64, error) {
			mayContain, err := source.reader.MayContainValue(ctx, search)
			return mayContain, int64(len(mayContain)), err
		})
		if err != nil {
			return nil, err
		}
		chunks = slices.DeleteFunc(chunks,
			func(c chunk) bool { return c.getInfo().HasIDKeys && !mayContain[c.blockIndex] })
	}
	return chunks, nil
}

// findBlocks returns the range of the blocks of a part that have the tenant, the signal and, unless services is empty,
// a service between the first and the last of the sorted services.
func findBlocks(blocks []part.BlockInfo, tenant string, signal model.Signal, services []string) (first, end int) {
	compareKey := func(info *part.BlockInfo) int {
		return cmp.Or(cmp.Compare(info.Tenant, tenant), cmp.Compare(info.Signal, signal))
	}
	first = sort.Search(len(blocks), func(index int) bool {
		order, blockServices := compareKey(&blocks[index]), blocks[index].Services
		return order > 0 || order == 0 &&
			(len(services) == 0 || blockServices[len(blockServices)-1].Service >= services[0])
	})
	end = sort.Search(len(blocks), func(index int) bool {
		order := compareKey(&blocks[index])
		return order > 0 || order == 0 && len(services) > 0 &&
			blocks[index].Services[0].Service > services[len(services)-1]
	})
	return first, end
}

// MatchService reports whether p can select rows of service.
func (p *Program) MatchService(service string) bool {
	if _, exists := slices.BinarySearch(p.Services, service); !exists && len(p.Services) > 0 {
		return false
	}
	if p.selector.MatchService != nil && !p.selector.MatchService(service) {
		return false
	}
	return !slices.ContainsFunc(p.servicePredicates, func(predicate *kernel.Predicate) bool {
		return !predicate.MatchString(service)
	})
}

// mayMatchBlock uses the column statistics of a block.
func (p *Program) mayMatchBlock(info *part.BlockInfo) bool {
	return !slices.ContainsFunc(p.columnPredicates, func(predicate *kernel.Predicate) bool {
		if predicate.Field != block.ColumnDuration {
			return false
		}
		columns := info.FindColumns(block.ColumnDuration)
		return len(columns) == 1 && !predicate.MayMatchIntegers(columns[0].Min, columns[0].Max)
	})
}

// hasOnlyStringBodies reports whether the part's body filter and search cover every body of the block.
func hasOnlyStringBodies(info *part.BlockInfo) bool {
	return !slices.ContainsFunc(info.FindColumns(block.ColumnBody), func(column part.ColumnInfo) bool {
		return column.Type != block.String
	})
}

// applyPartFilters removes the chunks that the part's trace ID and token filters exclude.
func applyPartFilters(ctx context.Context, reader *part.Reader, p *Program, chunks []chunk) ([]chunk, error) {
	const maxTraceIDCount = 256
	for _, predicate := range p.traceIDPredicates {
		traceIDs, isList := predicate.GetAcceptedStrings()
		if !isList || len(traceIDs) > maxTraceIDCount || len(chunks) == 0 {
			continue
		}
		isCandidate, err := reader.MayContainTraceID(ctx, traceIDs...)
		if err != nil {
			return nil, err
		}
		chunks = slices.DeleteFunc(chunks, func(c chunk) bool { return !isCandidate[c.blockIndex] })
	}
	for _, predicate := range p.bodyPredicates {
		for _, requiredText := range predicate.GetRequiredStrings() {
			if predicate.Field != kernel.FieldBody || len(chunks) == 0 {
				break
			}
			mayContain, err := reader.MayContainSubstring(ctx, requiredText)
			if err != nil {
				return nil, err
			}
			chunks = slices.DeleteFunc(chunks, func(c chunk) bool {
				return !mayContain[c.blockIndex] && hasOnlyStringBodies(c.getInfo())
			})
		}
	}
	return chunks, nil
}
