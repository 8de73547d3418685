package otlp

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// rowState is what the decoder keeps between the rows of a batch.
type rowState struct {
	records *block.Records
	// validCount is the number of rows so far, including those that Options.RefusedRows has removed.
	validCount            uint32
	refusedCount          int
	hasUncountedRejection bool // A message was malformed, and no record has been rejected since.
	counts                remoteWriteCounts
	countsBefore          remoteWriteCounts // At the start of the current row.

	origin      []byte // The encoded origin of the current scope.
	originRange block.Range
	hasOrigin   bool                           // originRange is valid.
	originDays  map[block.Range]map[int64]bool // See chargeOriginCopies.

	lacksService   bool                   // Of the current resource.
	emitterOrigins map[string]block.Range // See beginLogRow.

	keptBytes int // The size of records after the last chunk.

	keys    block.InternTable
	keyRows []uint32 // By attribute key: validCount in the last row that had it.
}

type remoteWriteCounts struct{ sampleCount, histogramCount, exemplarCount int64 }

func (s *rowState) start(records *block.Records) {
	const usualKeyCount = 40
	s.records, s.validCount, s.refusedCount, s.counts = records, 0, 0, remoteWriteCounts{}
	s.hasOrigin, s.keyRows = false, s.keyRows[:0]
	s.hasUncountedRejection, s.originDays, s.keptBytes = false, nil, 0
	s.emitterOrigins = nil
	s.keys.Reset(usualKeyCount)
}

func (d *decoder) countRejection() {
	if d.batch.RejectedCount == 0 {
		d.batch.RejectedMessage = d.rejection
	}
	d.batch.RejectedCount++
	d.hasUncountedRejection = false
}

// beginRow starts the row of a parsed record and returns true, or counts the record as rejected.
func (d *decoder) beginRow(timeNanos int64) bool {
	if d.isRejected {
		d.countRejection()
		return false
	}
	records := d.records
	if !d.hasOrigin {
		d.chargeBytes(len(d.origin))
		start := len(records.Data)
		records.Data = append(records.Data, d.origin...)
		d.originRange, d.hasOrigin = records.GetRange(start), true
		d.addService(d.origin)
	}
	d.chargeBytes(rowOverheadBytes)
	if len(d.origin) >= rowsPerStoredOrigin && d.options.MaxDecodedBytes > 0 {
		d.chargeOriginCopies(timeNanos)
	}
	d.validCount++
	d.countsBefore = d.counts
	records.BeginRow(timeNanos)
	records.AppendRange(block.FieldOrigin, block.Bytes, d.originRange)
	return true
}

// chargeOriginCopies counts a large origin once for each block that its rows fill, and for each further day that they
// have, because no merged part spans two days.
func (d *decoder) chargeOriginCopies(timeNanos int64) {
	d.chargeBytes(len(d.origin) / rowsPerStoredOrigin)
	if d.originDays == nil {
		d.originDays = map[block.Range]map[int64]bool{}
	}
	days, day := d.originDays[d.originRange], model.FloorTime(timeNanos, int64(model.Day))
	if days == nil {
		d.originDays[d.originRange] = map[int64]bool{day: true}
	} else if !days[day] {
		days[day] = true
		d.chargeBytes(len(d.origin))
	}
}

// endRow writes the extra fields of the record, and applies Options.RefusedRows.
func (d *decoder) endRow() {
	d.writeNonemptyBytes(block.FieldExtra, block.Bytes, d.extra)
	refusedRows := d.options.RefusedRows
	if d.refusedCount < len(refusedRows) && refusedRows[d.refusedCount] == d.validCount-1 {
		d.refusedCount++
		d.counts = d.countsBefore
		d.records.RemoveLastRow()
	}
	if d.options.VisitChunk != nil && d.records.SizeBytes()-d.keptBytes >= d.options.ChunkBytes {
		d.endChunk()
	}
}

// endChunk passes the rows to Options.VisitChunk, and keeps only the origin and series that the next row can share.
func (d *decoder) endChunk() {
	d.options.VisitChunk(d.records)
	var keptRanges []*block.Range
	if d.hasOrigin {
		keptRanges = append(keptRanges, &d.originRange)
	}
	if state := &d.remoteWrite; d.options.Format != FormatOTLP {
		if clear(state.originRanges); state.hasSeries {
			keptRanges = append(keptRanges, &state.seriesRange)
		}
	}
	clear(d.emitterOrigins)
	d.records.RemoveRows(keptRanges...)
	d.keptBytes = d.records.SizeBytes()
}

func (d *decoder) addService(origin []byte) {
	service, services := block.GetOriginService(origin), d.batch.Services
	if len(services) == 0 || services[len(services)-1] != string(service) {
		d.batch.Services = append(d.batch.Services, string(service))
	}
}

func (d *decoder) writeInt(field block.Field, value int64) {
	d.records.AppendNumber(field, block.Int, value)
}

func (d *decoder) writeNonzeroInt(field block.Field, value int64) {
	if value != 0 {
		d.records.AppendNumber(field, block.Int, value)
	}
}

func (d *decoder) writeNonemptyBytes(field block.Field, valueType block.Type, value []byte) {
	if len(value) > 0 {
		d.records.AppendBytes(field, valueType, value)
	}
}

func (d *decoder) writeValue(field block.Field, value *scalar) {
	if value.valueType.HasDictionary() {
		d.records.AppendBytes(field, value.valueType, value.bytes)
	} else {
		d.records.AppendNumber(field, value.valueType, value.bits)
	}
}

// writeAttributes writes d.attributes to their columns. A repeated key goes to the extra fields, as fieldNumber.
func (d *decoder) writeAttributes(fieldNumber int) {
	for index := range d.attributes {
		parsedAttribute := &d.attributes[index]
		keyIndex, field := d.records.InternAttributeKey(&d.keys, parsedAttribute.key)
		if keyIndex == len(d.keyRows) {
			d.keyRows = append(d.keyRows, 0)
		}
		if d.keyRows[keyIndex] == d.validCount {
			d.extra = block.AppendKeyValue(d.extra, fieldNumber, parsedAttribute.key, parsedAttribute.value.toValue())
			continue
		}
		d.keyRows[keyIndex] = d.validCount
		d.writeValue(field, &parsedAttribute.value)
	}
	if len(d.keyRows) > maxAttributeKeyCount {
		d.fail(model.CodeTooLarge, "the batch has more than %d distinct attribute keys", maxAttributeKeyCount)
	}
}
