package part

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/wire"
)

// serviceBytesSection divides the blocks of a merge that have several services. docs/formats/part.md describes it.
const serviceBytesSection = "service_bytes"

// appendServiceBytes appends the entry of the block with blockIndex to the section. info.Columns is in the order of source.
func appendServiceBytes(section []byte, blockIndex int, info *BlockInfo, source *block.Block, bodies bodySources) []byte {
	var blockBytes int64
	for _, column := range info.Columns {
		blockBytes += column.chunk.sizeBytes
	}
	serviceBytes, weights := make([]float64, len(info.Services)), make([]float64, len(info.Services))
	for index := range source.Columns {
		const minExaminedDivisor = 16 // The values of smaller columns count as equal.
		columnBytes := info.Columns[index].chunk.sizeBytes
		if columnBytes == 0 {
			continue
		}
		weighColumn(weights, info.Services, &source.Columns[index], bodies, columnBytes >= blockBytes/minExaminedDivisor)
		var totalWeight float64
		for _, weight := range weights {
			totalWeight += weight
		}
		for service, weight := range weights {
			serviceBytes[service] += float64(float64(columnBytes) * weight / totalWeight)
		}
	}
	section = wire.AppendUvarints(section, uint64(blockIndex), uint64(len(serviceBytes)))
	for _, sizeBytes := range serviceBytes {
		section = binary.AppendUvarint(section, uint64(sizeBytes)+1)
	}
	return section
}

// weighColumn sets the weight of each service to its number of values and, with examinesText, adds the length of the
// text that it does not repeat.
func weighColumn(weights []float64, services []ServiceRows, column *block.Column, bodies bodySources, examinesText bool) {
	isCounted, firstValue := make([]bool, column.Dictionary.Len()), 0
	for service, rows := range services {
		endValue := rows.EndRow
		if column.Rows != nil {
			endValue, _ = slices.BinarySearch(column.Rows, uint32(rows.EndRow))
		}
		weight := endValue - firstValue
		if examinesText && column.Name == columnBodyReference {
			bodies.visitReferences(&block.Column{Ints: column.Ints[firstValue:endValue]}, func(_ int, reference logbody.Reference) {
				weight += reference.Source.GetOwnBytes(reference.Index)
			})
		} else if examinesText && column.Type.HasDictionary() {
			for _, code := range column.Codes[firstValue:endValue] {
				if !isCounted[code] {
					isCounted[code], weight = true, weight+len(column.Dictionary.Get(code))
				}
			}
		}
		weights[service], firstValue = float64(weight), endValue
	}
}

// VisitServiceBytes calls visit with the stored size of each service in each block. It reads no row. Where the writer has not
// divided a block, as in a flush or before release 0.5.0, its rows count as equal.
func (r *Reader) VisitServiceBytes(ctx context.Context, visit func(info *BlockInfo, service string, sizeBytes float64)) error {
	section, err := r.ReadSection(ctx, serviceBytesSection)
	if err != nil && !model.HasCode(err, model.CodeNotFound) {
		return err
	}
	weightsByBlock, reader := map[int][]uint64{}, wire.NewReader(section)
	for len(reader.Remaining()) > 0 {
		blockIndex := int(reader.ReadUvarint())
		for range reader.ReadCount() {
			weightsByBlock[blockIndex] = append(weightsByBlock[blockIndex], reader.ReadUvarint())
		}
	}
	for blockIndex := range r.blocks {
		info, weights := &r.blocks[blockIndex], weightsByBlock[blockIndex]
		if len(weights) != len(info.Services) {
			weights = nil
			for _, rows := range info.Services {
				weights = append(weights, uint64(rows.EndRow-rows.FirstRow))
			}
		}
		var totalWeight uint64
		for _, weight := range weights {
			totalWeight += weight
		}
		for index, rows := range info.Services {
			visit(info, rows.Service, float64(info.SizeBytes)*float64(weights[index])/float64(max(totalWeight, 1)))
		}
	}
	return reader.Err()
}
