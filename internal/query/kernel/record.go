package kernel

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// A record key is the record's time, source, ordinal and a hash of its JSON, encoded so that byte order is record
// order. Records with equal keys are indistinguishable. Its prefix, without the hash, needs only KeyColumns.
const contentHashBytes = 16

// KeyColumns lists the columns that BuildKeyPrefixes reads.
var KeyColumns = []string{block.ColumnTime, block.ColumnOrigin, block.ColumnOrdinal}

// MinRecordKeyBytes is the length of the shortest record key.
const MinRecordKeyBytes = 8 + 2 + 8 + contentHashBytes

// BuildKeyPrefixes returns the key prefix of each row, by position. The result is valid until the next call.
func (e *Evaluator) BuildKeyPrefixes(source *block.Block, rows []uint32) *block.Dictionary {
	prefixes := &e.keyPrefixes
	prefixes.Data, prefixes.Ends = prefixes.Data[:0], prefixes.Ends[:0]
	var prefix []byte
	times, ordinals := source.GetTimes(), source.FindColumn(block.ColumnOrdinal, block.Int)
	sources := e.resolve(sourceField, source, rows)
	for position, row := range rows {
		prefix = binary.BigEndian.AppendUint64(prefix[:0], uint64(times[row])^signBit)
		prefix = appendKeyText(prefix, sources.values[sources.ids[position]].Bytes)
		prefix = binary.BigEndian.AppendUint64(prefix, uint64(ordinals.GetRowInt(int(row))))
		prefixes.Append(prefix)
	}
	return prefixes
}

// GetKeyPrefix returns the prefix of a record key.
func GetKeyPrefix(key []byte) []byte { return key[:len(key)-contentHashBytes] }

// GetKeyTime returns the time of a record key.
func GetKeyTime(key []byte) int64 { return int64(binary.BigEndian.Uint64(key) ^ signBit) }

// Projection selects the fields of records. It is safe for concurrent use.
type Projection struct {
	fields     []*field
	isComplete bool // Records also have all attributes, buckets, events, links and exemplars.
}

// CompileProjection returns the Projection of time and the named fields, or of whole records if there are no names.
func CompileProjection(signal model.Signal, names []string) (*Projection, error) {
	if len(names) == 0 {
		return &Projection{fields: intrinsicFields[signal], isComplete: true}, nil
	}
	p := &Projection{}
	for _, name := range slices.Concat([]string{FieldTime}, names) {
		parsedValue, err := parseField(signal, name)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(p.fields, func(f *field) bool { return f.name == name }) {
			p.fields = append(p.fields, parsedValue)
		}
	}
	return p, nil
}

// ListColumns returns the names of the columns that VisitRecords reads. A name that ends in "*" is a prefix.
func (p *Projection) ListColumns() []string {
	columns := slices.Clone(KeyColumns)
	for _, recordField := range p.fields {
		columns = recordField.appendColumns(columns)
	}
	if p.isComplete {
		columns = append(columns, block.AttributePrefix+"*", block.ColumnBuckets, block.ColumnExtra, block.ColumnFlags)
	}
	return columns
}

// VisitRecords calls visit with the key and the JSON object of each row, which are valid only during the call, until
// it fails. Null fields are omitted.
func (e *Evaluator) VisitRecords(
	p *Projection, source *block.Block, rows []uint32, visit func(key, data []byte) error,
) error {
	batchRowCount := 256 // The records of a batch grow column by column, in reused buffers.
	var key []byte
	for len(rows) > 0 {
		batch := rows[:min(batchRowCount, len(rows))]
		e.records = block.Resize(e.records, len(batch))
		if !e.encodeBatch(p, source, batch, e.records) {
			batchRowCount = (len(batch) + 1) / 2
			clear(e.records)
			continue
		}
		prefixes := e.BuildKeyPrefixes(source, batch)
		for position, data := range e.records {
			hash := xxh3.Hash128(data).Bytes()
			key = append(append(key[:0], prefixes.Get(uint32(position))...), hash[:]...)
			if cap(data) > maxBatchBytes/64 {
				e.records[position] = nil // Over time, each position would keep the largest record.
			}
			if err := visit(key, data); err != nil {
				return err
			}
		}
		rows = rows[len(batch):]
	}
	return nil
}

// encodeBatch returns false if records, unless there is only one, would exceed maxBatchBytes.
func (e *Evaluator) encodeBatch(p *Projection, source *block.Block, rows []uint32, records [][]byte) bool {
	e.startBatch(len(rows))
	for position := range records {
		records[position] = append(records[position][:0], '{')
	}
	for _, recordField := range p.fields {
		e.appendMembers(records, e.resolve(recordField, source, rows), recordField.appendMember)
	}
	if p.isComplete {
		e.appendAttributes(records, source, rows)
		for position := 0; position < len(rows) && !e.isBatchFull(); position++ {
			e.setRecord(records, position, appendDetails(records[position], source, int(rows[position])))
		}
	}
	for position := range records {
		records[position] = block.CloseJSONContainer(records[position], '}')
	}
	return !e.isBatchFull()
}

func (e *Evaluator) setRecord(records [][]byte, position int, extendedRecord []byte) {
	e.freeBatchBytes -= len(extendedRecord) - len(records[position])
	records[position] = extendedRecord
}

// appendMembers appends to each record the members of its value, which it encodes once per distinct value.
func (e *Evaluator) appendMembers(records [][]byte, fieldValues vector, appendMember func([]byte, block.Value) []byte) {
	members := &e.members
	members.Data, members.Ends = members.Data[:0], members.Ends[:0]
	for id := range fieldValues.values {
		if len(members.Data) > e.freeBatchBytes {
			e.freeBatchBytes = -1
			return
		}
		if !isNull(&fieldValues.values[id]) {
			members.Data = appendMember(members.Data, fieldValues.values[id])
		}
		members.Append(nil)
	}
	for position := 0; position < len(records) && !e.isBatchFull(); position++ {
		e.setRecord(records, position, append(records[position], members.Get(fieldValues.ids[position])...))
	}
}

func (e *Evaluator) appendAttributes(records [][]byte, source *block.Block, rows []uint32) {
	for _, prefix := range []string{resourcePrefix, block.AttributePrefix} {
		if list, isEmbedded := findAttributeList(source.Signal, prefix); isEmbedded {
			e.appendMembers(records, e.resolve(newRawField(list.column), source, rows),
				func(buffer []byte, encodedValue block.Value) []byte {
					return appendAttributeMembers(buffer, prefix, list.parse(encodedValue.Bytes))
				})
		}
	}
	columns := source.GetAttributeColumns()
	for index := range columns {
		name := append(AppendJSONString(nil, columns[index].Name), ':')
		positions, valueIndexes := e.locate(&columns[index], rows)
		for match, position := range positions {
			if e.isBatchFull() {
				return
			}
			e.setRecord(records, int(position), append(appendJSON(append(records[position], name...),
				columns[index].GetValue(int(valueIndexes[match]))), ','))
		}
	}
}

// appendAttributeMembers omits an attribute that repeats the key before it.
func appendAttributeMembers(buffer []byte, prefix string, attributes []block.Attribute) []byte {
	for index, attribute := range attributes {
		if index == 0 || attribute.Key != attributes[index-1].Key {
			buffer = append(appendJSON(append(AppendJSONString(buffer, prefix+attribute.Key), ':'), attribute.Value),
				',')
		}
	}
	return buffer
}
