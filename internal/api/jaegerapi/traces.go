package jaegerapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"runtime"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// spanSelectorName includes the version of the format of encodeSpans.
	spanSelectorName = "jaeger.spans.v2"
	// maxResponseBytes is shared equally among the traces of a response. It counts each span as OTLP with its resource.
	maxResponseBytes = 128 << 20
	// traceMargin is how far before a requested time range the other spans of a trace are found. All spans since the
	// start of the first are found too.
	traceMargin = 48 * time.Hour
	// spanOverheadBytes is the memory of a storedSpan and of its entry in trace.identities.
	spanOverheadBytes = 160
	// decodingFactor and encodingFactor are the memory per byte of OTLP of a trace's decoded forms, and of its JSON
	// alone and in the response.
	decodingFactor, encodingFactor = 12, 5
)

// storedSpan is an OTLP request with one span.
type storedSpan struct {
	identity otlp.SpanIdentity
	parentID int64
	otlp.SpanCopy
}

func compareSpans(a, b storedSpan) int {
	if a.identity != b.identity {
		return a.identity.Compare(b.identity)
	}
	return a.Compare(b.SpanCopy)
}

// trace keeps one copy of the spans that start first, within a byte limit, whatever the order of addition.
type trace struct {
	id            string // Lowercase hex.
	spans         []storedSpan
	identities    map[otlp.SpanIdentity]struct{} // Including those of the omitted spans.
	sizeBytes     int
	limitBytes    int
	firstOmitted  *storedSpan
	reservedBytes int // The memory of the fields above.
	// searchStartNanos is the time before which spans can be omitted, or 0.
	searchStartNanos int64
}

func (t *trace) reserveMemory(ctx context.Context) error {
	addedBytes := t.sizeBytes + spanOverheadBytes*len(t.identities) - t.reservedBytes
	t.reservedBytes += addedBytes
	return admission.Reserve(ctx, int64(addedBytes))
}

func (t *trace) addSpan(span storedSpan) {
	t.identities[span.identity] = struct{}{}
	if t.firstOmitted != nil && span.identity.Compare(t.firstOmitted.identity) >= 0 {
		return
	}
	t.spans, t.sizeBytes = append(t.spans, span), t.sizeBytes+len(span.Encoded)
	if t.sizeBytes > 2*t.limitBytes {
		t.truncate()
	}
}

// truncate sorts the spans, removes repeated ones, and omits those beyond the limit except the first.
func (t *trace) truncate() {
	slices.SortFunc(t.spans, compareSpans)
	t.spans = slices.CompactFunc(t.spans, func(a, b storedSpan) bool { return a.identity == b.identity })
	t.sizeBytes = 0
	for _, span := range t.spans {
		t.sizeBytes += len(span.Encoded)
	}
	for last := len(t.spans) - 1; last > 0 && t.sizeBytes > t.limitBytes; last-- {
		t.firstOmitted = new(t.spans[last])
		t.spans, t.sizeBytes = slices.Delete(t.spans, last, last+1), t.sizeBytes-len(t.firstOmitted.Encoded)
	}
}

func (t *trace) listWarnings() (warnings []string) {
	if len(t.spans) < len(t.identities) {
		warnings = append(warnings, fmt.Sprintf("The trace is truncated to the first %d of its %d spans. Page through all with POST "+
			"/api/v1/query and a trace_id filter.",
			len(t.spans), len(t.identities)))
	}
	// The other spans start after the root, and all since its start are read.
	if t.searchStartNanos > 0 && !slices.ContainsFunc(t.spans, func(span storedSpan) bool { return span.parentID == 0 }) {
		warnings = append(warnings, fmt.Sprintf("The root span is missing, and spans that ended before %s can be omitted. "+
			"A lookup of the trace ID without a start searches all retention.", model.Time(t.searchStartNanos)))
	}
	return warnings
}

// encodeEach returns the result of encode for each of traces. It converts several at once, because that takes longer
// than finding them, and reserves the memory first.
func encodeEach(ctx context.Context, traces []*trace, encode func(*trace) ([]byte, error)) ([][]byte, error) {
	var sizeBytes int64
	for _, current := range traces {
		sizeBytes += int64(current.sizeBytes)
	}
	memory := admission.NewAccount(ctx)
	defer memory.Close()
	if err := memory.Reserve(encodingFactor * sizeBytes); err != nil {
		return nil, err
	}
	results := make([][]byte, len(traces))
	err := admission.ForEach(ctx, len(traces), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		return admission.UseMemory(ctx, decodingFactor*int64(traces[index].sizeBytes), func(ctx context.Context) error {
			return admission.Run(ctx, func(context.Context) (err error) {
				results[index], err = encode(traces[index])
				return err
			})
		})
	})
	if err != nil {
		return nil, err
	}
	sizeBytes = 0
	for _, result := range results {
		sizeBytes += int64(len(result))
	}
	memory.ReleaseAll()
	return results, admission.Reserve(ctx, sizeBytes) // The caller of the handler reserves their concatenation.
}

// joinResults returns results, separated by commas, between prefix and suffix.
func joinResults(prefix []byte, results [][]byte, suffix []byte) []byte {
	pieces := [][]byte{prefix}
	for _, result := range results {
		if len(pieces) > 1 {
			pieces = append(pieces, []byte{','})
		}
		pieces = append(pieces, result)
	}
	return slices.Concat(append(pieces, suffix)...)
}

// decodeSpans returns the spans with one resource and scope for each origin, in the order of their first spans.
func (t *trace) decodeSpans() (ptrace.Traces, error) {
	result := ptrace.NewTraces()
	spansByOrigin := map[uint64]ptrace.SpanSlice{}
	for _, span := range t.spans {
		spanData, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(repairLinks(span.Encoded, linkPath))
		if err != nil {
			return result, fmt.Errorf("decode a span of trace_id=%s: %w", t.id, err)
		}
		spans := spanData.ResourceSpans().At(0).ScopeSpans().At(0).Spans()
		if earlier, isFound := spansByOrigin[span.OriginHash]; isFound {
			spans.MoveAndAppendTo(earlier)
		} else {
			spansByOrigin[span.OriginHash] = spans
			spanData.ResourceSpans().MoveAndAppendTo(result.ResourceSpans())
		}
	}
	return result, nil
}

// encodeSpans runs on the nodes that hold the rows. It returns the trace ID and the fields of the storedSpan of each.
func encodeSpans(_ context.Context, source *block.Block) ([]byte, error) {
	traceIDs := source.FindColumn(block.ColumnTraceID, block.Bytes)
	parentIDs := source.FindColumn(block.ColumnParentSpanID, block.Int).ExpandInts(0, source.RowCount)
	var partial []byte
	var span otlp.SpanCopy
	for row, identity := range otlp.IdentifySpans(source) {
		span = otlp.NewSpanCopy(span.Encoded[:0], source, row)
		partial = binary.AppendVarint(wire.AppendBytes(partial, traceIDs.GetRowBytes(row)), identity.StartNanos)
		partial = binary.AppendVarint(binary.LittleEndian.AppendUint64(partial, identity.Hash), parentIDs[row])
		partial = wire.AppendBytes(binary.LittleEndian.AppendUint64(partial, span.OriginHash), span.Encoded)
	}
	return partial, nil
}

// widenRange leaves a bound that would overflow unchanged.
func widenRange(times model.TimeRange, margin time.Duration) model.TimeRange {
	return model.TimeRange{
		Start: min(times.Start, times.Start-int64(margin)), End: max(times.End, times.End+int64(margin)),
	}
}

// widenTraceRange returns the range that is searched for the traces of times. Later rows are in no colder tier, so it has
// no end.
func widenTraceRange(times model.TimeRange) model.TimeRange {
	times.End = model.AllTime.End
	return widenRange(times, traceMargin)
}

// readTraces returns those of the traces with the given distinct IDs that have a span in widenTraceRange of times, in
// that order.
func (h *handler) readTraces(read *queryapi.Read, ids []string, times model.TimeRange) ([]*trace, error) {
	traces := make([]*trace, len(ids))
	for index, id := range ids {
		traces[index] = &trace{
			id: id, limitBytes: maxResponseBytes / len(ids), identities: map[otlp.SpanIdentity]struct{}{},
		}
	}
	nearTimes := widenTraceRange(times)
	if err := h.addSpans(read, traces, nearTimes); err != nil {
		return nil, err
	}
	traces = slices.DeleteFunc(traces, func(current *trace) bool { return len(current.spans) == 0 })

	// Spans are stored by their end, so the root of a long trace is after times, and its first children are before it.
	var longTraces []*trace
	earlierTimes := model.TimeRange{Start: nearTimes.Start, End: nearTimes.Start}
	for _, current := range traces {
		current.searchStartNanos = max(nearTimes.Start, 0)
		if startNanos := current.spans[0].identity.StartNanos; startNanos < nearTimes.Start {
			longTraces, earlierTimes.Start = append(longTraces, current), min(earlierTimes.Start, startNanos)
		}
	}
	return traces, h.addSpans(read, longTraces, earlierTimes)
}

// addSpans adds to each of traces its spans that end in times.
func (h *handler) addSpans(read *queryapi.Read, traces []*trace, times model.TimeRange) error {
	if len(traces) == 0 || times.IsEmpty() {
		return nil
	}
	ids, tracesByID := make([]string, len(traces)), map[string]*trace{}
	for index, current := range traces {
		ids[index], tracesByID[current.id] = current.id, current
	}
	request := query.ScanRequest{
		Signal: model.Traces, Selector: spanSelectorName, Times: times,
		Filter: []query.Filter{{Field: kernel.FieldTraceID, Op: query.OpIn, Value: ids}},
	}
	err := h.engine.ScanReduced(read.Context(), read.Snapshot, request, func(partial []byte) error {
		reader := wire.NewReader(partial)
		for len(reader.Remaining()) > 0 {
			traceID := reader.ReadBytes()
			span := storedSpan{
				identity: otlp.SpanIdentity{StartNanos: reader.ReadVarint(), Hash: reader.ReadUint64()},
				parentID: reader.ReadVarint(),
			}
			// The clone keeps a truncated trace from retaining the whole response.
			span.OriginHash, span.Encoded = reader.ReadUint64(), bytes.Clone(reader.ReadBytes())
			if reader.Err() != nil {
				break
			}
			current := tracesByID[hex.EncodeToString(traceID)]
			current.addSpan(span)
			if err := current.reserveMemory(read.Context()); err != nil {
				return err
			}
		}
		return reader.Err()
	})
	for _, current := range traces {
		current.truncate()
		err = cmp.Or(err, current.reserveMemory(read.Context()))
	}
	return err
}

// findTraces returns the traces with the given IDs. Without time parameters, it searches all tiers.
func (h *handler) findTraces(read *queryapi.Read, ids ...string) ([]*trace, error) {
	const traceIDBytes = 16
	times := model.TimeRange{
		Start: read.ParseTime(findName(read, "start", "start_time", "startTime"), 0),
		End:   read.ParseTime(findName(read, "end", "end_time", "endTime"), model.AllTime.End),
	}
	if len(ids) > maxTraceCount {
		read.Fail("traceID", fmt.Sprintf("it has more than %d values", maxTraceCount))
	}
	if read.Err != nil {
		return nil, read.Err
	}
	var normalizedIDs []string
	for _, id := range ids {
		idBytes, err := model.ParseID(id, traceIDBytes)
		if err != nil {
			return nil, fmt.Errorf("invalid trace_id: %w", err)
		}
		if paddedID := hex.EncodeToString(idBytes); !slices.Contains(normalizedIDs, paddedID) {
			normalizedIDs = append(normalizedIDs, paddedID)
		}
	}
	traces, err := h.readTraces(read, normalizedIDs, times)
	if err == nil && len(traces) == 0 {
		err = model.Errorf(model.CodeNotFound, "trace not found")
	}
	return traces, err
}
