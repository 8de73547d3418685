package summary

import (
	"cmp"
	"math"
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
	return BuildWithMetricsBefore(source, firstRow, endRow, math.MaxInt64)
}

// BuildWithMetricsBefore is Build, except that Metrics omits the points from metricsEndNanos on. Instances counts them,
// which costs a small fraction as much.
func BuildWithMetricsBefore(source *block.Block, firstRow, endRow int, metricsEndNanos int64) []ServiceSummary {
	if firstRow >= endRow {
		return nil
	}
	b := builder{
		source: source, firstRow: firstRow, endRow: endRow,
		times: source.GetTimes(), origins: source.FindColumn(block.ColumnOrigin, block.Bytes),
		services: map[string]*serviceBuilder{},
	}
	switch source.Signal {
	case model.Traces:
		b.addSpans()
	case model.Logs:
		b.addLogs()
	case model.Metrics:
		b.addPoints(metricsEndNanos)
	}
	summaries := make([]ServiceSummary, 0, len(b.services))
	for name, service := range b.services {
		summaries = append(summaries, ServiceSummary{name, &Summary{
			Operations: collectRows[OperationCounts](service.operations.references),
			Templates:  collectRows[TemplateCounts](service.templates.references),
			Metrics:    collectRows[MetricCounts](service.metrics.references),
			Instances:  collectRows[InstanceCounts](service.instances.references),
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
	positions        codeMap[position] // By origin code and minute.
	last             *position
	key              []byte
}

// serviceBuilder collects the rows of one service. A key and minute can have several, which collectRows adds.
type serviceBuilder struct {
	minutes    map[int32]*minuteGroups
	operations rowList[OperationCounts]
	templates  rowList[TemplateCounts]
	metrics    rowList[MetricCounts]
	instances  rowList[InstanceCounts]
}

// minuteGroups finds the rows of one service and minute by the dictionary codes of their keys.
type minuteGroups struct {
	operations map[OperationCode]*Row[OperationCounts]
	templates  codeMap[Row[TemplateCounts]]
	metrics    codeMap[Row[MetricCounts]]
}

// position is what the records of one origin and minute share.
type position struct {
	originCode uint32
	originHash uint64
	minute     int32
	startNanos int64
	service    *serviceBuilder
	groups     *minuteGroups
	instance   *InstanceCounts
}

// rowList allocates rows in batches.
type rowList[Counts any] struct {
	references []rowReference[Counts]
	free       []Row[Counts]
}

func (l *rowList[Counts]) addRow(key string, minute int32) *Row[Counts] {
	const minBatchSize, maxBatchSize = 4, 256
	if len(l.free) == 0 {
		l.free = make([]Row[Counts], min(max(len(l.references), minBatchSize), maxBatchSize))
	}
	row := &l.free[0]
	row.ID, row.Key, row.Minute = xxh3.HashString(key), key, minute
	l.references, l.free = append(l.references, rowReference[Counts]{row.ID, minute, row}), l.free[1:]
	return row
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
	slot := b.positions.findSlot(uint64(originCode)<<32 | uint64(uint32(minute)))
	if *slot != nil {
		return *slot
	}
	encoded := b.origins.Dictionary.Get(originCode)
	identity := block.GetOriginIdentity(encoded)
	service := b.services[string(identity.Service)]
	if service == nil {
		service = &serviceBuilder{minutes: map[int32]*minuteGroups{}}
		b.services[string(identity.Service)] = service
	}
	if service.minutes[minute] == nil {
		service.minutes[minute] = &minuteGroups{operations: map[OperationCode]*Row[OperationCounts]{}}
	}
	b.key = append(appendField(b.key[:0], identity.Version), identity.Host...)
	*slot = &position{
		originCode: originCode, originHash: xxh3.Hash(encoded), minute: minute, startNanos: int64(minute) * MinuteNanos,
		service: service, groups: service.minutes[minute], instance: &service.instances.addRow(string(b.key), minute).Counts,
	}
	return *slot
}

func (b *builder) addSpans() {
	reader := NewSpanReader(b.source, b.firstRow, b.endRow)
	for row := b.firstRow; row < b.endRow; row++ {
		at, offsetNanos := b.locateRow(row)
		operation := reader.ReadOperation(row)
		group := at.groups.operations[operation]
		if group == nil {
			b.key = reader.AppendKey(b.key[:0], operation)
			group = at.service.operations.addRow(string(b.key), at.minute)
			at.groups.operations[operation] = group
		}
		span := NewSpanCounts(reader.GetDuration(row), reader.IsError(row))
		bucket := offsetNanos / BucketNanos
		group.Counts.Buckets[bucket].Add(&span)
		group.Counts.Histogram[GetBin(int(span.LevelSum))]++
		if operation.GetRole() == RoleEntry {
			at.instance.Buckets[bucket].Add(&InstanceBucket{RequestCount: 1, RequestErrorCount: span.ErrorCount, RequestLevelSum: span.LevelSum})
		}
	}
}

func (b *builder) addLogs() {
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
		severity, template := GetSeverity(severityNumber, severityText), templates.readCode(row)
		group := at.groups.templates.findSlot(uint64(template)<<2 | uint64(severity))
		if *group == nil {
			b.key = append(append(b.key[:0], byte(severity)), templates.getBytes(template)...)
			*group = at.service.templates.addRow(string(b.key), at.minute)
		}
		bucket := offsetNanos / BucketNanos
		(*group).Counts[bucket]++
		at.instance.Buckets[bucket].LogCount++
		if severity == SeverityError {
			at.instance.Buckets[bucket].ErrorLogCount++
		}
	}
}

func (b *builder) addPoints(endNanos int64) {
	// seriesKey has the type beside the key, whose bytes are rarely in the processor's cache.
	type seriesKey struct {
		metricType MetricType
		text       string
	}
	var keys codeMap[seriesKey]
	series := b.source.FindColumn(block.ColumnSeries, block.Bytes)
	var reader *PointReader
	for row := b.firstRow; row < b.endRow; row++ {
		at, offsetNanos := b.locateRow(row)
		if at.instance.PointCount++; b.times[row] >= endNanos && endNanos != math.MaxInt64 {
			continue
		}
		if reader == nil {
			reader = NewPointReader(b.source, row, b.endRow)
		}
		point, isValid := reader.ReadPoint(row)
		if !isValid {
			continue
		}
		code := series.Codes[row]
		key, group := keys.findSlot(uint64(code)), at.groups.metrics.findSlot(uint64(code))
		if *key == nil {
			text := GetMetricKey(series.Dictionary.Get(code))
			*key = &seriesKey{MetricType(text[0]), text}
		}
		if *group == nil {
			*group = at.service.metrics.addRow((*key).text, at.minute)
		}
		(*group).Counts.addPoint((*key).metricType, point, offsetNanos, at.originHash)
	}
}
