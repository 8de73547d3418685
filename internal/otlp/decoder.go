package otlp

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// Bounds on one batch. Without them a small payload can decode to an arbitrarily large block, because each series
// repeats its metric's description, each origin repeats its resource, and an empty log record takes two bytes.
const (
	maxDecodedBytes      = 512 << 20
	maxExpansionRatio    = 64
	minDecodedLimitBytes = 4 << 20
	rowOverheadBytes     = 64
	maxAttributeKeyCount = 16384
	rowsPerStoredOrigin  = 1 << 16 // A block of a part has at most this many rows, and its own copy of their origins.
)

// reservationStepBytes is the decoded size between two calls of Options.Reserve.
const reservationStepBytes = 1 << 20

// maxPooledPayloadBytes bounds pooled buffers, and the payload that the attributes of a pooled decoder can keep alive.
const maxPooledPayloadBytes = 8 << 20

// minPlausibleTime, in March 1973, separates Unix nanoseconds from times in a coarser unit.
const minPlausibleTime = 1e17

// decoder holds the state and the reusable buffers of one Decode call.
// A record is parsed and validated completely before its first value is written.
type decoder struct {
	options Options
	batch   Batch
	rowState

	err            error // The whole payload is invalid.
	isRejected     bool  // The current record, or a message that contains it, is invalid.
	rejection      string
	malformedCount int    // Of the messages within records, resources and scopes.
	malformedName  string // Of the first of them.
	// foreignCount is the number of spans, log records and metrics that look like another signal's, of itemCount.
	foreignCount, itemCount int
	remainingBytes          int // Of the limit on the decoded size.
	reserveAtBytes          int // The value of remainingBytes below which more memory is needed.

	attributes   []attribute  // Of the current record.
	extra        []byte       // Of the current record.
	ordinal      int64        // Of the last log row.
	ordinalTime  int64        // Of the last log row.
	nextOrdinals ordinalIndex // By the times of the earlier log rows.

	hasLogRowInScope bool // The current scope group has a valid log record.
	scratch          []byte

	metric      metricState
	remoteWrite remoteWriteState
}

// scalar is a block.Value that cannot be a list, and is smaller.
type scalar struct {
	bytes     []byte
	bits      int64
	valueType block.Type
}

func (s *scalar) toValue() block.Value {
	return block.Value{Type: s.valueType, Int: s.bits, Bytes: s.bytes}
}

type attribute struct {
	key       []byte
	value     scalar
	canonical []byte // The KeyValue message, if it is known to be in canonical form.
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// Decode converts an uncompressed protobuf payload to rows. A payload that is malformed outside its records is a
// CodeInvalidArgument error, and one that exceeds the bounds on a batch is a CodeTooLarge error. It is safe for
// concurrent use.
func Decode(payload []byte, options Options) (*Batch, error) {
	if options.Version > Version {
		return nil, model.Errorf(model.CodeUnavailable, "decoder version=%d exceeds supported_version=%d",
			options.Version, Version)
	}
	options.Version = cmp.Or(options.Version, Version)
	options.MaxTime = min(cmp.Or(options.MaxTime, math.MaxInt64), math.MaxInt64-1)
	options.Limits.MaxAttributeCount = cmp.Or(options.Limits.MaxAttributeCount, DefaultMaxAttributeCount)
	options.Limits.MaxNestingDepth = cmp.Or(options.Limits.MaxNestingDepth, DefaultMaxNestingDepth)

	d := decoderPool.Get().(*decoder)
	d.options, d.isRejected = options, false
	d.malformedCount, d.malformedName, d.foreignCount, d.itemCount = 0, "", 0, 0
	d.start(block.NewRecords(options.Tenant, options.Signal, len(payload)))
	d.remainingBytes = min(d.getMaxDecodedBytes(), minDecodedLimitBytes+maxExpansionRatio*len(payload))
	if options.VisitChunk != nil && !options.KeepsDecodedLimit { // A chunk repeats origins that counted once.
		d.remainingBytes = math.MaxInt
	}
	d.reserveAtBytes = max(d.remainingBytes-max(len(payload), reservationStepBytes), 0)
	switch {
	case options.Format == FormatOTLP && options.Signal < model.SignalCount:
		d.decodeRequest(payload)
	case options.Format == FormatRemoteWrite1 && options.Signal == model.Metrics:
		d.decodeRemoteWrite1(payload)
	case options.Format == FormatRemoteWrite2 && options.Signal == model.Metrics:
		d.decodeRemoteWrite2(payload)
	default:
		d.fail(model.CodeInvalidArgument, "format=%d is not valid for signal=%d", options.Format, options.Signal)
	}
	if options.ChecksSignal && d.foreignCount > 0 && d.foreignCount == d.itemCount {
		d.fail(model.CodeInvalidArgument, "the protobuf payload has the records of another signal than signal=%s; "+
			"check the path of the exporter's endpoint", options.Signal)
	}
	isForeignLog := options.Signal == model.Logs && d.foreignCount > 0
	if d.malformedCount > 0 && (d.validCount == 0 || isForeignLog) { // Most likely another signal or format.
		d.failSyntax(d.malformedName)
	}
	if d.err != nil {
		return nil, d.err
	}
	batch := d.finishBatch()
	if len(payload) <= maxPooledPayloadBytes {
		decoderPool.Put(d)
	}
	return batch, nil
}

// finishBatch returns the result, and removes the decoder's references to it.
func (d *decoder) finishBatch() *Batch {
	batch := d.batch
	batch.Records, d.batch, d.records, d.options = d.records, Batch{}, nil, Options{}
	batch.RejectedCount += int64(d.refusedCount)
	batch.SampleCount, batch.HistogramCount, batch.ExemplarCount = d.counts.sampleCount, d.counts.histogramCount,
		d.counts.exemplarCount
	if times := batch.Records.Times; len(times) > 0 {
		batch.Times = model.TimeRange{Start: slices.Min(times), End: slices.Max(times) + 1}
	}
	slices.Sort(batch.Services)
	batch.Services = slices.Compact(batch.Services)
	return &batch
}

// Release returns b.Records to a pool, and sets it to nil. Calling Release is optional.
func (b *Batch) Release() {
	if b.Records != nil {
		b.Records.Release()
		b.Records = nil
	}
}

func (d *decoder) fail(code model.Code, format string, arguments ...any) {
	if d.err == nil {
		d.err = model.Errorf(code, format, arguments...)
	}
}

func (d *decoder) failSyntax(messageName string) {
	if d.err == nil {
		d.fail(model.CodeInvalidArgument, "the protobuf payload has a truncated or malformed %s message", messageName)
	}
}

// checkFraming fails the payload if message, which contains all records, is malformed.
func (d *decoder) checkFraming(message *wire.Message, messageName string) {
	if message.IsMalformed() {
		d.failSyntax(messageName)
	}
}

// checkSyntax rejects the current records if message is malformed.
func (d *decoder) checkSyntax(message *wire.Message, messageName string) {
	if message.IsMalformed() {
		d.rejectMalformed(messageName)
	}
}

func (d *decoder) rejectMalformed(messageName string) {
	d.malformedCount++
	d.malformedName = cmp.Or(d.malformedName, messageName)
	d.hasUncountedRejection = true
	d.reject("a %s message is truncated or malformed", messageName)
}

// countMalformedContainer counts a malformed message in which no record was found as one rejected record.
func (d *decoder) countMalformedContainer() {
	if d.hasUncountedRejection {
		d.countRejection()
	}
}

// reject marks the current record, or all records of the current resource, scope or metric, as invalid.
func (d *decoder) reject(format string, arguments ...any) {
	if !d.isRejected && d.batch.RejectedCount == 0 {
		d.rejection = fmt.Sprintf(format, arguments...)
	}
	d.isRejected = true
}

func (d *decoder) getMaxDecodedBytes() int {
	return min(cmp.Or(d.options.MaxDecodedBytes, maxDecodedBytes), maxDecodedBytes)
}

// chargeBytes counts sizeBytes against the limit on the decoded size.
func (d *decoder) chargeBytes(sizeBytes int) {
	d.remainingBytes -= sizeBytes
	if d.remainingBytes < d.reserveAtBytes {
		d.extendReservation()
	}
}

func (d *decoder) extendReservation() {
	if d.remainingBytes < 0 {
		d.fail(model.CodeTooLarge,
			"the decoded batch exceeds %d times its payload size or %d bytes; send smaller batches",
			maxExpansionRatio, d.getMaxDecodedBytes())
	}
	next := max(d.remainingBytes-reservationStepBytes, 0)
	if d.err == nil && d.options.Reserve != nil {
		d.err = d.options.Reserve(int64(d.reserveAtBytes - next))
	}
	d.reserveAtBytes = next
}

func (d *decoder) checkAttributeCount(messageName string, count int) {
	if count > d.options.Limits.MaxAttributeCount {
		d.reject("a %s has more attributes than max_attribute_count=%d",
			messageName, d.options.Limits.MaxAttributeCount)
	}
}

// recordSentTime accounts for a record time that is in the payload.
func (d *decoder) recordSentTime(timeNanos int64) {
	d.batch.NewestSentTime = max(d.batch.NewestSentTime, timeNanos)
	d.batch.sentTimes.add(timeNanos)
	if !d.batch.HasSubsecondTime {
		d.batch.HasSubsecondTime = timeNanos%int64(time.Second) != 0
	}
}

// checkTime rejects the record if its time is out of bounds.
func (d *decoder) checkTime(fieldName string, timeNanos int64) {
	switch {
	case d.isRejected || (timeNanos >= d.options.MinTime && timeNanos <= d.options.MaxTime):
	case timeNanos == 0:
		d.reject("%s=0: the record has no timestamp", fieldName)
	case timeNanos > 0 && timeNanos < minPlausibleTime && timeNanos < d.options.MinTime:
		d.reject("%s=%d is %s: expected Unix nanoseconds, not seconds, milliseconds or microseconds",
			fieldName, timeNanos, model.Time(timeNanos))
	case timeNanos > 0 && timeNanos < d.options.MinTime:
		d.reject("%s=%d is %s, before the start of retention at %s",
			fieldName, timeNanos, model.Time(timeNanos), model.Time(d.options.MinTime))
	default:
		d.reject("%s=%d is after the latest accepted time %s: check the sender's clock",
			fieldName, uint64(timeNanos), model.Time(d.options.MaxTime))
	}
}

// The three signals share the field numbers of their resource and scope groups.
const (
	tagGroup     = 1<<3 | wire.Delimited // In a request: a resource group.
	tagHeader    = 1<<3 | wire.Delimited // In a group: the Resource or InstrumentationScope.
	tagChild     = 2<<3 | wire.Delimited // In a group: a scope group, or a span, log record or metric.
	tagSchemaURL = 3<<3 | wire.Delimited
)

func (d *decoder) decodeRequest(payload []byte) {
	switch identifyingBytes, content, hasEdits := splitAmendment(payload); {
	case hasEdits && d.options.Version >= 5:
		if d.options.Reserve != nil {
			if d.err = d.options.Reserve(int64(len(payload))); d.err != nil {
				return
			}
		}
		payload = applyEdits(identifyingBytes, content)
	case !hasEdits && d.options.Version >= 4:
		payload = content
	}
	request, hasGroup := wire.NewMessage(payload), false
	for d.err == nil && request.Next() {
		switch {
		case request.Tag == tagGroup:
			hasGroup = true
			d.decodeResourceGroup(request.Bytes())
		case request.Tag>>3 == tagGroup>>3:
			d.failSyntax("export request")
		}
	}
	d.checkFraming(&request, "export request")
	if !hasGroup && len(payload) > 0 {
		d.fail(model.CodeInvalidArgument, "the protobuf payload has only fields that an OTLP export request lacks")
	}
}

// parseGroupHeader returns the Resource or InstrumentationScope and the schema URL of a group.
func parseGroupHeader(group []byte) (header, schemaURL []byte, isMalformed bool) {
	message := wire.NewMessage(group)
	for message.Next() {
		switch message.Tag {
		case tagHeader:
			if header == nil {
				header = message.Bytes()
			} else {
				header = append(header, message.Bytes()...) // Protobuf merges repetitions. Bytes has no spare capacity.
			}
		case tagSchemaURL:
			schemaURL = message.Bytes()
		case tagChild:
		default:
			isMalformed = isMalformed || message.Tag>>3 <= tagSchemaURL>>3
		}
	}
	return header, schemaURL, isMalformed || message.IsMalformed()
}

func (d *decoder) decodeResourceGroup(group []byte) {
	resource, schemaURL, isMalformed := parseGroupHeader(group)
	if isMalformed {
		d.failSyntax("resource group")
	}
	d.isRejected = false
	d.validateMessage(resourceSchema, resource, 0)
	d.origin = d.origin[:0]
	if !d.isRejected {
		d.setOriginResource(resource, schemaURL)
	}
	isRejected, resourceSize, recordCount := d.isRejected, len(d.origin), d.countRecords()
	for message := wire.NewMessage(group); d.err == nil && message.Next(); {
		if message.Tag == tagChild {
			d.isRejected, d.origin = isRejected, d.origin[:resourceSize]
			d.decodeScopeGroup(message.Bytes())
		}
	}
	if recordCount == d.countRecords() {
		d.rejectUnknownField(group, "resource")
	}
	if !isRejected && len(resource) > 0 && recordCount == d.countRecords() {
		d.addService(d.origin)
	}
}

// rejectUnknownField counts one rejected record if a group without records has an unknown field that can hold them.
// OTLP 0.15 to 0.18 had the scope groups in field 1000, alone or as a copy.
func (d *decoder) rejectUnknownField(group []byte, groupName string) {
	for message := wire.NewMessage(group); message.Next(); {
		if message.Tag>>3 > tagSchemaURL>>3 && message.Tag&7 == wire.Delimited && message.Scalar > 0 {
			d.reject("a %s has no records, but the unknown field=%d; expected its records in field=2, as since OTLP 0.19",
				groupName, message.Tag>>3)
			d.countRejection()
			return
		}
	}
}

func (d *decoder) countRecords() int64 { return int64(d.validCount) + d.batch.RejectedCount }

func (d *decoder) decodeScopeGroup(group []byte) {
	scope, schemaURL, isMalformed := parseGroupHeader(group)
	if isMalformed {
		d.failSyntax("scope group")
	}
	d.validateMessage(scopeSchema, scope, 0)
	d.origin, d.hasOrigin = block.AppendOriginScope(d.origin, scope, schemaURL), false
	d.hasLogRowInScope = false
	isRejected, itemCount := d.isRejected, d.itemCount
	for message := wire.NewMessage(group); d.err == nil && message.Next(); {
		if message.Tag != tagChild {
			continue
		}
		d.itemCount++
		d.isRejected, d.attributes, d.extra = isRejected, d.attributes[:0], d.extra[:0]
		switch d.options.Signal {
		case model.Metrics:
			d.decodeMetric(message.Bytes())
			d.countMalformedContainer()
		case model.Traces:
			d.decodeSpan(message.Bytes())
		case model.Logs:
			d.decodeLogRecord(message.Bytes())
		}
	}
	if itemCount == d.itemCount {
		d.rejectUnknownField(group, "scope")
	}
}

// countForeignItem counts the current span, log record or metric if it has a field that only another signal has.
func (d *decoder) countForeignItem(isForeign bool) {
	if isForeign {
		d.foreignCount++
	}
}

// parseAttribute adds a KeyValue message to d.attributes.
func (d *decoder) parseAttribute(pair []byte) {
	if len(d.attributes) > d.options.Limits.MaxAttributeCount {
		return // The caller's checkAttributeCount rejects the record.
	}
	d.attributes = slices.Grow(d.attributes, 1)[:len(d.attributes)+1]
	parsedAttribute := &d.attributes[len(d.attributes)-1]
	if isStringPair(pair) {
		keyEnd := 2 + int(pair[1])
		parsedAttribute.key, parsedAttribute.canonical = pair[2:keyEnd], pair
		parsedAttribute.value.valueType, parsedAttribute.value.bytes = block.String, pair[keyEnd+4:]
		return
	}
	parsedAttribute.key, parsedAttribute.value, parsedAttribute.canonical = nil, scalar{valueType: block.Nested}, nil
	var unknownFields []byte
	message := wire.NewMessage(pair)
	for message.Next() {
		switch message.Tag {
		case 1<<3 | wire.Delimited:
			parsedAttribute.key = message.Bytes()
		case 2<<3 | wire.Delimited:
			if !d.parseValue(message.Bytes(), &parsedAttribute.value) {
				unknownFields = d.appendUnknownFields(unknownFields, 2, message.Bytes(), lastAnyValueField)
			}
		default:
			unknownFields = append(unknownFields, message.Raw()...)
		}
	}
	d.keepUnknownAttributeFields(parsedAttribute.key, unknownFields)
	d.checkSyntax(&message, "KeyValue")
}

// parseValue validates an AnyValue message and stores it in destination. If isComplete is false, the message can have
// unknown fields.
func (d *decoder) parseValue(data []byte, destination *scalar) (isComplete bool) {
	message := wire.NewMessage(data)
	if message.Next() && len(message.Raw()) == len(data) {
		switch message.Tag {
		case block.TagStringValue:
			destination.valueType, destination.bytes = block.String, message.Bytes()
			return true
		case block.TagIntValue:
			destination.valueType, destination.bits = block.Int, int64(message.Scalar)
			return true
		}
	}
	d.validateMessage(anyValueSchema, data, 0)
	value := block.ParseAnyValue(data)
	*destination = scalar{valueType: value.Type, bits: value.Int, bytes: value.Bytes}
	return false
}
