package summary

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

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
	reader := wire.NewReader(encoded)
	if version := reader.ReadUvarint(); version != formatVersion {
		return nil, model.Errorf(model.CodeCorrupt, "summary format_version=%d is not the supported version %d", version, formatVersion)
	}
	decoded := &Summary{}
	decoded.Operations.decode(&reader)
	decoded.Templates.decode(&reader)
	decoded.Metrics.decode(&reader)
	decoded.Instances.decode(&reader)
	if len(reader.Remaining()) > 0 {
		reader.Fail()
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	return decoded, nil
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

func (t *Table[Counts, Pointer]) decode(reader *wire.Reader) {
	rows := make([]Row[Counts], reader.ReadCount())
	var zero Counts
	var keyBytes []byte
	var minute int32
	for remaining := rows; len(remaining) > 0; {
		prefixLength, suffix, rowCount := reader.ReadUvarint(), reader.ReadBytes(), reader.ReadCount()
		if prefixLength > uint64(len(keyBytes)) || rowCount == 0 || rowCount > len(remaining) {
			reader.Fail()
			return
		}
		keyBytes = append(keyBytes[:prefixLength], suffix...)
		id, key := xxh3.Hash(keyBytes), string(keyBytes)
		previous := &zero
		for index := range rowCount {
			row := &remaining[index]
			minute += int32(reader.ReadVarint())
			row.ID, row.Key, row.Minute = id, key, minute
			Pointer(&row.Counts).decode(reader, previous)
			previous = &row.Counts
		}
		remaining = remaining[rowCount:]
	}
	*t = collectRows[Counts, Pointer](appendReferences(make([]rowReference[Counts], 0, len(rows)), rows))
}
