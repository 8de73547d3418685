package block

import (
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// encodingVersion is the first byte of the RPC encoding of a block. See docs/formats/block.md.
const encodingVersion = 1

// AppendEncoded appends the RPC encoding of b, which omits unreferenced dictionary entries.
func (b *Block) AppendEncoded(buffer []byte) []byte {
	buffer = append(wire.AppendBytes(append(buffer, encodingVersion), b.Tenant), byte(b.Signal))
	buffer = binary.AppendUvarint(buffer, uint64(b.RowCount))
	buffer = binary.AppendUvarint(buffer, uint64(len(b.Columns)))
	for index := range b.Columns {
		column := &b.Columns[index]
		buffer = append(wire.AppendBytes(buffer, column.Name), byte(column.Type))
		buffer = appendDeltas(buffer, column.Rows)
		switch {
		case column.Type.HasDictionary():
			buffer = appendDictionaryValues(buffer, column)
		case column.Type == Float:
			buffer = binary.AppendUvarint(slices.Grow(buffer, 8*len(column.Ints)+binary.MaxVarintLen64),
				uint64(len(column.Ints)))
			for _, bits := range column.Ints {
				buffer = binary.LittleEndian.AppendUint64(buffer, uint64(bits))
			}
		default:
			buffer = appendDeltas(appendDeltas(buffer, column.Ints), column.ListEnds)
		}
	}
	return buffer
}

func appendDictionaryValues(buffer []byte, column *Column) []byte {
	var usedCodes []uint32
	codes := make([]uint32, len(column.Codes))
	if column.Dictionary.Len() > sparseRatio*len(codes) {
		usedCodes = slices.Compact(slices.Sorted(slices.Values(column.Codes)))
		for index, code := range column.Codes {
			position, _ := slices.BinarySearch(usedCodes, code)
			codes[index] = uint32(position)
		}
	} else {
		codeMap := make([]uint32, column.Dictionary.Len())
		for index, code := range column.Codes {
			if codeMap[code] == 0 {
				usedCodes = append(usedCodes, code)
				codeMap[code] = uint32(len(usedCodes))
			}
			codes[index] = codeMap[code] - 1
		}
	}
	ends := make([]uint32, len(usedCodes))
	var dataSize uint32
	for index, code := range usedCodes {
		dataSize += uint32(len(column.Dictionary.Get(code)))
		ends[index] = dataSize
	}
	buffer = binary.AppendUvarint(appendDeltas(appendDeltas(buffer, codes), ends), uint64(dataSize))
	buffer = slices.Grow(buffer, int(dataSize))
	for _, code := range usedCodes {
		buffer = append(buffer, column.Dictionary.Get(code)...)
	}
	return buffer
}

func appendDeltas[Integer int64 | uint32](buffer []byte, values []Integer) []byte {
	buffer = binary.AppendUvarint(grow(buffer, 3*len(values)), uint64(len(values)))
	var previous int64
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, int64(value)-previous)
		previous = int64(value)
	}
	return buffer
}

func readDeltas[Integer int64 | uint32](reader *wire.Reader) []Integer {
	count := reader.ReadCount()
	if count == 0 {
		return nil
	}
	values := make([]Integer, count)
	var previous int64
	input, offset := reader.Remaining(), 0
	for index := range values {
		zigzag, size := binary.Uvarint(input[offset:])
		if size <= 0 {
			reader.Fail()
			return nil
		}
		previous, offset = previous+(int64(zigzag>>1)^-int64(zigzag&1)), offset+size
		values[index] = Integer(previous)
	}
	reader.ReadFixed(offset)
	return values
}

// Decode returns the block that AppendEncoded wrote. Its dictionaries alias data.
func Decode(data []byte) (*Block, error) {
	reader := wire.NewReader(data)
	if version := reader.ReadUvarint(); version != encodingVersion {
		return nil, model.Errorf(model.CodeCorrupt, "block encoding version=%d, expected %d", version, encodingVersion)
	}
	result := &Block{
		Tenant: reader.ReadString(), Signal: model.Signal(reader.ReadUvarint()),
		RowCount: int(uint32(reader.ReadUvarint())),
	}
	for columnCount := reader.ReadCount(); columnCount > 0 && reader.Err() == nil; columnCount-- {
		column := Column{Name: reader.ReadString(), Type: Type(reader.ReadUvarint()), Rows: readDeltas[uint32](&reader)}
		switch {
		case column.Type.HasDictionary():
			column.Codes = readDeltas[uint32](&reader)
			column.Dictionary = Dictionary{Ends: readDeltas[uint32](&reader), Data: reader.ReadBytes()}
		case column.Type == Float:
			floats := reader.ReadFixed(8 * reader.ReadCount())
			column.Ints = make([]int64, len(floats)/8)
			for index := range column.Ints {
				column.Ints[index] = int64(binary.LittleEndian.Uint64(floats[8*index:]))
			}
		default:
			column.Ints, column.ListEnds = readDeltas[int64](&reader), readDeltas[uint32](&reader)
		}
		if column.Len() > 0 {
			result.Columns = append(result.Columns, column)
		}
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	if err := result.Validate(); err != nil {
		return nil, err
	}
	return result, nil
}

// Validate returns a CodeCorrupt error if an index of b is out of range or out of order.
func (b *Block) Validate() error {
	if b.Signal >= model.SignalCount {
		return model.Errorf(model.CodeCorrupt, "block has unknown signal=%d", b.Signal)
	}
	for index := range b.Columns {
		column := &b.Columns[index]
		if (index > 0 && CompareColumns(&b.Columns[index-1], column) >= 0) || !column.isValid(b.RowCount) {
			return model.Errorf(model.CodeCorrupt,
				"column=%q of type=%d is inconsistent with row_count=%d or out of order",
				column.Name, column.Type, b.RowCount)
		}
	}
	return nil
}

func (c *Column) isValid(rowCount int) bool {
	if c.Type > IntList || (c.Rows == nil && c.Len() != rowCount) || (c.Rows != nil && c.Len() != len(c.Rows)) {
		return false
	}
	for index, row := range c.Rows {
		if int(row) >= rowCount || (index > 0 && row <= c.Rows[index-1]) {
			return false
		}
	}
	if len(c.Codes) > 0 && int(slices.Max(c.Codes)) >= c.Dictionary.Len() {
		return false
	}
	return areValidEnds(c.ListEnds, len(c.Ints)) && areValidEnds(c.Dictionary.Ends, len(c.Dictionary.Data))
}

func areValidEnds(ends []uint32, limit int) bool {
	return len(ends) == 0 || (slices.IsSorted(ends) && int(ends[len(ends)-1]) <= limit)
}
