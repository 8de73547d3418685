package summary

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// ListColumns returns the names of the columns that Build reads from a block of signal.
func ListColumns(signal model.Signal) []string {
	names := []string{block.ColumnTime, block.ColumnOrigin}
	switch signal {
	case model.Traces:
		names = append(names, block.ColumnName, block.ColumnKind, block.ColumnStatus, block.ColumnDuration, block.ColumnParentSpanID)
		for _, key := range PeerKeys {
			names = append(names, block.AttributePrefix+key)
		}
		return names
	case model.Logs:
		return append(names, block.ColumnTemplate, block.ColumnSeverityNumber, block.ColumnSeverityText)
	default:
		return append(names, block.ColumnSeries, block.ColumnValue, block.ColumnSum, block.ColumnCount, block.ColumnFlags, block.ColumnStartTime)
	}
}

// Build returns the summaries of rows [firstRow, endRow) of source, sorted by service. The rows can be in any order.
// Its cost does not depend on the rows outside that range.
func Build(source *block.Block, firstRow, endRow int) []ServiceSummary {
	if firstRow >= endRow {
		return nil
	}
	b := builder{
		source: source, firstRow: firstRow, endRow: endRow,
		times: source.GetTimes(), origins: source.FindColumn(block.ColumnOrigin, block.Bytes),
		services: map[string]*serviceBuilder{}, positions: map[[2]uint32]*position{},
	}
	switch source.Signal {
	case model.Traces:
		b.addSpans()
	case model.Logs:
		b.addLogs()
	case model.Metrics:
		b.addPoints()
	}
	summaries := make([]ServiceSummary, 0, len(b.services))
	for name, service := range b.services {
		summaries = append(summaries, ServiceSummary{name, &Summary{
			Operations: collectRows[OperationCounts](service.operations),
			Templates:  collectRows[TemplateCounts](service.templates),
			Metrics:    collectRows[MetricCounts](service.metrics),
			Instances:  collectRows[InstanceCounts](service.instances),
		}})
	}
	slices.SortFunc(summaries, func(left, right ServiceSummary) int { return cmp.Compare(left.Service, right.Service) })
	return summaries
}

type builder struct {
	source           *block.Block
	firstRow, endRow int
	times            []int64
	origins          *block.Column
	services         map[string]*serviceBuilder
	positions        map[[2]uint32]*position // By origin code and minute.
	last             *position
	key              []byte
}

// serviceBuilder collects the rows of one service. A key and minute can have several, which collectRows adds.
type serviceBuilder struct {
	index      uint32
	operations []rowReference[OperationCounts]
	templates  []rowReference[TemplateCounts]
	metrics    []rowReference[MetricCounts]
	instances  []rowReference[InstanceCounts]
}

// position is what the records of one origin and minute share.
type position struct {
	originCode uint32
	originHash uint64
	minute     int32
	startNanos int64
	service    *serviceBuilder
	instance   *InstanceCounts
}

func addRow[Counts any](references *[]rowReference[Counts], key string, minute int32) *Counts {
	row := &Row[Counts]{ID: xxh3.HashString(key), Key: key, Minute: minute}
	*references = append(*references, rowReference[Counts]{row.ID, minute, row})
	return &row.Counts
}

// locateRow returns the position of row and its offset in the minute.
func (b *builder) locateRow(row int) (found *position, offsetNanos int64) {
	originCode, timeNanos := b.origins.Codes[row], b.times[row]
	if b.last == nil || b.last.originCode != originCode || uint64(timeNanos-b.last.startNanos) >= uint64(MinuteNanos) {
		b.last = b.findPosition(originCode, GetMinute(timeNanos))
	}
	return b.last, timeNanos - b.last.startNanos
}

func (b *builder) findPosition(originCode uint32, minute int32) *position {
	if found := b.positions[[2]uint32{originCode, uint32(minute)}]; found != nil {
		return found
	}
	encoded := b.origins.Dictionary.Get(originCode)
	origin := block.ParseOrigin(encoded)
	service := b.services[origin.Service]
	if service == nil {
		service = &serviceBuilder{index: uint32(len(b.services))}
		b.services[origin.Service] = service
	}
	b.key = append(appendField(b.key[:0], []byte(origin.Version)), origin.Host...)
	created := &position{
		originCode: originCode, originHash: xxh3.Hash(encoded), minute: minute, startNanos: int64(minute) * MinuteNanos,
		service: service, instance: addRow(&service.instances, string(b.key), minute),
	}
	b.positions[[2]uint32{originCode, uint32(minute)}] = created
	return created
}

func (b *builder) addSpans() {
	type groupKey struct {
		operation OperationCode
		service   uint32
		minute    int32
	}
	groups := map[groupKey]*OperationCounts{}
	reader := NewSpanReader(b.source, b.firstRow, b.endRow)
	for row := b.firstRow; row < b.endRow; row++ {
		at, offsetNanos := b.locateRow(row)
		key := groupKey{reader.ReadOperation(row), at.service.index, at.minute}
		group := groups[key]
		if group == nil {
			b.key = reader.AppendKey(b.key[:0], key.operation)
			group = addRow(&at.service.operations, string(b.key), at.minute)
			groups[key] = group
		}
		span := NewSpanCounts(reader.GetDuration(row), reader.IsError(row))
		bucket := offsetNanos / BucketNanos
		group.Buckets[bucket].Add(&span)
		group.Histogram[GetBin(int(span.LevelSum))]++
		if key.operation.GetRole() == RoleEntry {
			at.instance.Buckets[bucket].Add(&InstanceBucket{RequestCount: 1, RequestErrorCount: span.ErrorCount, RequestLevelSum: span.LevelSum})
		}
	}
}

func (b *builder) addLogs() {
	type groupKey struct {
		template, severity, service uint32
		minute                      int32
	}
	groups := map[groupKey]*TemplateCounts{}
	templates := newCodeCursor(b.source, block.ColumnTemplate, b.firstRow)
	severityTexts := newCodeCursor(b.source, block.ColumnSeverityText, b.firstRow)
	severityNumbers := b.source.FindColumn(block.ColumnSeverityNumber, block.Int).ExpandInts(b.firstRow, b.endRow)
	for row := b.firstRow; row < b.endRow; row++ {
		at, offsetNanos := b.locateRow(row)
		var severityText []byte
		severityNumber := severityNumbers[row-b.firstRow]
		if severityNumber == 0 {
			severityText = severityTexts.getBytes(severityTexts.readCode(row))
		}
		severity := GetSeverity(severityNumber, severityText)
		key := groupKey{templates.readCode(row), uint32(severity), at.service.index, at.minute}
		group := groups[key]
		if group == nil {
			b.key = append(append(b.key[:0], byte(severity)), templates.getBytes(key.template)...)
			group = addRow(&at.service.templates, string(b.key), at.minute)
			groups[key] = group
		}
		bucket := offsetNanos / BucketNanos
		group[bucket]++
		at.instance.Buckets[bucket].LogCount++
		if severity == SeverityError {
			at.instance.Buckets[bucket].ErrorLogCount++
		}
	}
}

func (b *builder) addPoints() {
	type groupKey struct {
		series, service uint32
		minute          int32
	}
	type group struct {
		metricType MetricType
		counts     *MetricCounts
	}
	groups := map[groupKey]group{}
	series := b.source.FindColumn(block.ColumnSeries, block.Bytes)
	reader := NewPointReader(b.source, b.firstRow, b.endRow)
	var lastKey groupKey
	var last group
	for row := b.firstRow; row < b.endRow; row++ {
		at, offsetNanos := b.locateRow(row)
		at.instance.PointCount++
		point, isValid := reader.ReadPoint(row)
		if !isValid {
			continue
		}
		if key := (groupKey{series.Codes[row], at.service.index, at.minute}); last.counts == nil || key != lastKey {
			if lastKey, last = key, groups[key]; last.counts == nil {
				metricKey := GetMetricKey(series.Dictionary.Get(key.series))
				last = group{MetricType(metricKey[0]), addRow(&at.service.metrics, metricKey, at.minute)}
				groups[key] = last
			}
		}
		last.counts.addPoint(last.metricType, point, offsetNanos, at.originHash)
	}
}
