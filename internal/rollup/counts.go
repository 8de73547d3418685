package rollup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	storedTimesMethod = "rollup.stored_times.v1"
	// minIndexedRows is the size of a count query below which a scan is as fast as two calls to every owner.
	minIndexedRows = 1_000_000
)

// VisitCounts implements query.CountIndex. It omits the cells that an owner lacks, because a query counts rows faster
// than they are summarized.
func (s *Store) VisitCounts(
	ctx context.Context, snapshot catalog.Snapshot, countRequest query.CountRequest,
	visit func(string, []query.Count) error,
) ([]model.TimeRange, error) {
	if countRequest.StepNanos%summary.BucketNanos != 0 ||
		countRequest.Field == query.CountByLevel && addLogLevels(0, snapshot.Epoch) == 0 {
		return nil, query.ErrNotIndexed
	}
	request := selectCountTables(&countRequest)
	// A layer can have a gap that a coarser one lacks, and the edges of the first answer need finer layers.
	wholeTimes, lastBucket, stepNanos := alignCountRequest(&countRequest)
	indexedTimes := segment.NewTimeSet(wholeTimes, lastBucket)
	for attempt, isStable := 0, false; !isStable; attempt++ {
		request.Grids = nil
		for _, times := range indexedTimes {
			request.Grids = appendInnerGrids(request.Grids, times.Intersect(wholeTimes), stepNanos)
			request.Grids = appendInnerGrids(request.Grids, times.Intersect(lastBucket), stepNanos)
		}
		const maxAttemptCount = 6
		timesResponse, err := s.findStoredTimes(ctx, snapshot, &request)
		if err != nil || attempt == maxAttemptCount {
			return nil, query.ErrNotIndexed
		}
		indexedTimes, isStable = indexedTimes.Subtract(timesResponse.Missing), len(timesResponse.Missing) == 0
		request.Grids = clipGrids(request.Grids, timesResponse.Extent)
	}
	if request.Grids.Validate() != nil {
		return nil, query.ErrNotIndexed
	}
	var coveredRanges []model.TimeRange
	for _, times := range indexedTimes {
		coveredRanges = append(coveredRanges, getInnerTimes(times, summary.BucketNanos))
	}
	omittedTimes := segment.NewTimeSet(countRequest.Times).Subtract(segment.NewTimeSet(coveredRanges...))
	return omittedTimes, s.Visit(ctx, snapshot, request, func(decodedSummary *summary.Summary) error {
		counts, err := listCounts(decodedSummary, request.Grids, &countRequest)
		if err != nil || len(counts) == 0 {
			return err
		}
		return visit(decodedSummary.Service, counts)
	})
}

// VisitCellCounts is Visit for the counts of request in the cells of grids, which replace its times and step. It also
// reads extraTables. isCounted is false for a service whose tables do not determine the counts.
func (r *Reader) VisitCellCounts(
	ctx context.Context, snapshot catalog.Snapshot, request query.CountRequest, grids summary.Grids,
	extraTables summary.Tables, visit func(_ *summary.Summary, counts []query.Count, isCounted bool),
) error {
	read := selectCountTables(&request)
	read.Grids, read.Tables, request.Times = grids, read.Tables|extraTables, model.AllTime
	return r.Visit(ctx, snapshot, read, func(decodedSummary *summary.Summary) error {
		counts, err := listCounts(decodedSummary, grids, &request)
		visit(decodedSummary, counts, err == nil)
		return nil
	})
}

// selectCountTables returns the Request, without its Grids, whose summaries have the counts of countRequest.
func selectCountTables(countRequest *query.CountRequest) Request {
	tables := [...]summary.Tables{
		query.CountByStatus: summary.Activity, query.CountByHost: summary.Instances,
		query.CountByTemplate: summary.Templates, query.CountByLevel: summary.Activity,
		query.CountByOutcome: summary.Operations, query.CountByOperation: summary.Operations,
	}
	request := Request{
		Services: countRequest.Services, Tables: tables[countRequest.Field], Signals: []model.Signal{countRequest.Signal},
		needsLogLevels: countRequest.Field == query.CountByLevel,
	}
	if countRequest.Signal == model.Metrics { // For the points that rules have recorded.
		request.Tables, request.needsLogLevels = request.Tables|summary.Activity, true
	}
	if len(request.Services) == 0 {
		request.Partitions = ListPartitions()
	}
	return request
}

// getInnerTimes returns the range of the cells of stepNanos that times contains.
func getInnerTimes(times model.TimeRange, stepNanos int64) model.TimeRange {
	times = times.Intersect(summary.ValidTimes)
	if times.IsEmpty() || uint64(times.End-times.Start) < uint64(stepNanos) {
		return model.TimeRange{}
	}
	return model.TimeRange{Start: -model.FloorTime(-times.Start, stepNanos), End: model.FloorTime(times.End, stepNanos)}
}

// innerSteps descends, and each element divides the one before it.
var innerSteps = []int64{
	3000 * dayNanos, 50 * dayNanos, dayNanos, summary.HourNanos, summary.FiveMinuteNanos, summary.MinuteNanos,
	summary.BucketNanos,
}

// appendInnerGrids appends few cells that together are the buckets that times contains. Their steps divide
// multipleNanos, which can be 0.
func appendInnerGrids(grids summary.Grids, times model.TimeRange, multipleNanos int64) summary.Grids {
	for _, stepNanos := range innerSteps {
		if inner := getInnerTimes(times, stepNanos); !inner.IsEmpty() && multipleNanos%stepNanos == 0 {
			grids = appendInnerGrids(grids, model.TimeRange{Start: times.Start, End: inner.Start}, multipleNanos)
			grids = append(grids, summary.NewGrid(inner, stepNanos))
			return appendInnerGrids(grids, model.TimeRange{Start: inner.End, End: times.End}, multipleNanos)
		}
	}
	return grids
}

// clipGrids returns the cells of grids that overlap times.
func clipGrids(grids summary.Grids, times model.TimeRange) (clippedGrids summary.Grids) {
	for _, grid := range grids {
		if sharedRange := grid.GetTimes().Intersect(times); !sharedRange.IsEmpty() {
			clippedGrids = append(clippedGrids, summary.NewGrid(sharedRange, grid.StepNanos))
		}
	}
	return clippedGrids
}

// listCounts returns the counts of request, or query.ErrNotIndexed.
func listCounts(
	decodedSummary *summary.Summary, grids summary.Grids, request *query.CountRequest,
) (counts []query.Count, err error) {
	switch request.Field {
	case query.CountByLevel:
		return listLevelCounts(decodedSummary, grids, request)
	case query.CountByOutcome, query.CountByOperation:
		return listOperationCounts(decodedSummary, grids, request)
	default:
	}
	signal := request.Signal
	addCount := func(cellIndex int, value string, isError bool, recordCount int64) {
		if recordCount > 0 {
			timeNanos := grids.GetCellTimes(cellIndex).Start
			counts = append(counts, query.Count{TimeNanos: timeNanos, Value: value, IsError: isError,
				RecordCount: recordCount, CellIndex: cellIndex})
		}
	}
	for index, cell := range decodedSummary.Activity {
		if signal == model.Traces {
			addCount(index, "", true, cell.ErrorStatusCount)
			cell.SpanCount -= cell.ErrorStatusCount
		}
		if request.Field == query.CountByStatus {
			addCount(index, "", false, cell.CountRecords(signal))
		}
	}
	if position := slices.IndexFunc(decodedSummary.LogLevels, func(level summary.LogLevel) bool { return level.IsRecordedPoints }); position >= 0 {
		if request.Field != query.CountByStatus {
			return nil, query.ErrNotIndexed
		}
		for index, cell := range decodedSummary.LogLevels[position].Cells {
			addCount(index, "", false, cell.Count)
		}
	}
	for _, template := range decodedSummary.Templates {
		if template.IsOverflow {
			return nil, query.ErrNotIndexed
		}
		for index, count := range template.Cells {
			addCount(index, template.Text, false, count)
		}
	}
	for _, instance := range decodedSummary.Instances {
		if instance.IsOverflow {
			return nil, query.ErrNotIndexed
		}
		for index, cell := range instance.Cells {
			activity := summary.ActivityCell{LogCount: cell.LogCount, PointCount: cell.PointCount}
			addCount(index, instance.Host, false, activity.CountRecords(signal))
		}
	}
	return counts, nil
}

// storedTimes describes the cells of a piecesRequest on their owners.
type storedTimes struct {
	Missing segment.TimeSet `cbor:"1,keyasint"` // Would be derived from rows.
	Extent  model.TimeRange `cbor:"2,keyasint"` // Contains every stored cell.
}

func (s *Store) findStoredTimes(
	ctx context.Context, snapshot catalog.Snapshot, request *Request,
) (total storedTimes, err error) {
	current, byNode := s.placement.getAssignment(), map[model.Peer][]scope{}
	for _, selectedScope := range request.listScopes(snapshot.Tenant) {
		owner := current.findOwner(selectedScope.Partition)
		// Visit reads a replica of this node first, and a request reaches a standby because the owner is slow.
		if r := s.replicas[selectedScope.Partition].Load(); r != nil && s.assessReplica(r) == replicaReady {
			owner = s.options.Transport.Self()
		}
		if owner.ID == 0 {
			return total, query.ErrNotIndexed
		}
		byNode[owner] = append(byNode[owner], selectedScope)
	}
	var mutex sync.Mutex
	nodes := slices.Collect(maps.Keys(byNode))
	err = admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) error {
		node := nodes[index]
		timesRequest := newPiecesRequest(snapshot, byNode[node], request.listRanges())
		timesRequest.OmittedSignals = selectOtherSignals(request.Signals...)
		timesResponse, err := rpc.Invoke[piecesRequest, storedTimes](ctx, s.options.Transport, node, rpc.Bulk,
			storedTimesMethod, timesRequest)
		mutex.Lock()
		defer mutex.Unlock()
		total = storedTimes{
			total.Missing.Union(timesResponse.Missing).Simplify(), total.Extent.Union(timesResponse.Extent),
		}
		return err
	})
	return total, err
}

func (s *Store) handleStoredTimes(ctx context.Context, request piecesRequest) (timesResponse storedTimes, err error) {
	read, err := s.newRemoteRead(ctx, &request)
	if err == nil {
		err = s.waitForEpoch(ctx, request.Scopes, request.Epoch, maxEpochWait)
	}
	if err != nil {
		return timesResponse, err
	}
	var missing []model.TimeRange
	for _, selectedScope := range request.Scopes {
		for _, plan := range read.planScope(selectedScope, nil) {
			for _, cells := range slices.Concat(plan.missing...) {
				missing = append(missing, cells.times)
			}
			for _, cells := range plan.stored {
				timesResponse.Extent = timesResponse.Extent.Union(cells.source.segments.GetExtent(request.Tenant))
			}
		}
	}
	timesResponse.Missing = segment.NewTimeSet(missing...).Simplify()
	return timesResponse, nil
}
