package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/semconv"
)

// CountIndex knows the exact number of records of some groups. Each Count becomes one weighted row, which the usual
// filters and grouping evaluate.
type CountIndex interface {
	// VisitCounts calls visit, concurrently, with counts that are valid during the call. It returns the ascending
	// ranges of request.Times that they omit. After any error the counts are incomplete, and the rows answer.
	VisitCounts(
		ctx context.Context, snapshot catalog.Snapshot, request CountRequest,
		visit func(service string, counts []Count) error,
	) (omittedRanges []model.TimeRange, err error)
}

// ErrNotIndexed states that a CountIndex cannot answer a request.
var ErrNotIndexed = errors.New("the counts are not indexed")

// CountField is what a CountIndex divides the records of a service by.
type CountField uint8

// The count fields.
const (
	CountByStatus   CountField = iota + 1 // Spans by whether their status is error. Other records are not divided.
	CountByHost                           // Log records and metric points.
	CountByTemplate                       // Log records.
	CountByLevel                          // Log records, by a name that semconv.ParseLevel accepts, or "unknown".
	CountByOutcome                        // Spans, by kind and outcome.
	// CountByOperation is CountByOutcome, and also by operation and peer, with the durations.
	CountByOperation
)

// CountRequest selects counts.
type CountRequest struct {
	Signal    model.Signal
	Field     CountField
	Services  []string // Empty selects all.
	Times     model.TimeRange
	StepNanos int64 // If positive, no Count has records on both sides of a multiple of it.
	// SeparatesStepStarts gives the records at such a multiple a Count of their own. It needs CountByLevel.
	SeparatesStepStarts bool
}

// Count is the number of some records.
type Count struct {
	TimeNanos int64  // In the same step as the records.
	Value     string // The host, the template, the level or the operation.
	Peer      string
	// DurationNanos is a total of whole microseconds. Counts that differ only in their outcome have theirs in any one.
	DurationNanos int64
	IsError       bool // With CountByOutcome, that is semconv.OutcomeFailed.
	IsRejected    bool
	SpanKind      int64
	RecordCount   int64
	CellIndex     int // For a caller that has chosen the cells.
}

// SetCountIndex makes queries with at least minRowCount rows use index. It must precede the first query.
func (e *Engine) SetCountIndex(index CountIndex, minRowCount int64) {
	e.countIndex, e.minIndexedRows = index, minRowCount
}

// IsIndexable reports whether a CountIndex has all fields and aggregates of r.
func (r *Request) IsIndexable() bool {
	shape, err := convertRequest(r)
	return err == nil && chooseCountField(&shape) != 0
}

// chooseCountField returns the field whose counts can answer source, or 0.
func chooseCountField(source *scan.Shape) CountField {
	conditions, fields := slices.Clone(source.Conditions), slices.Clone(source.Grouping.GroupBy)
	var hasDuration bool
	for _, measure := range source.Grouping.Measures {
		isDuration := (measure.Op == OpSum || measure.Op == OpAvg) && measure.Field == kernel.FieldDurationMicros
		if isDuration && dependsOnOutcome(source, measure.Conditions) ||
			!isDuration && (measure.Op != OpCount || measure.Field != "") {
			return 0
		}
		conditions, hasDuration = append(conditions, measure.Conditions...), hasDuration || isDuration
	}
	if hasDuration {
		fields = append(fields, kernel.FieldOperation)
	}
	var hasErrorTest bool
	for _, condition := range conditions {
		isErrorTest := condition.Field == block.ColumnStatus &&
			(condition.Op == OpEqual || condition.Op == OpNotEqual) && len(condition.Literals) == 1 &&
			string(condition.Literals[0].Bytes) == "error"
		if hasErrorTest = hasErrorTest || isErrorTest; !isErrorTest {
			fields = append(fields, condition.Field)
		}
	}
	usesOnly := func(names ...string) bool {
		return !slices.ContainsFunc(fields, func(field string) bool {
			return field != kernel.FieldService && !slices.Contains(names, field)
		})
	}
	switch {
	case source.SelectsRecordedPoints: // The counts of metrics include the points of redundant servers.
		return 0
	case usesOnly(kernel.FieldService):
		return CountByStatus
	case source.Signal != model.Traces && usesOnly("host"):
		return CountByHost
	case source.Signal == model.Logs && usesOnly(block.ColumnTemplate):
		return CountByTemplate
	case source.Signal == model.Logs && usesOnly("severity"):
		return CountByLevel
	case source.Signal == model.Traces && !hasErrorTest && usesOnly(block.ColumnKind, kernel.FieldOutcome):
		return CountByOutcome
	case source.Signal == model.Traces && !hasErrorTest &&
		usesOnly(block.ColumnKind, kernel.FieldOutcome, kernel.FieldOperation, kernel.FieldPeer):
		return CountByOperation
	default:
		return 0
	}
}

// dependsOnOutcome reports whether the outcome of a span decides its group in source, or whether a measure with
// measureConditions includes it.
func dependsOnOutcome(source *scan.Shape, measureConditions []kernel.Condition) bool {
	isOfOutcome := func(condition kernel.Condition) bool { return condition.Field == kernel.FieldOutcome }
	return slices.Contains(source.Grouping.GroupBy, kernel.FieldOutcome) ||
		slices.ContainsFunc(source.Conditions, isOfOutcome) || slices.ContainsFunc(measureConditions, isOfOutcome)
}

// countPartRows returns the number of rows of tenant and signal in the parts of units.
func (e *Engine) countPartRows(units []dispatch.Unit, tenant string, signal model.Signal) (rowCount int64) {
	for index := range units {
		if entry := units[index].FindEntry(e.catalog.State()); entry != nil {
			for _, segment := range entry.Segments {
				if segment.Tenant == tenant && segment.Signal == signal {
					rowCount += segment.RowCount
				}
			}
		}
	}
	return rowCount
}

// VisitCounts is CountIndex.VisitCounts. Unless isCounted, the caller discards what visit has received, and scans all rows.
func (e *Engine) VisitCounts(
	ctx context.Context, snapshot catalog.Snapshot, request CountRequest, visit func(service string, counts []Count) error,
) (omittedRanges []model.TimeRange, isCounted bool, err error) {
	plan, err := e.dispatcher.PlanHeldUnits(ctx, snapshot.Epoch, catalog.Selector{
		Tenant: snapshot.Tenant, Signals: []model.Signal{request.Signal}, Times: request.Times, Services: request.Services,
		Limit: catalog.PlanLimit{MaxPartCount: e.getMaxStepPartCount(ctx)},
	})
	defer plan.Release()
	if err != nil {
		return nil, false, err
	}
	return e.visitUnitCounts(ctx, snapshot, &plan, request, visit)
}

// visitUnitCounts is VisitCounts for a request with the given first step of its plan.
func (e *Engine) visitUnitCounts(
	ctx context.Context, snapshot catalog.Snapshot, step *dispatch.Plan, request CountRequest,
	visit func(service string, counts []Count) error,
) (omittedRanges []model.TimeRange, isCounted bool, err error) {
	// The index has a service on one node, but its rows can be on every node, or in the object store.
	isNarrower := len(request.Services) == 1 && len(step.Units) > 0
	if e.countIndex == nil || request.Field == 0 || !isNarrower && step.RemainingTimes.IsEmpty() &&
		e.countPartRows(step.Units, snapshot.Tenant, request.Signal) < e.minIndexedRows {
		return nil, false, nil
	}
	const maxOmittedRanges = 256 // A scan compares each row with each gap between them.
	omittedRanges, err = e.countIndex.VisitCounts(ctx, snapshot, request, visit)
	if err != nil && ctx.Err() != nil {
		return nil, false, err
	}
	return omittedRanges, err == nil && len(omittedRanges) <= maxOmittedRanges, nil
}

// aggregateCounts returns a table with the rows in times that the CountIndex has counted, which can be none, and the
// ranges of the others.
func (c *coordinator) aggregateCounts(
	ctx context.Context, firstStep *dispatch.Plan, times model.TimeRange, retainedPage kernel.Page,
) (table *scan.Table, omittedRanges []model.TimeRange, err error) {
	p := c.program
	request := CountRequest{
		Signal: p.Signal, Field: chooseCountField(&p.Shape), Services: p.Services, Times: times,
		StepNanos: p.Grouping.StepNanos,
	}
	table = scan.NewTable(p, retainedPage, c.memory)
	snapshot := catalog.Snapshot{Tenant: c.tenant, Epoch: c.epoch}
	omittedRanges, isCounted, err := c.engine.visitUnitCounts(ctx, snapshot, firstStep, request,
		func(service string, counts []Count) error {
			if !p.MatchService(service) {
				return nil
			}
			const bytesPerCount = 128 // Of the Count, its row, and the buffers of the evaluator.
			memory := admission.NewWorkingAccount(ctx)
			defer memory.Close()
			if err := memory.Reserve(bytesPerCount * int64(len(counts))); err != nil {
				return err
			}
			source, weights := convertCounts(&request, service, counts)
			evaluator := kernel.AcquireEvaluator()
			rows := p.FilterColumns(evaluator, source, slices.Clone(block.GetRowSequence(source.RowCount)))
			err := evaluator.AggregateInBatches(p.Aggregation, source, rows, weights, table.MergePartial)
			evaluator.Release()
			return err
		})
	if !isCounted {
		table.Release()
		return scan.NewTable(p, retainedPage, c.memory), []model.TimeRange{times}, err
	}
	return table, omittedRanges, nil
}

// convertCounts returns rows for counts, and the number of records that each stands for.
func convertCounts(request *CountRequest, service string, counts []Count) (source *block.Block, weights []uint32) {
	const statusError = 2
	textColumn := cmp.Or(map[CountField]string{
		CountByLevel: block.ColumnSeverityText, CountByOperation: block.ColumnName,
	}[request.Field], block.ColumnTemplate)
	source = &block.Block{Signal: request.Signal, Columns: []block.Column{
		{Name: block.ColumnOrigin, Type: block.Bytes}, {Name: block.ColumnStatus},
		{Name: textColumn, Type: block.String}, {Name: block.ColumnTime},
		{Name: block.ColumnKind}, {Name: block.AttributePrefix + semconv.SpanKeys[semconv.FieldHTTPStatus][0]},
	}}
	origins, statuses := &source.Columns[0], &source.Columns[1]
	texts, times := &source.Columns[2], &source.Columns[3]
	kinds, httpStatuses := &source.Columns[4], &source.Columns[5]
	for index, count := range counts {
		isNewValue := index == 0 || count.Value != counts[index-1].Value
		if isNewValue {
			texts.Dictionary.Append([]byte(count.Value))
		}
		if index == 0 || isNewValue && request.Field == CountByHost { // Otherwise the program does not read the host.
			resource := block.AppendKeyValue(nil, 1, "service.name", block.NewString(service))
			resource = block.AppendKeyValue(resource, 1, "host.name", block.NewString(count.Value))
			origin := block.AppendOriginResource(nil, "", resource, nil)
			origins.Dictionary.Append(block.AppendOriginScope(origin, nil, nil))
		}
		originCode, textCode, status := uint32(origins.Dictionary.Len()-1), uint32(texts.Dictionary.Len()-1), int64(0)
		if count.IsError {
			status = statusError
		}
		var httpStatus int64
		if count.IsRejected {
			httpStatus = http.StatusBadRequest
		}
		for remaining := count.RecordCount; remaining > 0; remaining -= math.MaxUint32 {
			origins.Codes, texts.Codes = append(origins.Codes, originCode), append(texts.Codes, textCode)
			times.Ints, statuses.Ints = append(times.Ints, count.TimeNanos), append(statuses.Ints, status)
			kinds.Ints, httpStatuses.Ints = append(kinds.Ints, count.SpanKind), append(httpStatuses.Ints, httpStatus)
			weights, source.RowCount = append(weights, uint32(min(remaining, math.MaxUint32))), source.RowCount+1
		}
	}
	if request.Field == CountByOperation {
		source.Columns = append(source.Columns, convertOperations(counts)...)
	}
	source.SortColumns()
	return source, weights
}

// convertOperations returns the columns that give the rows of convertCounts the peers and the durations of counts.
func convertOperations(counts []Count) []block.Column {
	newTextColumn := func(field semconv.SpanField) block.Column {
		return block.Column{Name: block.AttributePrefix + semconv.SpanKeys[field][0], Type: block.String}
	}
	durations := block.Column{Name: block.ColumnDuration}
	peers, receipts := newTextColumn(semconv.FieldPeerService), newTextColumn(semconv.FieldMessagingOperation)
	receipts.Dictionary.Append([]byte("receive")) // Such a span has its peer whatever its kind and name.
	for index, count := range counts {
		if index == 0 || count.Peer != counts[index-1].Peer {
			peers.Dictionary.Append([]byte(count.Peer))
		}
		for remaining := count.RecordCount; remaining > 0; remaining -= math.MaxUint32 {
			peers.Codes, receipts.Codes = append(peers.Codes, uint32(peers.Dictionary.Len()-1)), append(receipts.Codes, 0)
			durations.Ints, count.DurationNanos = append(durations.Ints, count.DurationNanos), 0
		}
	}
	return []block.Column{durations, peers, receipts}
}
