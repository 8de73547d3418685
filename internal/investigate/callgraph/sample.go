package callgraph

import (
	"bytes"
	"cmp"
	"math/bits"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Windows is a time range of the baseline and one of an anomaly.
type Windows struct{ Baseline, Current model.TimeRange }

// Sample is joined spans of two time ranges. Its order does not depend on the order or the division of the rows.
type Sample struct {
	Windows           Windows
	Baseline, Current []*Span
}

// ListColumns returns the columns that a Sample needs.
func ListColumns() []string {
	columns := append(summary.ListSpanColumns(), block.ColumnTraceID, block.ColumnSpanID, block.ColumnStatusMessage,
		block.AttributePrefix+semconv.SpanKeys[semconv.FieldErrorType][0])
	for _, key := range semconv.AddressKeys {
		columns = append(columns, block.AttributePrefix+key)
	}
	return columns
}

// rowPosition locates a row among the rows of all blocks.
type rowPosition struct {
	traceHash uint64
	index     int
}

// sortPositions orders positions by their uniform hashes: by counting the leading bits, and then within each bucket.
func sortPositions(positions []rowPosition) []rowPosition {
	bucketBits := bits.Len(uint(len(positions) / 2))
	offsets, sortedPositions := make([]int, 1<<bucketBits+1), make([]rowPosition, len(positions))
	for _, position := range positions {
		offsets[position.traceHash>>(64-bucketBits)+1]++
	}
	for bucket := range 1 << bucketBits {
		offsets[bucket+1] += offsets[bucket]
	}
	for _, position := range positions {
		offset := &offsets[position.traceHash>>(64-bucketBits)]
		sortedPositions[*offset] = position
		*offset++
	}
	first := 0
	for _, end := range offsets {
		if end > first+1 {
			slices.SortFunc(sortedPositions[first:end], func(left, right rowPosition) int {
				return cmp.Compare(left.traceHash, right.traceHash)
			})
		}
		first = end
	}
	return sortedPositions
}

// allocateSpans returns empty spans in the order of their trace hashes, and the span of each row of blocks. Each trace
// is contiguous in memory, because all later passes go by trace.
func allocateSpans(blocks []*block.Block) (spans, spansByRow []*Span) {
	var positions []rowPosition
	for _, source := range blocks {
		traceIDs := source.FindColumn(block.ColumnTraceID, block.Bytes)
		positions = slices.Grow(positions, source.RowCount)
		for row := range source.RowCount {
			positions = append(positions, rowPosition{xxh3.Hash(traceIDs.GetRowBytes(row)), len(positions)})
		}
	}
	positions = sortPositions(positions)
	storage := make([]Span, len(positions))
	spans, spansByRow = make([]*Span, len(storage)), make([]*Span, len(storage))
	for index, position := range positions {
		storage[index].traceHash = position.traceHash
		spans[index], spansByRow[position.index] = &storage[index], &storage[index]
	}
	return spans, spansByRow
}

// operationKey identifies an Operation among the spans of one service in one block.
type operationKey struct {
	classIndex int
	host       string
}

// readSpans returns the rows of blocks in the order of their trace hashes.
func readSpans(blocks []*block.Block, times model.TimeRange) []*Span {
	spans, spansByRow := allocateSpans(blocks)
	for _, source := range blocks {
		reader := summary.NewSpanReader(source, 0, source.RowCount)
		origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
		spanIDs := source.FindColumn(block.ColumnSpanID, block.Int).ExpandInts(0, source.RowCount)
		parsedOrigins := make([]atomic.Pointer[block.Origin], origins.Dictionary.Len())
		// Rows come in runs of one origin, and origins in runs of one service.
		var service []byte
		operationsByClass := map[operationKey]*Operation{}
		for row, endNanos := range source.GetTimes() {
			if row == 0 || origins.Codes[row] != origins.Codes[row-1] {
				if next := block.GetOriginService(origins.GetBytes(row)); !bytes.Equal(next, service) {
					service = next
					clear(operationsByClass)
				}
			}
			class := reader.ReadClass(row)
			key := operationKey{classIndex: class.Index}
			if class.Role == semconv.RoleOutbound && len(class.Peer.Name) == 0 {
				if _, host := (&Span{Block: source, Row: row}).FindHost(); net.ParseIP(host) == nil {
					key.host = host
				}
			}
			operation := operationsByClass[key]
			if operation == nil {
				operation = canonicalOperations.internOperation(service, class, key.host)
				operationsByClass[key] = operation
			}
			duration, outcome := reader.GetDuration(row), reader.GetOutcome(row)
			isTimeout := outcome == semconv.OutcomeFailed && 2*duration >= times.End-times.Start
			*spansByRow[row] = Span{
				Operation: operation, EndNanos: endNanos, Duration: duration, Outcome: outcome,
				IsComplete: endNanos-duration >= times.Start || isTimeout, Block: source, Row: row,
				traceHash: spansByRow[row].traceHash, id: spanIDs[row], parentID: reader.GetParentID(row),
				origin: &parsedOrigins[origins.Codes[row]],
			}
		}
		spansByRow = spansByRow[source.RowCount:]
	}
	return spans
}

// compareSpans orders the spans of a trace by all that JoinSpans reads, so that every node resolves repeated IDs alike.
func compareSpans(left, right *Span) int {
	if left.id != right.id {
		return cmp.Compare(left.id, right.id)
	}
	return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.EndNanos, right.EndNanos),
		cmp.Compare(left.Duration, right.Duration), cmp.Compare(left.parentID, right.parentID),
		cmp.Compare(left.Service, right.Service), cmp.Compare(left.Name, right.Name),
		cmp.Compare(left.Peer.Name, right.Peer.Name), cmp.Compare(left.Host, right.Host), cmp.Compare(left.Outcome, right.Outcome))
}

// compareCopies puts first, among the copies of one span, the one that queries return.
func compareCopies(left, right *Span) int {
	if order := compareSpans(left, right); order != 0 {
		return order
	}
	return otlp.NewSpanCopy(nil, left.Block, left.Row).Compare(otlp.NewSpanCopy(nil, right.Block, right.Row))
}

// JoinSpans links the spans of blocks, which end in times, and returns them without the internal and the duplicate
// ones.
func JoinSpans(blocks []*block.Block, times model.TimeRange) []*Span {
	spans := readSpans(blocks, times)
	joinedSpans := spans[:0]
	for first, end := 0, 0; first < len(spans); first = end {
		for end < len(spans) && spans[end].traceHash == spans[first].traceHash {
			end++
		}
		slices.SortFunc(spans[first:end], compareCopies)
		trace := slices.CompactFunc(spans[first:end], func(left, right *Span) bool {
			return compareSpans(left, right) == 0
		})
		findParents(trace)
		buildTree(trace)
		joinedSpans = append(joinedSpans, slices.DeleteFunc(trace, (*Span).isInternal)...)
	}
	return joinedSpans
}

// findParents sets the direct Parent of each span of one trace, which is sorted by compareSpans, and IsEntry.
func findParents(trace []*Span) {
	for position, span := range trace {
		index, isFound := slices.BinarySearchFunc(trace, span.parentID, func(other *Span, id int64) int {
			return cmp.Compare(other.id, id)
		})
		// In Zipkin's model a server span has the ID of its client span, which sorts after it.
		if next := position + 1; span.Kind == semconv.KindServer && next < len(trace) && trace[next].id == span.id {
			index, isFound = next, trace[next].Kind == semconv.KindClient
		}
		if isFound && trace[index].id != 0 && canAdopt(trace[index], span) {
			span.Parent = trace[index]
		}
		switch parent := span.Parent; {
		case parent == nil:
			span.IsEntry = span.Role == semconv.RoleEntry
		case parent.Service != span.Service:
			span.IsEntry = span.Role == semconv.RoleEntry || span.Role == semconv.RoleInternal
			parent.hasRemoteChild = true
		default:
			span.IsEntry = span.Role == semconv.RoleEntry && span.Kind != semconv.KindUnspecified
		}
	}
}

// canAdopt reports whether making span a child of parent leaves the tree without a cycle.
func canAdopt(parent, span *Span) bool {
	const maxDepth = 128
	for depth := 0; parent != nil; parent, depth = parent.Parent, depth+1 {
		if parent == span || depth == maxDepth {
			return false
		}
	}
	return true
}

// isInternal is false for a span without a kind that is the parent of another service's span, which is a call.
func (s *Span) isInternal() bool {
	isCall := s.Role == semconv.RoleOutbound || s.hasRemoteChild && s.Kind == semconv.KindUnspecified
	return !s.IsEntry && !isCall && !s.IsPoolWait
}

// buildTree attaches each span of one trace to its nearest ancestor that is not internal, and computes OwnNanos.
func buildTree(trace []*Span) {
	slices.SortStableFunc(trace, func(left, right *Span) int { return cmp.Compare(left.GetStart(), right.GetStart()) })
	for _, span := range trace {
		for span.Parent != nil && span.Parent.isInternal() {
			span.Parent = span.Parent.Parent
		}
		switch parent := span.Parent; {
		case parent == nil || span.Kind == semconv.KindConsumer:
		case span.isInternal():
			parent.InnerSpans = append(parent.InnerSpans, span)
		default:
			parent.Children = append(parent.Children, span)
		}
	}
	for _, span := range trace {
		span.OwnNanos = span.Duration
		var coveredUntil int64
		for _, child := range span.Children {
			// The clock of another service can be skewed, so its spans are not clipped.
			end := child.EndNanos
			if child.Service == span.Service {
				end = min(end, span.EndNanos)
			}
			span.OwnNanos -= min(span.OwnNanos, max(0, end-max(child.GetStart(), coveredUntil)))
			coveredUntil = max(coveredUntil, end)
		}
	}
}

// SelectTraces returns up to maxCount trace IDs that include each operation of spans a few times, and a range that
// contains those traces.
func SelectTraces(spans []*Span, maxCount int) (traceIDs []string, times model.TimeRange) {
	const marginNanos = int64(time.Second)
	isSelected := map[uint64]bool{}
	for _, quota := range [...]int{2, 8, 24} {
		counts := map[*Operation]int{}
		for _, span := range spans {
			counts[span.Operation]++
			if counts[span.Operation] <= quota && len(traceIDs) < maxCount && !isSelected[span.traceHash] &&
				span.GetTraceID() != "" {
				isSelected[span.traceHash], traceIDs = true, append(traceIDs, span.GetTraceID())
				times = times.Union(model.TimeRange{
					Start: span.EndNanos - marginNanos, End: span.EndNanos + marginNanos,
				})
			}
		}
	}
	return traceIDs, times
}
