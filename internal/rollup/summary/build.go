package summary

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// Partial summarizes some records of one service and signal. It lists cumulative points instead of adding
// them, because the increase of a point depends on its predecessor, which can be in another Partial.
type Partial struct {
	Service string
	Times   model.TimeRange // The whole buckets of the records.
	Data    []byte          // Pairs of a tag and an encoding. A tag is one of Tables, or pointsTag.
}

const pointsTag = 0

// AppendEncoded appends p to buffer.
func (p *Partial) AppendEncoded(buffer []byte) []byte {
	buffer = binary.AppendVarint(wire.AppendBytes(buffer, p.Service), p.Times.Start/BucketNanos)
	return wire.AppendBytes(binary.AppendVarint(buffer, p.Times.End/BucketNanos), p.Data)
}

// ReadPartial reverses Partial.AppendEncoded. The Data of the result aliases the input of reader.
func ReadPartial(reader *wire.Reader) Partial {
	service, start, end := reader.ReadString(), reader.ReadVarint(), reader.ReadVarint()
	return Partial{service, model.TimeRange{Start: start * BucketNanos, End: end * BucketNanos}, reader.ReadBytes()}
}

// ListColumns returns the names of the columns that Build reads for tables from a block of signal.
func ListColumns(signal model.Signal, tables Tables) []string {
	names := []string{block.ColumnTime, block.ColumnOrigin}
	switch {
	case signal == model.Traces:
		return append(names, ListSpanColumns()...)
	case signal == model.Logs:
		return append(names, block.ColumnTemplate, block.ColumnSeverityNumber, block.ColumnSeverityText)
	case tables&MetricTables != 0:
		return append(names, block.ColumnSeries, block.ColumnValue, block.ColumnSum, block.ColumnCount,
			block.ColumnFlags, block.ColumnStartTime)
	default:
		return append(names, block.PointColumns...)
	}
}

// Build returns one Partial with tables for each service in rows [firstRow, endRow) of source, which can be in any
// order. Its cost does not depend on the other rows. It skips the rows outside ValidTimes.
func Build(source *block.Block, firstRow, endRow int, tables Tables) []Partial {
	if firstRow >= endRow {
		return nil
	}
	b, isReused := builderPools[source.Signal].Get().(*builder)
	if !isReused {
		b = new(builder)
	}
	b.reset()
	b.builderInput = builderInput{
		source, firstRow, endRow, tables, source.GetTimes(), source.FindColumn(block.ColumnOrigin, block.Bytes),
	}
	switch source.Signal {
	case model.Traces:
		b.addSpans()
	case model.Logs:
		b.addLogs()
	case model.Metrics:
		b.addPoints()
	}
	partials := b.encodePartials()
	b.builderInput = builderInput{}
	builderPools[source.Signal].Put(b)
	return partials
}

// builderPools is separate for each signal, because they need buffers of different sizes.
var builderPools [model.SignalCount]sync.Pool

type builderInput struct {
	source           *block.Block
	firstRow, endRow int
	tables           Tables
	times            []int64
	originColumn     *block.Column
}

// builder is the state of Build. Each codeMap gives an index plus 1, unless it gives the offset of a cell.
type builder struct {
	builderInput
	accumulator
	pointBuilder

	serviceNames    keyTable
	services        []serviceBuilder // By number in serviceNames.
	originIndexes   codeMap          // By origin code.
	origins         []origin
	positionIndexes codeMap // By origin code and cell number.
	positions       []position
	activityOffsets codeMap // By service and cell number.
	groupIndexes    codeMap // By the code of a template.
	groupOffsets    codeMap // By position.activityOffset and the code of an operation, template or health key.
	levelOffsets    codeMap // By position.activityOffset and level. For recorded points, by service and cell number.
	last            position
	buffer          []byte
}

type serviceBuilder struct {
	times  model.TimeRange
	slots  []cellSlot
	points []uint64 // A key number in the upper half, and an index into pointBuilder.points.
}

type origin struct {
	serviceIndex, instanceKey uint32
	processHash               uint64
}

// position is what the records of one origin and bucket share.
type position struct {
	origin
	originCode                     uint32
	number                         int64
	activityOffset, instanceOffset int
}

func (b *builder) reset() {
	b.accumulator.reset()
	b.serviceNames.reset()
	for _, codes := range [...]*codeMap{
		&b.originIndexes, &b.positionIndexes, &b.activityOffsets, &b.groupIndexes, &b.groupOffsets, &b.levelOffsets,
	} {
		codes.reset()
	}
	b.services, b.origins, b.positions, b.last = b.services[:0], b.origins[:0], b.positions[:0], position{}
}

// locateRow returns the position of row, which is valid until the next call, or nil if it is outside ValidTimes.
func (b *builder) locateRow(row int) *position {
	originCode, timeNanos, last := b.originColumn.Codes[row], b.times[row], &b.last
	if last.originCode == originCode && uint64(timeNanos-last.number*BucketNanos) < uint64(BucketNanos) &&
		last.activityOffset != 0 {
		return last
	}
	if !ValidTimes.Contains(timeNanos) {
		return nil
	}
	number := getCellNumber(timeNanos, BucketNanos)
	slot := b.positionIndexes.findSlot(uint64(originCode)<<32 | uint64(uint32(number)))
	if *slot == 0 {
		b.positions = append(b.positions, b.newPosition(originCode, number))
		*slot = len(b.positions)
	}
	*last = b.positions[*slot-1]
	return last
}

func (b *builder) findOrigin(originCode uint32) origin {
	slot := b.originIndexes.findSlot(uint64(originCode))
	if *slot == 0 {
		b.origins = append(b.origins, b.newOrigin(b.originColumn.Dictionary.Get(originCode)))
		*slot = len(b.origins)
	}
	return b.origins[*slot-1]
}

func (b *builder) newPosition(originCode uint32, number int64) position {
	foundOrigin := b.findOrigin(originCode)
	service := &b.services[foundOrigin.serviceIndex]
	activityOffset := b.activityOffsets.findSlot(uint64(foundOrigin.serviceIndex)<<32 | uint64(uint32(number)))
	if *activityOffset == 0 {
		*activityOffset = b.addCell(&service.slots, Activity, b.addBufferedKey(appendRoleKey(b.buffer, 0)), number)
		bucket := model.TimeRange{Start: number * BucketNanos, End: (number + 1) * BucketNanos}
		service.times = service.times.Union(bucket)
	}
	instanceOffset := b.addCell(&service.slots, Instances, foundOrigin.instanceKey, number)
	return position{foundOrigin, originCode, number, *activityOffset, instanceOffset}
}

// addBufferedKey is addKey for a key that was appended to b.buffer.
func (b *builder) addBufferedKey(key []byte) uint32 {
	b.buffer = key[:0]
	return b.addKey(key)
}

func (b *builder) newOrigin(encodedData []byte) origin {
	storedIdentity := block.GetOriginIdentity(encodedData)
	serviceIndex := b.serviceNames.addKey(storedIdentity.Service)
	if int(serviceIndex) == len(b.services) {
		if len(b.services) == cap(b.services) {
			b.services = append(b.services, serviceBuilder{})
		}
		b.services = b.services[:serviceIndex+1]
		reusedBuilder := &b.services[serviceIndex]
		*reusedBuilder = serviceBuilder{slots: reusedBuilder.slots[:0], points: reusedBuilder.points[:0]}
	}
	resource := block.GetOriginResource(encodedData)
	identity := block.ParseIdentity(resource)
	identity.Version, identity.Host = storedIdentity.Version, storedIdentity.Host
	result := origin{serviceIndex: serviceIndex, instanceKey: b.addBufferedKey(appendInstanceKey(b.buffer, &identity))}
	if b.tables&WithSentPoints != 0 {
		_, _, afterSource := block.SplitOriginAtSource(encodedData)
		result.processHash = xxh3.Hash(afterSource)
	} else if b.source.Signal == model.Metrics {
		result.processHash = block.HashStreamOrigin(encodedData)
	}
	return result
}

// operationKeys is the key numbers of a SpanClass in Operations, Spans and Peers.
type operationKeys struct{ operation, role, peer uint32 }

func (b *builder) addSpans() {
	reader := NewSpanReader(b.source, b.firstRow, b.endRow)
	var keys []operationKeys
	for row := b.firstRow; row < b.endRow; row++ {
		class := reader.ReadClass(row)
		if class.Index == len(keys) {
			keys = append(keys, operationKeys{
				b.addBufferedKey(appendOperationKey(b.buffer, class)),
				b.addBufferedKey(appendRoleKey(b.buffer, class.Role)),
				b.addBufferedKey(appendPeerKey(b.buffer, class.Peer)),
			})
		}
		at := b.locateRow(row)
		if at == nil {
			continue
		}
		offset := b.groupOffsets.findSlot(uint64(at.activityOffset)<<32 | uint64(class.Index))
		if *offset == 0 {
			*offset = b.addOperationCell(at, class, keys[class.Index])
		}
		durationNanos, outcome := reader.GetDuration(row), reader.GetOutcome(row)
		operation := getCell[SpanCell](&b.accumulator, *offset)
		operation.AddSpan(durationNanos, outcome)
		const maxWeight = 1 << 32
		operation.ExtraWeight += int64((min(reader.GetWeight(row), maxWeight) - 1) * WeightScale)
		activity := getCell[ActivityCell](&b.accumulator, at.activityOffset)
		activity.SpanCount++
		activity.ErrorStatusCount += countIf(reader.IsError(row))
		if class.Role == semconv.RoleEntry {
			instance := getCell[InstanceCell](&b.accumulator, at.instanceOffset)
			instance.RequestCount++
			instance.LevelSum += int64(GetLevel(durationNanos))
			instance.FailureCount += countIf(outcome == semconv.OutcomeFailed)
			instance.RejectionCount += countIf(outcome == semconv.OutcomeRejected)
		}
	}
}

func countIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

// addOperationCell returns the offset of a new cell of Operations, which also counts in Spans and Peers.
func (b *builder) addOperationCell(at *position, class *SpanClass, keys operationKeys) int {
	slots := &b.services[at.serviceIndex].slots
	offset := b.addCell(slots, Operations, keys.operation, at.number)
	if class.Role <= semconv.RoleOutbound {
		*slots = append(*slots, cellSlot{Spans, keys.role, at.number, offset})
	}
	if class.Peer.Kind != semconv.PeerNone {
		*slots = append(*slots, cellSlot{Peers, keys.peer, at.number, offset})
	}
	return offset
}

// GetSeverity classifies a log record by its OTLP severity number or, if that is 0, by its severity text.
func GetSeverity(number int64, text []byte) Severity {
	level := semconv.GetLevel(number, text)
	return Severity(min(max(level, semconv.LevelInfo), semconv.LevelError) - semconv.LevelInfo)
}

func (b *builder) addLogs() {
	templates := newCodeColumn(b.source.FindColumn(block.ColumnTemplate, block.String), b.firstRow)
	severityTexts := newCodeColumn(b.source.FindColumn(block.ColumnSeverityText, block.String), b.firstRow)
	severityNumbers := b.source.FindColumn(block.ColumnSeverityNumber, block.Int).ExpandInts(b.firstRow, b.endRow)
	for row := b.firstRow; row < b.endRow; row++ {
		at := b.locateRow(row)
		if at == nil {
			continue
		}
		var severityText []byte
		severityNumber := severityNumbers[row-b.firstRow]
		if !semconv.IsSeverityNumber(severityNumber) {
			severityText = severityTexts.getBytes(severityTexts.readCode(row))
		}
		if b.tables&WithLogLevels != 0 {
			b.addLogLevel(at, b.times[row], severityNumber, severityText)
		}
		if severityNumber != 0 { // The stored cells ignore the text beside an invalid number.
			severityText = nil
		}
		severity, template := GetSeverity(severityNumber, severityText), templates.readCode(row)
		code := uint64(template)<<2 | uint64(severity)
		offset := b.groupOffsets.findSlot(uint64(at.activityOffset)<<32 | code)
		if *offset == 0 {
			key := b.groupIndexes.findSlot(code)
			if *key == 0 {
				*key = 1 + int(b.addBufferedKey(appendTemplateKey(b.buffer, severity, templates.getBytes(template))))
			}
			*offset = b.addCell(&b.services[at.serviceIndex].slots, Templates, uint32(*key-1), at.number)
		}
		b.fields[*offset]++
		activity := getCell[ActivityCell](&b.accumulator, at.activityOffset)
		instance := getCell[InstanceCell](&b.accumulator, at.instanceOffset)
		activity.LogCount++
		instance.LogCount++
		switch severity {
		case SeverityWarning:
			activity.WarningLogCount++
			instance.WarningLogCount++
		case SeverityError:
			activity.ErrorLogCount++
			instance.ErrorLogCount++
		}
	}
}

func (b *builder) encodePartials() []Partial {
	b.sortKeys()
	partials := make([]Partial, len(b.services))
	for index := range b.services {
		service, data := &b.services[index], b.buffer
		b.encodeCells(service.slots, func(table Tables, encodedData []byte) {
			if table&b.tables != 0 {
				data = wire.AppendBytes(binary.AppendUvarint(data, uint64(table)), encodedData)
			}
		})
		if len(service.points) > 0 {
			data = b.appendPoints(append(data, pointsTag), service.points)
		}
		partials[index] = Partial{string(b.serviceNames.keys.Get(uint32(index))), service.times, bytes.Clone(data)}
		b.buffer = data[:0]
	}
	return partials
}
