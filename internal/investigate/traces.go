package investigate

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// serviceOperation is an operation of a named service.
type serviceOperation struct {
	service string
	summary.Operation
}

func compareOperations(left, right *serviceOperation) int {
	return cmp.Or(cmp.Compare(left.service, right.service), cmp.Compare(left.Role, right.Role), cmp.Compare(left.Peer, right.Peer),
		cmp.Compare(left.PeerKey, right.PeerKey), cmp.Compare(left.Name, right.Name))
}

// span is one span and its position in its trace.
type span struct {
	traceHash          uint64
	id, parentID       int64
	endNanos, duration int64
	operation          *serviceOperation // One pointer for each distinct value.
	blockIndex, row    int32
	isError            bool

	parent *span
	// handler is the span that another service, or the same one, recorded for this outbound span.
	handler *span
	// isEntry marks the span with which a service starts to handle a request. isCall marks the innermost outbound span of
	// a call or, if the caller recorded none, the callee's entry.
	isEntry, isCall bool
	// ownNanos is the part of an entry during which none of its calls ran.
	ownNanos      int64
	callsEndNanos int64 // The latest end of the calls that have been subtracted.
	hasFailedCall bool
}

// spanSet is spans grouped by trace.
type spanSet struct {
	blocks []*block.Block
	spans  []span
}

// sampleTraces returns a filter that selects about share of all traces, or none if share is at least 1.
func sampleTraces(share float64) []query.Filter {
	if share >= 1 {
		return nil
	}
	return []query.Filter{{Field: "trace_id", Op: query.OpSample, Value: share}}
}

// scanSpans reads and links spans. extraColumns are read in addition to those that spanSet needs.
func (r reader) scanSpans(ctx context.Context, times model.TimeRange, filters []query.Filter, extraColumns ...string) (*spanSet, error) {
	columns := slices.Concat(summary.ListColumns(model.Traces), []string{block.ColumnTraceID, block.ColumnSpanID}, extraColumns)
	blocks, err := r.scanBlocks(ctx, query.ScanRequest{Signal: model.Traces, Times: times, Filter: filters, Columns: columns})
	if err != nil || len(blocks) == 0 {
		return &spanSet{}, err
	}
	return newSpanSet(blocks), nil
}

func newSpanSet(blocks []*block.Block) *spanSet {
	rowCount := 0
	for _, source := range blocks {
		rowCount += source.RowCount
	}
	set := &spanSet{blocks: blocks, spans: make([]span, 0, rowCount)}
	// By the service and the summary key, so that an operation is parsed once and not for each host.
	operations := map[string]*serviceOperation{}
	var key []byte
	for blockIndex, source := range blocks {
		spans := summary.NewSpanReader(source, 0, source.RowCount)
		origins, traceIDs := source.FindColumn(block.ColumnOrigin, block.Bytes), source.FindColumn(block.ColumnTraceID, block.Bytes)
		spanIDs := source.FindColumn(block.ColumnSpanID, block.Int).ExpandInts(0, source.RowCount)
		type codes struct {
			origin    uint32
			operation summary.OperationCode
		}
		byCodes := map[codes]*serviceOperation{}
		for row, endNanos := range source.GetTimes() {
			rowCodes := codes{origins.Codes[row], spans.ReadOperation(row)}
			operation := byCodes[rowCodes]
			if operation == nil {
				service := block.GetOriginService(origins.GetBytes(row))
				key = wire.AppendBytes(key[:0], service)
				serviceEnd := len(key)
				key = spans.AppendKey(key, rowCodes.operation)
				if operation = operations[string(key)]; operation == nil {
					operation = &serviceOperation{string(service), summary.ParseOperation(string(key[serviceEnd:]))}
					operations[string(key)] = operation
				}
				byCodes[rowCodes] = operation
			}
			set.spans = append(set.spans, span{
				traceHash: xxh3.Hash(traceIDs.GetRowBytes(row)), id: spanIDs[row], parentID: spans.GetParentID(row),
				endNanos: endNanos, duration: spans.GetDuration(row), operation: operation,
				blockIndex: int32(blockIndex), row: int32(row), isError: spans.IsError(row),
			})
		}
	}
	set.link()
	return set
}

// compareSpans is a total order on everything that link reads, so that repeated IDs resolve alike on every node.
func compareSpans(left, right *span) int {
	if left.traceHash != right.traceHash {
		return cmp.Compare(left.traceHash, right.traceHash)
	}
	if left.id != right.id {
		return cmp.Compare(left.id, right.id)
	}
	getErrorCount := func(s *span) uint32 { return summary.NewSpanCounts(0, s.isError).ErrorCount }
	return cmp.Or(cmp.Compare(left.endNanos, right.endNanos), cmp.Compare(left.duration, right.duration), cmp.Compare(left.parentID, right.parentID),
		compareOperations(left.operation, right.operation), cmp.Compare(getErrorCount(left), getErrorCount(right)))
}

// listOrdered returns the spans in the order of compareSpans. Trace hashes are uniform, so a counting sort by their
// leading bits leaves about one trace in each bucket.
func (s *spanSet) listOrdered() []*span {
	hashBits := bits.Len(uint(len(s.spans) / 2))
	offsets, ordered := make([]int32, 1<<hashBits+1), make([]*span, len(s.spans))
	for index := range s.spans {
		offsets[s.spans[index].traceHash>>(64-hashBits)+1]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	for index := range s.spans {
		offset := &offsets[s.spans[index].traceHash>>(64-hashBits)]
		ordered[*offset] = &s.spans[index]
		*offset++
	}
	var start int32
	for _, end := range offsets[:len(offsets)-1] {
		slices.SortFunc(ordered[start:end], compareSpans)
		start = end
	}
	return ordered
}

func (s *spanSet) link() {
	var calls []*span
	for trace := range splitRuns(s.listOrdered(), func(member *span) uint64 { return member.traceHash }) {
		linkTrace(trace)
		calls = calls[:0]
		for _, member := range trace {
			if member.isCall {
				calls = append(calls, member)
			}
		}
		subtractCalls(calls)
	}
}

// linkTrace sets the parent and the classification of the spans of one trace, which are sorted by ID.
func linkTrace(trace []*span) {
	for _, member := range trace {
		index, found := slices.BinarySearchFunc(trace, member.parentID, func(other *span, id int64) int { return cmp.Compare(other.id, id) })
		if found && member.parentID != 0 && trace[index] != member {
			member.parent = trace[index]
		}
		member.isCall, member.ownNanos = member.operation.Role == summary.RoleOutbound, member.duration
	}
	for _, member := range trace {
		parent, role := member.parent, member.operation.Role
		switch {
		case parent == nil:
			member.isEntry = role == summary.RoleEntry
		case parent.operation.Role == summary.RoleOutbound && role == summary.RoleOutbound && parent.operation.service == member.operation.service:
			parent.isCall = false
		case parent.operation.Role == summary.RoleOutbound && (role == summary.RoleEntry || parent.operation.service != member.operation.service):
			member.isEntry = role != summary.RoleOutbound
			if parent.handler == nil || member.duration > parent.handler.duration {
				parent.handler = member
			}
		case parent.operation.service != member.operation.service && role != summary.RoleOutbound:
			member.isEntry, member.isCall = true, true
		}
	}
}

// findCaller returns the entry during which the call was made, or nil.
func (s *span) findCaller() *span {
	const maxDepth = 64 // Malformed parent IDs can form a cycle.
	ancestor := s.parent
	for depth := 0; ancestor != nil && depth < maxDepth; depth++ {
		if ancestor.isEntry {
			return ancestor
		}
		ancestor = ancestor.parent
	}
	return nil
}

// subtractCalls removes from each entry's own time the union of the intervals of its calls.
func subtractCalls(calls []*span) {
	slices.SortFunc(calls, func(left, right *span) int {
		return cmp.Compare(left.endNanos-left.duration, right.endNanos-right.duration)
	})
	for _, made := range calls {
		if caller := made.findCaller(); caller != nil {
			start := max(made.endNanos-made.duration, caller.callsEndNanos)
			caller.ownNanos = max(0, caller.ownNanos-max(0, made.endNanos-start))
			caller.callsEndNanos = max(caller.callsEndNanos, made.endNanos)
			caller.hasFailedCall = caller.hasFailedCall || made.isError
		}
	}
}
