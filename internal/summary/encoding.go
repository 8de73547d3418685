package summary

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// formatVersion is the first byte of an encoded Summary. docs/formats/summary.md describes the layout.
const formatVersion = 1

// AppendEncoded appends the encoding of s to buffer. Equal summaries have equal encodings.
func (s *Summary) AppendEncoded(buffer []byte) []byte {
	buffer = append(buffer, formatVersion)
	buffer = s.Operations.appendEncoded(buffer)
	buffer = s.Templates.appendEncoded(buffer)
	buffer = s.Metrics.appendEncoded(buffer)
	return s.Instances.appendEncoded(buffer)
}

// Decode parses the output of AppendEncoded. It does not retain encoded.
func Decode(encoded []byte) (*Summary, error) {
	decoded := &Summary{}
	return decoded, decodeSummaries([][]byte{encoded}, nil, []*Summary{decoded})
}

// DecodeMinutes returns the Merge of the encoded pieces separately for each of minutes, which is ascending and not empty.
// The results share nothing but their keys.
func DecodeMinutes(pieces [][]byte, minutes []int32) ([]*Summary, error) {
	summaries := make([]*Summary, len(minutes))
	for index := range summaries {
		summaries[index] = &Summary{}
	}
	err := decodeSummaries(pieces, minutes, summaries)
	for _, decoded := range summaries {
		decoded.totals = new(decoded.CountRecords())
	}
	return summaries, err
}

// decodeSummaries fills one element of summaries for each of minutes, or one for all minutes if that is nil.
func decodeSummaries(pieces [][]byte, minutes []int32, summaries []*Summary) error {
	readers := make([]wire.Reader, len(pieces))
	for index, piece := range pieces {
		readers[index] = wire.NewReader(piece)
		if version := readers[index].ReadUvarint(); version != formatVersion {
			return model.Errorf(model.CodeCorrupt, "summary format_version=%d is not the supported version %d", version, formatVersion)
		}
	}
	buffers := decodeBuffersPool.Get().(*decodeBuffers)
	defer decodeBuffersPool.Put(buffers)
	buffers.operations.decodeTables(readers, minutes, func(index int) *Table[OperationCounts, *OperationCounts] { return &summaries[index].Operations })
	buffers.templates.decodeTables(readers, minutes, func(index int) *Table[TemplateCounts, *TemplateCounts] { return &summaries[index].Templates })
	buffers.metrics.decodeTables(readers, minutes, func(index int) *Table[MetricCounts, *MetricCounts] { return &summaries[index].Metrics })
	buffers.instances.decodeTables(readers, minutes, func(index int) *Table[InstanceCounts, *InstanceCounts] { return &summaries[index].Instances })
	for index := range readers {
		if len(readers[index].Remaining()) > 0 {
			readers[index].Fail()
		}
		if err := readers[index].Err(); err != nil {
			return err
		}
	}
	return nil
}

// appendEncoded writes the rows grouped by key, in key order, so that a key is written once and shares a prefix
// with the preceding key.
func (t Table[Counts, Pointer]) appendEncoded(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(t)))
	references := appendReferences(make([]rowReference[Counts], 0, len(t)), t)
	slices.SortFunc(references, func(left, right rowReference[Counts]) int {
		if left.id == right.id {
			return cmp.Compare(left.minute, right.minute)
		}
		return cmp.Compare(left.row.Key, right.row.Key)
	})
	var zero Counts
	previousKey, previousMinute := "", int32(0)
	for len(references) > 0 {
		key, rowCount := references[0].row.Key, 1
		for rowCount < len(references) && references[rowCount].id == references[0].id {
			rowCount++
		}
		prefixLength := 0
		for prefixLength < min(len(key), len(previousKey)) && key[prefixLength] == previousKey[prefixLength] {
			prefixLength++
		}
		buffer = binary.AppendUvarint(buffer, uint64(prefixLength))
		buffer = wire.AppendBytes(buffer, key[prefixLength:])
		buffer = binary.AppendUvarint(buffer, uint64(rowCount))
		previous := &zero
		for _, reference := range references[:rowCount] {
			buffer = binary.AppendVarint(buffer, int64(reference.minute-previousMinute))
			buffer = Pointer(&reference.row.Counts).appendEncoded(buffer, previous)
			previous, previousMinute = &reference.row.Counts, reference.minute
		}
		previousKey, references = key, references[rowCount:]
	}
	return buffer
}

type decodeBuffers struct {
	operations tableDecoder[OperationCounts, *OperationCounts]
	templates  tableDecoder[TemplateCounts, *TemplateCounts]
	metrics    tableDecoder[MetricCounts, *MetricCounts]
	instances  tableDecoder[InstanceCounts, *InstanceCounts]
}

var decodeBuffersPool = sync.Pool{New: func() any { return new(decodeBuffers) }}
